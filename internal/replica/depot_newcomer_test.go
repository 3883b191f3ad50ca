package replica

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// absent returns the files whose content is not here. The device must list them all, and doubt none.
func (n *node) absent(files map[string][]byte) (names []string) {
	must.Get(0, n.View(func(t *folder.Tree) {
		must.Get(0, n.Doubt(nil))
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if !n.Has(must.Get(t.Lookup(name)).Version) {
				names = append(names, name)
			}
		}
	}))
	return names
}

func TestANewcomerByTurnsListsAllAndGetsPinsAndFailedReadsFirst(t *testing.T) {
	for name, cacheSize := range map[string]int64{"whole": 0, "cache": tight} {
		t.Run(name, func(t *testing.T) {
			w, n := tightTown(t, "laptop", "desktop")
			laptop := n[0]
			var files map[string][]byte
			w.together(laptop, n[1], func() { files = laptop.photos(48) })
			fresh := w.newcomer(laptop, cacheSize)
			w.sit(fresh, laptop, fresh)
			if len(fresh.absent(files)) < 30 {
				t.Fatal("the depot has had room for most")
			}
			pinned, read := "photo47", "photo46"
			w.visit(fresh, func() {
				if _, err := fresh.read(read); !errors.Is(err, ErrNotHere) {
					t.Fatalf("the read gives %v", err)
				}
			})
			w.visit(fresh, func() { fresh.pinPath(pinned) })
			w.sit(fresh, laptop)
			w.visit(fresh, func() { w.run(time.Minute) }) // A cache first waits for its members.
			if absent := fresh.absent(files); slices.Contains(absent, pinned) || slices.Contains(absent, read) || !slices.Contains(absent, "photo45") {
				t.Fatalf("it still lacks %v", absent)
			}
		})
	}
}
