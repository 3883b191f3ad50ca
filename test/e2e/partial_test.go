//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/test/proctest"
)

func TestMovingSeveralNeedsADirectory(t *testing.T) {
	_, a, b := pair(t)
	a.Put("one/f", "1")
	a.Put("two/g", "2")
	a.Put("h", "3")
	wantFailure(t, a.Try(nil, "mv", "one", "two", "typo"), 1, "not a directory")
	wantFailure(t, a.Try(nil, "mv", "one/f", "h/."), 1, "not a directory")
	a.Run("mv", "two", "h", "one")
	a.Run("mv", "one", "new/")
	wantFiles(t, map[string]string{"new/f": "1", "new/two/g": "2", "new/h": "3"}, a, b)
}

func TestCommandsDoNotGuessWhileCatchingUp(t *testing.T) {
	w, a, b := pair(t)
	a.Put("docs/kept", "1")
	a.Put("work/kept", "2")
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(filepath.Join(b.Home, "store")))
	b.Up()
	b.Save("work/new", "3")
	b.Save("work/gone", "4")
	locally(b, "rm", "work/gone")
	for _, args := range [][]string{{"restore", "work"}, {"mv", "work/new", "docs"}, {"rm", "-r", "work"}} {
		t.Run(args[0], func(t *testing.T) {
			wantFailure(t, b.Try(nil, append(args, "--wait=saved")...), 1, "catching up")
		})
	}
	a.Up()
	w.Settle(a, b)
	wantFiles(t, map[string]string{"docs/kept": "1", "work/kept": "2", "work/new": "3"}, a, b)
}

func TestSyncFailsWhileANameIsInDoubt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices, report := w.Circle("alpha", "beta", "erased"), proctest.Random(100_000)
	erased := devices[2]
	devices[0].Put("report", report)
	w.Settle(devices...)
	for _, n := range slices.Backward(devices) {
		n.Stop()
	}
	must(t, os.RemoveAll(filepath.Join(erased.Home, "store", "chunks")))
	erased.Up()
	wantFailure(t, erased.Try(nil, "sync", patient), 1, "catching up")
	devices[0].Up()
	w.Eventually("the sync passes", func() error { return erased.Machine.Run("sync", patient) })
	wantFiles(t, map[string]string{"report": report}, erased)
}

func TestPutOfARangeIsRefused(t *testing.T) {
	_, a, b := pair(t)
	a.Put("f", "whole")
	call(t, a, 400, "PUT", "/v1/files/f", "le", "Content-Range", "bytes 3-4/5")
	wantFiles(t, map[string]string{"f": "whole"}, a, b)
}
