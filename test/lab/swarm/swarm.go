// Package swarm measures hubs under a fleet of real hub clients that have no
// files, and so can be ten times the size that a workload can.
//
// Every machine works out its part from the same Setting, and follows the same
// script by the clock. Each process writes its own figures, which Report merges.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// The script, in steps from the start. The devices have connected before it.
const (
	idleFrom     = 0
	sweepFrom    = 15 // the admin evicts one device in each of Setting.Evictions circles
	sweepTo      = 75
	pauseAt      = 80 // the first hub pauses for a second
	freezeAt     = 90 // the second freezes
	thawAt       = 100
	refillAt     = 110 // the third is killed, and starts again with an empty disk
	awayAt       = 150 // a few circles go offline, and miss an eviction
	killAt       = 160 // every hub is killed, and loses its disk
	returnAt     = 175 // they all start again, as do the devices that were away
	awayPerMille = 15
)

// Setting is the same on every machine.
type Setting struct {
	Hosts       []string      `default:"127.0.0.1" placeholder:"HOST" help:"Every machine, those for hubs first. The last also plays the admin."`
	HubMachines int           `placeholder:"N" help:"Give this many machines only hubs, and the last only the admin. By default all have hubs and devices."`
	Hubs        int           `default:"4" help:"How many hubs, three at least."`
	HubCores    int           `default:"2" help:"How many cores each hub may use."`
	Port        int           `default:"7400" help:"The first of the hubs' ports, of which each has two."`
	Circles     int           `default:"1000" help:"How many circles, of 4.5 devices each. 70% of the devices are online."`
	Evictions   int           `default:"250" help:"How many evictions in the sweep's minute."`
	PerProcess  int           `default:"2000" help:"The most circles that share a process."`
	Ramp        time.Duration `default:"20s" help:"The devices connect over this time, which ends 10 steps before the start."`
	Tail        time.Duration `default:"45s" help:"How long the run goes on after the blackout."`
	NoBlackout  bool          `help:"End before the blackout, in which devices that share cores may starve each other."`
	Step        time.Duration `default:"1s" hidden:""`
	// Patient is for one machine that may be too busy to keep to the script. Enrolments
	// wait for the hubs, each eviction for its circle, and the blackout for the evictions: see mark.
	// The admin tries an eviction again if the hubs' faults have begun.
	// The run ends as soon as every device is back, so that Tail can be long.
	Patient bool   `hidden:""`
	Dir     string `required:"" type:"path" help:"The organisation that prepare makes, copied to every machine."`
}

// Check refuses a setting that the script cannot follow.
func (s Setting) Check() error {
	switch {
	case s.Hubs < 3 || s.PerProcess < 1:
		return errors.New("the script needs three hubs, and a circle for each process")
	case s.HubMachines > 0 && s.HubMachines+2 > len(s.Hosts):
		return errors.New("no machine is left for the devices or the admin")
	case s.Patient && (len(s.Hosts) > 1 || s.processes() > 1 || s.NoBlackout):
		return errors.New("a patient run needs all its devices in one process, and the blackout")
	case s.Evictions+s.away() > s.Circles:
		return errors.New("there are more evictions than circles")
	}
	return nil
}

func (s Setting) away() int {
	if s.NoBlackout {
		return 0
	}
	return s.Circles * awayPerMille / 1000
}

func (s Setting) hubMachine(hub int) int {
	if s.HubMachines == 0 {
		return hub % len(s.Hosts)
	}
	return hub % s.HubMachines
}

func (s Setting) deviceMachine(process int) int {
	if s.HubMachines == 0 {
		return process % len(s.Hosts)
	}
	return s.HubMachines + process%(len(s.Hosts)-s.HubMachines-1)
}

func (s Setting) hubAddr(hub, offset int) string {
	return net.JoinHostPort(s.Hosts[s.hubMachine(hub)], strconv.Itoa(s.Port+2*hub+offset))
}

func (s Setting) processes() int { return (s.Circles + s.PerProcess - 1) / s.PerProcess }

func (s Setting) config(hub int) string {
	return filepath.Join(s.Dir, fmt.Sprintf("hub%d.config", hub))
}

func (s Setting) admin() admin.Config {
	return admin.Config{Home: filepath.Join(s.Dir, "admin"), Secret: identity.RawKey([32]byte{}), Network: link.TCP{}}
}

// Prepare makes the organisation.
func (s Setting) Prepare() error {
	var addrs []string
	for hub := range s.Hubs {
		addrs = append(addrs, s.hubAddr(hub, 0))
	}
	a, err := admin.Init(s.admin(), "swarm", addrs)
	if err != nil {
		return err
	}
	defer a.Close()
	for hub, addr := range addrs {
		file, err := a.Operator.HubConfig(addr)
		if err == nil {
			err = os.WriteFile(s.config(hub), file, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A Run is one machine's part.
type Run struct {
	Setting `embed:""`
	Machine int       `help:"This machine's place in --hosts, from 0."`
	Start   time.Time `placeholder:"TIME" help:"When the script starts, as in 2030-01-02T15:04:05Z. Allow for --ramp."`
	Lockbox string    `default:"lockbox" help:"The program that runs the hubs."`
	Homes   string    `type:"path" default:"." help:"Where the hubs' homes go."`
	Out     string    `type:"path" default:"." help:"Where the figures and the hubs' logs go."`
}

func (r *Run) at(step int) time.Time { return r.Start.Add(time.Duration(step) * r.Step) }

func (r *Run) end() time.Time {
	if r.NoBlackout {
		return r.at(awayAt)
	}
	return r.at(returnAt).Add(r.Tail)
}

func until(ctx context.Context, t time.Time) bool { return pace.Sleep(ctx, time.Until(t)) }

// Play runs this machine's hubs, admin and devices. child returns a command that
// calls Devices.
func (r *Run) Play(ctx context.Context, child func(ctx context.Context, process int) *exec.Cmd) error {
	parts, ctx := errgroup.WithContext(ctx)
	tail, endTail := context.WithCancel(ctx) // A patient run's devices end it.
	defer endTail()
	for hub := range r.Hubs {
		if r.hubMachine(hub) == r.Machine {
			parts.Go(func() error { return r.playHub(ctx, tail, hub) })
		}
	}
	for process := range r.processes() {
		if r.deviceMachine(process) == r.Machine {
			parts.Go(func() error {
				if r.Patient {
					defer endTail()
				}
				return child(ctx, process).Run()
			})
		}
	}
	if r.Machine >= r.HubMachines {
		parts.Go(func() error { return r.announce(ctx) })
	}
	if r.Machine == len(r.Hosts)-1 {
		parts.Go(func() error { return r.playAdmin(tail) })
	}
	return parts.Wait()
}
