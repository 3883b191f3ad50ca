//go:build linux

package e2e

import (
	"fmt"
	"os"
	"testing"

	"lockbox/internal/front/transfer"
	"lockbox/test/proctest"
)

// bytesRead counts those of sockets too.
func bytesRead(t *testing.T, n *proctest.Node) (read int) {
	counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID()))
	must(t, err)
	_, err = fmt.Sscanf(string(counts), "rchar: %d", &read)
	must(t, err)
	return read
}

// awaitStamps returns once the files of a local tree are old enough for put to remember them.
func awaitStamps(w *proctest.World, top string) {
	w.Eventually("each file has a stamp", func() error {
		for it, err := range transfer.Scan(top) {
			if err != nil || it.Mode.IsRegular() && it.Stamp == "" {
				return fmt.Errorf("%+v, %w", it, err)
			}
		}
		return nil
	})
}

func TestARepeatedPutReadsOnlyWhatHasChangedOnEitherSide(t *testing.T) {
	const size = 16 << 20
	w, a, b := pair(t)
	if !transfer.GivesStamps(w.Path("")) {
		t.Skip("the temporary directory's disk gives no stamps")
	}
	want := map[string]string{"t/film": proctest.Random(size), "t/retagged": "old", "t/deleted": "kept", "t/edited": "ours", "t/\xff odd": "name"}
	for name, content := range want {
		w.WriteFile(name, content)
	}
	awaitStamps(w, w.Path("t"))
	first := putCopy(a, w.Path("t"), "t")

	before := bytesRead(t, a)
	if again := putCopy(a, w.Path("t"), "t"); again.Files != first.Files || again.Bytes != first.Bytes || again.Level != first.Level {
		t.Errorf("the first put gives %+v, and the second %+v", first, again)
	} else if read := bytesRead(t, a) - before; read > size/2 {
		t.Errorf("the device has read %d bytes", read)
	}

	info, err := os.Stat(w.Path("t/retagged"))
	must(t, err)
	must(t, os.Chtimes(w.WriteFile("t/retagged", "new"), info.ModTime(), info.ModTime()))
	a.Run("rm", "t/deleted", patient)
	b.Put("t/edited", "theirs")
	w.Settle(a, b)
	if change := putCopy(a, w.Path("t"), "t"); change.Skipped != 1 {
		t.Errorf("the third put gives %+v", change)
	}
	want["t/retagged"], want["t/edited"] = "new", "theirs"
	for name, content := range want {
		if b.Cat(name) != content {
			t.Errorf("%q has other bytes", name)
		}
	}
}

func TestARepeatedPutStillWaitsForFilesThatAreNotSynced(t *testing.T) {
	w, a, b := pair(t)
	if !transfer.GivesStamps(w.Path("")) {
		t.Skip("the temporary directory's disk gives no stamps")
	}
	w.WriteFile("t/file", "first")
	putCopy(a, w.Path("t"), "t")
	b.Stop()
	w.WriteFile("t/file", "second")
	awaitStamps(w, w.Path("t"))
	a.Run("put", w.Path("t"), "t", "--wait=saved")
	if r := a.Try(nil, "put", w.Path("t"), "t", "--timeout=100ms"); r.Status == 0 {
		t.Errorf("with no peer, put gives %+v", r)
	}
}
