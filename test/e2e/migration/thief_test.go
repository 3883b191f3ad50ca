//go:build linux

package migration

import (
	"bytes"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

// A thief runs the drawer's home in this process, and signs what it likes.
type thief struct {
	*device.Device
	h       *homes
	desktop *node
	since   time.Time
}

// start runs a stopped node's device in this process.
func (h *homes) start(n *node) *device.Device {
	h.t.Helper()
	d, err := device.Start(device.Config{
		Home: n.Home, Listen: n.Addr, Retention: retention,
		Secret: identity.Passphrase(bytes.TrimSpace(h.ReadFile("unlock"))),
	})
	must(h.t, err)
	h.t.Cleanup(func() { must(h.t, d.Close()) })
	return d
}

// steal returns once the drawer and the desktop have migrated and met.
func steal(t *testing.T) *thief {
	t.Helper()
	t.Parallel()
	h := thaw(t, archive)
	met := h.up("desktop", "drawer")
	met[1].Stop()
	d := h.start(met[1])
	must(t, d.Replica().Ready(t.Context()))
	return &thief{d, h, met[0], time.Now()}
}

// carrier returns a copy of the carrier at a path, and its Origin.
func (th *thief) carrier(path string) (folder.Draft, *folder.Origin) {
	e, err := th.Files().Stat(th.h.t.Context(), path)
	must(th.h.t, err)
	d, o := folder.Draft{Meta: e.Version.Meta}, *e.Version.Extra.Origin
	d.SetOrigin(&o)
	return d, &o
}

// sign returns once the desktop has the drafts.
func (th *thief) sign(drafts ...folder.Draft) {
	r := th.Replica()
	receipt, err := r.Change(lane.Urgent, func(*folder.Tree) ([]folder.Draft, error) { return drafts, nil })
	must(th.h.t, err)
	th.h.Eventually("the desktop has them", func() (err error) {
		must(th.h.t, r.View(func(*folder.Tree) {
			if len(r.Holders(receipt.Versions[len(drafts)-1])) < 2 {
				err = errors.New("it does not")
			}
		}))
		return err
	})
}

func (th *thief) evict() {
	must(th.h.t, th.Close())
	th.desktop.UsePhrase(th.h.Phrase)
	th.desktop.Run("evict", "drawer", "--yes")
}

func (th *thief) undo() string {
	r := th.desktop.Try(nil, "--json", "restore", "--device", "drawer", "--since", th.since.Format(time.RFC3339Nano), "--wait=saved")
	return r.Stdout + r.Stderr
}

func TestForgedCutsAreUndone(t *testing.T) {
	th := steal(t)
	want := contents(th.desktop)
	var cuts []folder.Cut
	var forged []folder.Draft
	for path, content := range want {
		if content == "dir" {
			continue
		}
		// Neither an ancient twin nor junk at its place may stand in for it in history.
		twin, o := th.carrier(path)
		o.Went, o.By = 1, folder.Removal{Authors: []circle.DeviceID{o.Author}}
		junk, _ := th.carrier("plain")
		junk.Extra.Origin.Place, junk.Extra.Origin.Went, junk.Extra.Origin.By = o.Place, 1, o.By
		forged = append(forged, twin, junk)
		cuts = append(cuts, o.Place)
	}
	th.sign(append(forged, folder.CutDrafts(cuts)...)...)
	if got := contents(th.desktop); got["plain"] != "" || got["large"] != "" {
		t.Fatalf("the cuts left %q", got)
	}
	th.evict()
	th.undo()
	// A conflict copy that is restored is a new version, with a new tag.
	untag := func(files map[string]string) map[string]string {
		for _, path := range slices.Collect(maps.Keys(files)) {
			if stem, _, ok := strings.Cut(path, " (conflict from "); ok {
				files[stem+" "+files[path]] = "a copy"
				delete(files, path)
			}
		}
		return files
	}
	wantSame(t, "the desktop", untag(contents(th.desktop)), untag(want))
}

func TestAForgedCutOfWhatHasYetToComeIsUndone(t *testing.T) {
	th := steal(t)
	// The laptop has an edit that nobody else has. Its line is found in a copy of its home.
	spy := thaw(t, archive)
	d := spy.start(spy.nodes["laptop"])
	_, o := (&thief{Device: d, h: spy}).carrier("notes")
	must(t, d.Close())
	th.sign(folder.CutDrafts([]folder.Cut{o.Place})...)
	th.evict()
	th.h.settle(th.desktop, th.h.up("laptop")[0])
	if got := contents(th.desktop)["notes"]; got != "" {
		t.Fatalf("the cut left %q", got)
	}
	th.undo()
	th.h.settle(th.desktop, th.h.nodes["laptop"])
	if got := th.desktop.Cat("notes"); got != "fourth notes" {
		t.Errorf("the undo gave %q", got)
	}
}

func TestAForgedCarrierIsNamedAndDeletesNothingElse(t *testing.T) {
	th := steal(t)
	junk, o := th.carrier("plain")
	junk.Name, o.Place.N = "junk", o.Place.N+1
	_, _ = rand.Read(junk.File[:])
	th.sign(junk)
	th.evict()
	if report := th.undo(); !strings.Contains(report, `"junk"`) || !strings.Contains(report, "unsure") || strings.Contains(report, `"plain"`) {
		t.Errorf("the undo says %s", report)
	}
	locally(th.desktop, "rm", "junk")
	if got := th.desktop.Cat("plain"); got != "first plain" {
		t.Errorf("the file on its line has %q", got)
	}
}

// This is also what is left of an honest device that dies between sending its carriers
// and the content that only it had.
func TestACutVersionReturnsIfItsSuccessorNeverComes(t *testing.T) {
	th := steal(t)
	next, o := th.carrier("large")
	place := o.Place
	o.Place.N, o.Time = o.Place.N+1, o.Time+1
	for _, b := range [][]byte{next.File[:], next.Content.ID[:], next.Content.Sum[:], o.ID[:]} {
		_, _ = rand.Read(b)
	}
	want := digest(th.desktop.Cat("large"))
	th.sign(append([]folder.Draft{next}, folder.CutDrafts([]folder.Cut{place})...)...)
	th.evict()
	th.desktop.Run("evict", "laptop", "--yes")
	th.desktop.Run("evict", "rejoined", "--yes")
	th.h.Eventually("the file is readable", func() error {
		if r := th.desktop.Try(nil, "cat", "large"); digest(r.Stdout) != want {
			return errors.New(r.Stderr)
		}
		return nil
	})
}
