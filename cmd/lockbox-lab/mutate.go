package main

import (
	"context"
	"fmt"
	"slices"

	"lockbox/test/mutate"
)

type mutateCommand struct {
	Names   []string `arg:"" optional:"" help:"Mutations to try. Default: all."`
	Source  string   `default:"." type:"existingdir" help:"A checkout of Lockbox. Nothing in it is changed."`
	Seeds   uint64   `default:"3000" help:"Schedules in which each mutant must be caught."`
	Workers int      `help:"Schedules to run at once. Default: one for each core."`
	List    bool     `help:"List the mutations and stop."`
}

func (c *mutateCommand) Run(ctx context.Context) error {
	chosen, err := c.choose()
	if err != nil {
		return err
	}
	if c.List {
		for _, m := range chosen {
			fmt.Printf("%-26s %s\n", m.Name, m.About)
		}
		return nil
	}
	trial := mutate.Trial{Root: c.Source, Seeds: c.Seeds, Workers: c.Workers}
	if failure, err := trial.Run(ctx, mutate.Mutation{Name: "unbroken"}); err != nil {
		return err
	} else if failure != nil {
		return fmt.Errorf("the product fails unbroken, so no catch would prove anything: %w", failure)
	}
	fmt.Printf("%-26s passes %d schedules\n", "unbroken", c.Seeds)
	missed := 0
	for _, m := range chosen {
		failure, err := trial.Run(ctx, m)
		switch {
		case err != nil:
			return err
		case failure == nil:
			missed++
			fmt.Printf("%-26s MISSED\n", m.Name)
		default:
			fmt.Printf("%-26s caught by %.150s\n", m.Name, failure)
		}
	}
	if missed > 0 {
		return fmt.Errorf("%d of %d mutants were not caught: the simulator needs a sharper check or schedule", missed, len(chosen))
	}
	return nil
}

func (c *mutateCommand) choose() (chosen []mutate.Mutation, err error) {
	all := mutate.All()
	if len(c.Names) == 0 {
		return all, nil
	}
	for _, name := range c.Names {
		i := slices.IndexFunc(all, func(m mutate.Mutation) bool { return m.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("no mutation is called %q: see lockbox-lab mutate --list", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}
