package foldersim

import (
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/test/bubble"
)

func TestNoEarlierVersionStandsInInARepository(t *testing.T) { wantNoStandIn(t, "r/.git/HEAD") }

func TestNoEarlierVersionStandsInInAWorktree(t *testing.T) { wantNoStandIn(t, "r/.git") }

// git would take the earlier version for an edit, and commit it.
func wantNoStandIn(t *testing.T, gitFile string) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, 0, 3, func(int, *replica.Config) {}), ctx: t.Context()}
		defer s.end()
		a, b := s.devices[0], s.devices[1]
		rest := func() {
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
				s.step()
			}
		}
		size := func(shown bool) (size int64) {
			s.check(b.shared.View(func(t *folder.Tree) {
				e, _ := t.Lookup("r/f")
				if shown {
					b.shared.Earlier(&e)
				}
				size = e.Size()
			}))
			return size
		}
		s.settle()
		s.put(a, gitFile, "head", true)
		s.put(a, "r/f", "first", true)
		rest()
		s.isolate(b)
		s.put(a, "r/f", "skipped", true) // A change to what a peer has would come with its header.
		s.put(a, "r/f", string(s.noise(3<<20)), true)
		rest()
		s.connectAll()
		s.isolate(a) // The author would push it whole.
		for end := time.Now().Add(time.Minute); size(false) != 3<<20 && time.Now().Before(end); {
			s.step()
		}
		s.isolate(b)
		if rest(); size(true) != 3<<20 {
			s.fail("the file has %d bytes", size(true))
		}
	})
}
