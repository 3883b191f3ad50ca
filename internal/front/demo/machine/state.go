package machine

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/front/api"
)

// Poll waits until holds returns nil. Another process's state can only be polled.
func Poll(what string, holds func() error) error {
	deadline := time.Now().Add(Patience)
	for pause := time.Millisecond; ; pause = min(2*pause, 25*time.Millisecond) {
		err := holds()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting until %s: %w", what, err)
		}
		time.Sleep(pause)
	}
}

// Status returns a running device's status.
func (m *Machine) Status() (api.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	return m.API.Status(ctx)
}

// Await waits until the device's status is as described. It fails at once if
// the device does not answer.
func (m *Machine) Await(description string, holds func(api.Status) bool) (err error) {
	if late := Poll(m.Name+" "+description, func() error {
		var s api.Status
		if s, err = m.Status(); err == nil && !holds(s) {
			return fmt.Errorf("its status is %+v", s)
		}
		return nil
	}); late != nil {
		return late
	}
	return err
}

// Settle waits until the devices are in touch with each other, agree on the
// log, have rewrapped, and hold the same versions.
func Settle(devices ...*Machine) error {
	for _, m := range devices {
		err := m.Await("has settled, in the epoch of the others", func(s api.Status) bool {
			differs := func(other *Machine) bool {
				theirs, err := other.Status()
				return err != nil || theirs.Epoch != s.Epoch
			}
			return s.State == "member" && s.PeersOnline >= len(devices)-1 && s.StaleEnvelopes == 0 && !slices.ContainsFunc(devices, differs)
		})
		if err != nil || len(devices) == 1 {
			return err
		}
	}
	for _, m := range devices {
		if err := m.Run("sync", "--wait", "all", "--timeout", Patience.String()); err != nil {
			return err
		}
	}
	return nil
}

// Envelopes inspects every file below a directory of the folder.
func (m *Machine) Envelopes(dir string) (found []api.Inspection, err error) {
	ctx := context.Background()
	entries, err := m.API.List(ctx, dir, true)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Type != "dir" {
			envelope, err := m.API.Inspect(ctx, entry.ExactPath())
			if err != nil {
				return nil, err
			}
			found = append(found, envelope)
		}
	}
	return found, nil
}

// DiskHolds reports whether any file in the machine's home holds any of the needles.
func (m *Machine) DiskHolds(needles ...[]byte) (found bool, err error) {
	err = m.ReadDisk(func(_ string, data []byte) {
		found = found || slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(data, needle) })
	})
	return found, err
}

// ReadDisk passes each file in the machine's home to visit, but for those that a
// running daemon removes first.
func (m *Machine) ReadDisk(visit func(path string, data []byte)) error {
	return filepath.WalkDir(m.Home, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			var data []byte
			if data, err = os.ReadFile(path); err == nil {
				visit(path, data)
			}
		}
		if os.IsNotExist(err) && path != m.Home {
			return nil
		}
		return err
	})
}
