// Package demo plays the life of one circle on real processes, and checks each
// thing that it claims.
package demo

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lockbox/internal/front/demo/machine"
)

// Outcome is what a demo that has passed found, and what it left running.
type Outcome struct {
	Checks map[string]bool `json:"checks"`
	Dir    string          `json:"dir,omitempty"`
	PIDs   []int           `json:"pids,omitempty"`
}

type demo struct {
	program, dir string
	say          func(format string, args ...any)
	outcome      Outcome

	all, hubs                                     []*machine.Machine
	admin, desktop, server, laptop, tablet, spare *machine.Machine
}

// Run plays the demo with the given lockbox program, telling the story through
// say. It cleans up unless it passes and keep is set.
func Run(program string, keep bool, say func(format string, args ...any)) (Outcome, error) {
	dir, err := os.MkdirTemp("", "lockbox-")
	if err != nil {
		return Outcome{}, err
	}
	d := &demo{program: program, dir: dir, say: say, outcome: Outcome{Checks: map[string]bool{}}}
	if err = d.prepare(keep); err == nil {
		err = d.play()
	}
	if err == nil && keep {
		d.handOver()
		return d.outcome, nil
	}
	for _, m := range d.all {
		m.Close()
		if log := m.Log(); err != nil && log != "" {
			err = fmt.Errorf("%w\n%s logged:\n%s", err, m.Name, log[max(0, len(log)-4096):])
		}
	}
	return d.outcome, errors.Join(err, os.RemoveAll(dir))
}

func (d *demo) prepare(keep bool) (err error) {
	for _, name := range []string{"hub1", "hub2", "hub3", "admin", "desktop", "server", "laptop", "tablet", "spare"} {
		m := machine.New(d.program, d.dir, name)
		m.Detached = keep
		if m.Addr, err = machine.FreeAddr(); err != nil {
			return err
		}
		d.all = append(d.all, m)
	}
	d.hubs, d.admin, d.desktop, d.server, d.laptop, d.tablet, d.spare = d.all[:3], d.all[3], d.all[4], d.all[5], d.all[6], d.all[7], d.all[8]
	return os.WriteFile(d.path(machine.UnlockFile), []byte(rand.Text()), 0o600)
}

func (d *demo) play() error {
	for _, c := range d.story() {
		d.say("%s.", c.title)
		start := time.Now()
		for _, step := range c.steps {
			if err := step(); err != nil {
				return err
			}
		}
		d.say("  (%.1f s)\n", time.Since(start).Seconds())
	}
	d.say("All %d checks passed.", len(d.outcome.Checks))
	return nil
}

func (d *demo) path(name string) string { return filepath.Join(d.dir, name) }

func (d *demo) handOver() {
	d.outcome.Dir = d.dir
	for _, m := range append(d.others(), d.spare) {
		d.outcome.PIDs = append(d.outcome.PIDs, m.PID())
	}
	d.say("\nThe hubs, desktop, server and spare are still running. To play:\n")
	d.say("  cd %s", d.dir)
	d.say("  export LOCKBOX_UNLOCK_FILE=$PWD/unlock LOCKBOX_PHRASE_FILE=$PWD/desktop.phrase")
	d.say("  %s status --home desktop", d.program)
	d.say("  %s admin evictions --home admin", d.program)
	d.say("\nTo clean up:\n\n  kill %s; rm -r %s", strings.Trim(fmt.Sprint(d.outcome.PIDs), "[]"), d.dir)
}
