//go:build linux

package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUndoGoesOnWhenTheHolderOfAFileReturns(t *testing.T) {
	w, a, holder, lost := trio(t)
	slowCache := []string{"--cache-size", "1kB", "--download-limit", "200kB"}
	a.Stop()
	report := proctest.Random(16 * megabyte)
	holder.Put("report", report)
	a.Up(slowCache...)
	a.Run("sync")
	away := cacheOf(w, a, "1kB")
	since := moment()
	a.Stop()
	holder.Stop()
	lost.Put("report", "thief")
	lost.Stop()
	away.Stop()

	says := func(news string) {
		a.Await("says that the undo "+news, func(s api.Status) bool {
			return strings.Contains(strings.Join(slices.Concat(s.Problems, s.Notes), "\n"), news)
		})
	}
	a.Up(slowCache...)
	holder.Up()
	a.Run("evict", "gamma", "--yes")
	locally(a, "restore", "--device=gamma", "--since", since)
	holder.Stop()
	away.Up(slowCache...)
	says("has yet to take back 1 file (report)")
	holder.Up()
	says("has brought back 1 file (report)")
	w.Eventually("the report is back", func() error {
		if holder.Cat("report") != report {
			return errors.New("it is still the thief's")
		}
		return nil
	})
}

func TestOfflineCacheMovesFilesIntoTheTrash(t *testing.T) {
	w, a, b := pair(t)
	big := proctest.Random(megabyte)
	a.Put("f", big)
	a.Put("d/g", big+"g")
	a.Run("mkdir", "-p", ".Trash-0/files")
	cache := cacheOf(w, a, "1kB")
	cache.Run("sync")
	a.Stop()
	b.Stop()
	locally(cache, "mv", "f", "d", ".Trash-0/files")
	if listed := cache.Run("ls", "-R"); !strings.Contains(listed, "files/f") || !strings.Contains(listed, "files/d/g") {
		t.Fatalf("the folder has\n%s", listed)
	}
	a.Up("--history-days=0")
	b.Up("--history-days=0")
	cache.Run("sync")
	w.Settle(a, b)
	wantFiles(t, map[string]string{".Trash-0/files/f": big, ".Trash-0/files/d/g": big + "g"}, a, b)
}
