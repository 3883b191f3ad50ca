package stage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/test/lab/plan"
)

// A Victim is a running party that can be killed and paused.
type Victim interface {
	// Kill stops it, paused or not, and leaves it the given disk.
	Kill(plan.Disk) error
	Start() error
	Pause() error
	Resume() error
}

// Endure applies kills and pauses at their times. Those of one kind must not overlap.
func Endure(ctx context.Context, clock *plan.Clock, v Victim, faults []plan.Fault) error {
	type edge struct {
		at     time.Duration
		begins bool
		plan.Fault
	}
	var edges []edge
	for _, f := range faults {
		edges = append(edges, edge{f.From, true, f}, edge{f.To, false, f})
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var killed, paused bool
	for _, e := range edges {
		if !clock.Until(ctx, e.at) {
			return nil
		}
		var err error
		if e.Do == plan.Kill {
			if killed = e.begins; killed {
				err = v.Kill(e.Disk)
			} else if err = v.Start(); err == nil && paused {
				err = v.Pause()
			}
		} else if paused = e.begins; !killed && paused {
			err = v.Pause()
		} else if !killed {
			err = v.Resume()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Stops returns the kills and pauses of one device, as Endure wants them. A dormant
// device has none, since it is not running.
func Stops(c *plan.Circle, slot int) []plan.Fault {
	if c.Dormant(slot) {
		return nil
	}
	return append(c.Stops(plan.Kill, slot), c.Stops(plan.Pause, slot)...)
}

// Home is the home within a device's directory.
func Home(device string) string { return filepath.Join(device, "home") }

func backup(device string) string { return filepath.Join(device, "backup") }

// perishable are the parts of a home that go with its disk. Keys and
// configuration stay.
var perishable = []string{"store", filepath.Join("identity", "log")}

// BackUp keeps a copy of a device's disk, for a later plan.Old. Nothing may
// write to it meanwhile.
func BackUp(device string) error { return os.CopyFS(backup(device), os.DirFS(Home(device))) }

// SwapDisk gives a stopped device the disk that it is to start with.
func SwapDisk(device string, disk plan.Disk) error {
	if disk == plan.Kept {
		return nil
	}
	for _, part := range perishable {
		if err := os.RemoveAll(filepath.Join(Home(device), part)); err != nil {
			return err
		}
		if disk != plan.Old {
			continue
		}
		if err := restore(filepath.Join(backup(device), part), filepath.Join(Home(device), part)); err != nil {
			return err
		}
	}
	return nil
}

func restore(from, to string) error {
	info, err := os.Stat(from)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errors.New("the backup of an old disk lacks " + from)
	case err != nil:
		return err
	case info.IsDir():
		return os.CopyFS(to, os.DirFS(from))
	}
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o600)
}
