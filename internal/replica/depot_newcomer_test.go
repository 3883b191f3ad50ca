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

func TestANewcomerThatIsNotFilledDepositsTheSavesOfEarlierRuns(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, paper, video := n[0], random(5000), random(2*tight)
	fresh := w.newcomer(laptop, 0)
	fresh.put("paper", paper)
	fresh.put("video", video)
	w.run(time.Second)
	w.sit(fresh)
	if fresh.catchUp.Filled {
		t.Fatal("it has been filled")
	}
	w.sit(laptop)
	laptop.wantFile("paper", paper)
	w.turns(fresh, laptop, "video", video)
}

func TestWhatIsDepositedAgainForANewcomerKeepsNoSaveOut(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop := n[0]
	w.visit(laptop, func() { laptop.photos(9) })
	w.newcomer(laptop, 0)
	save := laptop.put("scan", random(tight/11))
	w.visit(laptop)
	laptop.wantLevel(save, Deposited, true)
}
