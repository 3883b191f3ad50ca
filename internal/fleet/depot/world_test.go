package depot_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

// A world is real hubs on a fake clock, and one circle whose members only talk to depots.
type world struct {
	*hubtest.Org
	t       *testing.T
	a, b, c *hubtest.Device
}

func run(t *testing.T, hubs int, test func(*testing.T, *world)) {
	hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) { test(t, newWorld(t, o, "ada")) })
}

func newWorld(t *testing.T, o *hubtest.Org, user string) *world {
	d := o.Circle(user, "a", "b", "c")
	for _, device := range d {
		o.Check(device.Flush(t.Context()))
		device.Stop()
		device.ShareLog(d[0])
	}
	return &world{o, t, d[0], d[1], d[2]}
}

// evict removes b, and tells the hubs that a can reach.
func (w *world) evict() {
	w.Check(w.a.Evict(w.b))
	w.c.ShareLog(w.a)
	w.Start(w.a)
	w.Check(w.a.Flush(w.t.Context()))
	w.Pass(0)
	w.a.Stop()
}

func (w *world) dial(h *hubtest.Hub, d *hubtest.Device, bulk bool) (*parceltest.Caller, error) {
	pipe, err := wire.DialPipe(w.t.Context(), w.Host(d.Name), d.Key, org.Hub{Addr: h.Addr}, &wire.Depot{Circle: d.Log().ID()})
	if err != nil {
		return nil, err
	}
	c := parceltest.As(d.Key, d.Log).Call(pipe, bulk)
	w.t.Cleanup(c.Close)
	return c, nil
}

func (w *world) call(h *hubtest.Hub, d *hubtest.Device) *parceltest.Caller {
	w.t.Helper()
	c, err := w.dial(h, d, false)
	w.Check(err)
	return c
}

const (
	chunkSize = 60_000
	large     = 40 // chunks, which is too much for an urgent visit
)

func (w *world) try(h *hubtest.Hub, chunks int) (s parceltest.Save, err error) {
	c, err := w.dial(h, w.a, chunks > 1)
	if err != nil {
		return s, err
	}
	defer c.Close()
	s = c.NewSave(chunks, chunkSize)
	return s, c.Deposit(s)
}

// save deposits as a, in the bulk lane if there are several chunks.
func (w *world) save(h *hubtest.Hub, chunks int) parceltest.Save {
	w.t.Helper()
	s, err := w.try(h, chunks)
	w.Check(err)
	return s
}

func (w *world) release(h *hubtest.Hub, saves ...parceltest.Save) {
	for _, d := range []*hubtest.Device{w.b, w.c} {
		c := w.call(h, d)
		c.Release(saves...)
		_, err := c.Listed()
		w.Check(err)
		c.Close()
	}
}

// holds checks that a hub lists just these saves to c, and gives them whole.
func (w *world) holds(h *hubtest.Hub, saves ...parceltest.Save) {
	w.t.Helper()
	c := w.call(h, w.c)
	defer c.Close()
	listed, err := c.Listed()
	if err != nil || len(listed) != len(saves) {
		w.t.Fatalf("%s lists %d parcels, want %d: %v", h.Host, len(listed), len(saves), err)
	}
	for _, s := range saves {
		if err := c.Collect(s); err != nil || listed[s.ID].Damaged {
			w.t.Fatalf("%s lists %+v: %v", h.Host, listed[s.ID], err)
		}
	}
}

func refused(err error, code parcel.Code) bool {
	refusal, ok := errors.AsType[*parcel.Refusal](err)
	return ok && refusal.Code == code
}

func (w *world) refuses(h *hubtest.Hub, d *hubtest.Device, code parcel.Code) {
	w.t.Helper()
	if listed, err := w.call(h, d).Listed(); !refused(err, code) || len(listed) > 0 {
		w.t.Fatalf("%s lists %d parcels to %s, and says %v; want %v", h.Host, len(listed), d.Name, err, code)
	}
}

// files returns all under a directory, by path.
func (w *world) files(dir string) map[string][]byte {
	files := map[string][]byte{}
	w.Check(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func (w *world) size(dir string) (n int) {
	for _, data := range w.files(dir) {
		n += len(data)
	}
	return n
}

func home(h *hubtest.Hub) string { return string(h.Disk.(disk.Dir)) }

// hasSlip searches every file under a directory for parts of a device's slip.
func (w *world) hasSlip(dir string, d *hubtest.Device, saves ...parceltest.Save) bool {
	for _, data := range w.files(dir) {
		for _, s := range saves {
			slip := s.Slips[slices.IndexFunc(s.Slips, func(s parcel.Slip) bool { return s.To == d.ID })]
			for _, part := range [][]byte{slip.Wrap[12:28], slip.Wrap[44:], slip.Capsule[:16], slip.Capsule[560:576], slip.Capsule[1104:]} {
				if bytes.Contains(data, part) {
					return true
				}
			}
		}
	}
	return false
}
