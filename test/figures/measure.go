// Package figures measures the performance page. It runs each part of the page with
// each program in turn, stores what they report, and writes the page's tables from that.
package figures

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A Program is a directory with the lockbox and lockbox-lab of one commit. Its base name
// heads its column.
type Program string

func (p Program) name() string { return filepath.Base(string(p)) }

// A part is one command, which takes a few minutes at most.
type part struct {
	name, table string
	// programs is how many of the programs can run it, newest first.
	programs int
	// One of these is set: a workload file and any flags, or the arguments of a benchmark.
	workload, bench string
}

// mountPart runs the mount's own benchmark.
const mountPart = "mount"

var parts = []part{
	{"rough-day", "workloads", 2, "rough-day.json", ""},
	{"office-day", "workloads", 2, "office-day.json", ""},
	{"home-office", "workloads", 2, "home-office.json", ""},
	{"home-wifi", "workloads", 1, "home-wifi.json", ""},
	{"rough-day-mount", "workloads", 1, "rough-day.json --mount", ""},
	{"wifi", "wifi", 3, "", "path-wifi"},
	{"saves", "saves", 3, "", "path-save"},
	{"paths", "paths", 2, "", "path-transfer path-crowd path-drop"},
	{"faults", "paths", 2, "", "path-vanish path-heal path-relay"},
	{"busy", "loopback", 3, "", "--scale=0.5 save save-import save-transfer save-rewrap save-join"},
	{"bulk", "bulk", 3, "", "small mixed large rewrap"},
	{"idle", "bulk", 3, "", "idle"},
	{mountPart, "mount", 2, "", "--scale=0.5"},
	{"million", "million", 1, "", "million"},
}

// Parts returns the names that Options.Parts takes.
func Parts() (names []string) {
	for _, p := range parts {
		names = append(names, p.name)
	}
	return names
}

// Options says what to measure.
type Options struct {
	// Programs has the newest first. Syncthing runs beside that one.
	Programs []Program
	// Syncthing has the flags of the benchmarks that name it.
	Syncthing []string
	Workloads string // the directory that has them
	Parts     []string
	// Rounds has the rounds to run. Each has data of its own, and starts with another program.
	Rounds   []int
	Out      string
	Progress io.Writer
}

// A run is one program's report on one part.
type run struct {
	Part, Program string
	Round         int
	Report        json.RawMessage
}

// Measure adds a file to o.Out for each run. A run that fails a check is stored too.
func Measure(ctx context.Context, o Options) error {
	if i := slices.IndexFunc(o.Parts, func(name string) bool { return !slices.Contains(Parts(), name) }); i >= 0 {
		return fmt.Errorf("no part is called %q: choose from %s", o.Parts[i], strings.Join(Parts(), ", "))
	}
	errs := []error{os.MkdirAll(o.Out, 0o755)}
	for _, p := range parts {
		if len(o.Parts) > 0 && !slices.Contains(o.Parts, p.name) {
			continue
		}
		programs := o.Programs[:min(p.programs, len(o.Programs))]
		for _, round := range o.Rounds {
			for i := range programs {
				if err := o.measure(ctx, p, programs[(i+round)%len(programs)], round); ctx.Err() != nil {
					return ctx.Err()
				} else if err != nil {
					errs = append(errs, fmt.Errorf("%s, round %d: %w", p.name, round, err))
				}
			}
		}
	}
	return errors.Join(errs...)
}

func (o Options) measure(ctx context.Context, p part, program Program, round int) error {
	fmt.Fprintf(o.Progress, "%s, round %d, %s\n", p.name, round, program.name())
	// A workload runs the code that is linked into its lab. A benchmark times any lockbox.
	lab, seed := o.Programs[0], "--seed="+strconv.Itoa(9000+round)
	args := append(strings.Fields("bench "+p.bench), "--lockbox", filepath.Join(string(program), "lockbox"))
	switch {
	case p.workload != "":
		lab, args = program, append(strings.Fields("run "+p.workload), seed)
		args[1] = filepath.Join(o.Workloads, args[1])
	case p.name == mountPart:
		args[0] = "bench-mount"
	case program == lab:
		args = append(append(args, seed), o.Syncthing...)
	default:
		args = append(args, seed)
	}
	cmd := exec.CommandContext(ctx, filepath.Join(string(lab), "lockbox-lab"), append(args, "--json")...)
	cmd.Stderr = o.Progress
	report, failure := cmd.Output()
	data, err := json.Marshal(run{p.name, program.name(), round, report})
	if err == nil {
		err = os.WriteFile(filepath.Join(o.Out, fmt.Sprintf("%s.%d.%s.json", p.name, round, program.name())), data, 0o644)
	}
	if err = errors.Join(failure, err); err != nil {
		return fmt.Errorf("%s: %w", program.name(), err)
	}
	return nil
}
