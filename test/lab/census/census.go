// Package census times an admin's commands and console against a large fleet with a year's
// history. The hubs and commands are real processes. No device is online. It needs Linux.
package census

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/wan"
)

const (
	passphrase = "a passphrase for a fleet that is thrown away"
	readyWait  = 5 * time.Minute
)

// A Run is one fleet, and the programs that are timed on it.
type Run struct {
	Lockbox   []string      `required:"" help:"The programs to time in turn, each with hubs of its own build."`
	Dir       string        `required:"" help:"Where to make the fleet, which takes 50 kB a user, and as much again for an audit."`
	Users     int           `default:"40000" help:"Users with a circle."`
	Enrolled  int           `help:"Users in the register, if that is more."`
	Hubs      int           `default:"8" help:"Hubs."`
	Sites     int           `help:"Sites among which the hubs are spread."`
	OpenEvery int           `default:"400" help:"One circle in so many has an open eviction."`
	Port      int           `default:"17400" help:"The first hub's port."`
	RTT       time.Duration `help:"The round trip between any two machines. It needs root, and leaves out the console and the API."`
	Parts     []string      `default:"commands,console,audit" enum:"commands,console,audit,list,api" help:"What to time: commands, console, audit, list, api."`
	Rows      int           `default:"10000" help:"Evictions in the list, during which a hub is killed."`

	out     io.Writer
	hosts   []*wan.Host // the hubs', and then the admin's
	hubs    []*exec.Cmd
	evicted int // users whose device "stolen" is gone
}

// Play makes the fleet, prints a line for each figure, and removes the fleet.
func (r *Run) Play(ctx context.Context, out io.Writer) (err error) {
	if min(r.Users, r.Hubs, r.OpenEvery) < 1 {
		return errors.New("--users, --hubs and --open-every must be 1 or more")
	}
	if r.Dir, err = os.MkdirTemp(r.Dir, "census"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.Dir)) }()
	r.out, r.hosts = out, slices.Repeat([]*wan.Host{{IP: "127.0.0.1"}}, r.Hubs+1)
	if r.RTT > 0 {
		network, err := wan.New(r.Hubs+1, wan.Shape{RTT: r.RTT})
		if err != nil {
			return err
		}
		defer network.Close()
		r.hosts = network.Hosts
	}
	if err := r.found(ctx); err != nil {
		return err
	}
	for _, program := range r.Lockbox {
		fmt.Fprintf(out, "%s: %d users, %d hubs, round trip %v\n", program, r.Users, r.Hubs, r.RTT)
		if err := r.measure(ctx, program); err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) path(name ...any) string { return filepath.Join(r.Dir, fmt.Sprint(name...)) }

func (r *Run) addr(hub int) string { return fmt.Sprint(r.hosts[hub].IP, ":", r.Port+hub) }

func (r *Run) command(ctx context.Context, host int, args ...string) *exec.Cmd {
	args = slices.Concat(r.hosts[host].Wrapper, args)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "LOCKBOX_UNLOCK_FILE="+r.path("unlock"), "LOCKBOX_HOME="+r.path("admin"))
	return cmd
}

func (r *Run) admin(ctx context.Context, program string, args ...string) *exec.Cmd {
	return r.command(ctx, r.Hubs, append([]string{program, "admin"}, args...)...)
}

func (r *Run) found(ctx context.Context) error {
	if err := os.WriteFile(r.path("unlock"), []byte(passphrase), 0o600); err != nil {
		return err
	}
	steps := [][]string{{"init", "--name", "Example"}}
	for i := range r.Hubs {
		steps[0] = append(steps[0], "--hub", r.addr(i))
		if r.Sites > 0 {
			steps = slices.Insert(steps, 1, []string{"hubs", "site", r.addr(i), fmt.Sprint("site", i%r.Sites)})
		}
		steps = append(steps, []string{"hub-config", r.addr(i), "--out", r.path("config", i)})
	}
	for _, args := range steps {
		const savedButUnheard = 3
		cmd := r.admin(ctx, r.Lockbox[0], args...)
		if said, err := cmd.CombinedOutput(); err != nil && cmd.ProcessState.ExitCode() != savedButUnheard {
			return fmt.Errorf("admin %s: %w: %s", args[0], err, said)
		}
	}
	return r.fill(ctx)
}

func (r *Run) measure(ctx context.Context, program string) error {
	r.hubs = nil
	for i := range r.Hubs {
		hub := r.command(ctx, i, program, "hub", "--config", r.path("config", i), "--home", r.path("hub", i))
		hub.Env = append(hub.Env, "GOMAXPROCS=2")
		if err := hub.Start(); err != nil {
			return err
		}
		defer kill(hub)
		r.hubs = append(r.hubs, hub)
	}
	// The second command returns once every hub has the register.
	for _, command := range []string{"hubs", "admins"} {
		for began := time.Now(); r.admin(ctx, program, command).Run() != nil; {
			if !pace.Sleep(ctx, time.Second) || time.Since(began) > readyWait {
				return errors.New("the hubs did not become ready")
			}
		}
	}
	parts := map[string]func(context.Context, string) error{"commands": r.commands, "console": r.console, "audit": r.audit, "list": r.list, "api": r.api}
	for _, part := range r.Parts {
		if err := parts[part](ctx, program); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // It may have ended.
	_ = cmd.Wait()
}
