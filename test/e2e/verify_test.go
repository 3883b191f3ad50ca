//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// With its index gone too, a device knows of a damaged version only that it once had it.
func TestVerifyPassesOnceAPeerHasSuppliedWhatWasLostWhole(t *testing.T) {
	w, a, b := pair(t)
	want := map[string]string{}
	for i := range 20 {
		want[fmt.Sprint(i)] = fmt.Sprint("file ", i)
		a.Put(fmt.Sprint(i), want[fmt.Sprint(i)])
	}
	w.Settle(a, b)
	a.Stop()
	index, err := filepath.Glob(filepath.Join(a.Home, "store/index-*/table*"))
	must(t, err)
	for _, name := range index {
		must(t, os.Remove(name))
	}
	damageLargest(t, a, ".seg", func(data []byte) []byte {
		clear(data[len(data)/3 : len(data)/2])
		return data
	})
	a.Up()
	w.Settle(a, b)
	a.Run("verify")
	b.Stop()
	wantFiles(t, want, a)
}

func TestSyncNamesEveryLostSave(t *testing.T) {
	_, a, b := pair(t)
	b.Stop()
	names := []string{"a", "b", "c", "d", "e", "f", "g"} // More than an error's message has.
	for _, name := range names {
		a.Save(name, "the only copy of "+name)
	}
	a.Stop()
	must(t, os.RemoveAll(filepath.Join(a.Home, "store/chunks")))
	a.Up()
	b.Up()
	a.Await("has given them up", func(s api.Status) bool { return strings.Contains(strings.Join(s.Problems, ""), "has lost 7 saves") })
	wantFailure(t, a.Try(nil, "sync", "--timeout", proctest.Patience.String()), 1, "lost: "+strings.Join(names, "\nlost: ")+"\n")
}

func TestVerifyPassesOnceAFileThatNobodyHasIsSavedAgain(t *testing.T) {
	w, a, b := pair(t)
	a.Put("kept", "1")
	b.Stop()
	a.Save("lost", "the only copy")
	a.Stop()
	must(t, os.RemoveAll(filepath.Join(a.Home, "store/chunks")))
	a.Up()
	b.Up()
	a.Await("has only the one left to mend", func(s api.Status) bool { return s.State == "member" && s.PeersOnline == 1 })
	a.Put("lost", "again")
	w.Eventually("verify passes", func() error {
		if r := a.Try(nil, "verify"); r.Status != 0 {
			return errors.New(r.Stdout)
		}
		return nil
	})
	wantFiles(t, map[string]string{"kept": "1", "lost": "again"}, a, b)
}
