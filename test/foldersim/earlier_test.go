package foldersim

import (
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/test/bubble"
)

// The device has heard of a synced edit, and goes offline before the content comes.
func TestPutOverAnEarlierVersionKeepsTheEditThatNobodyThereSaw(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, 0, 3, func(int, *replica.Config) {}), ctx: t.Context()}
		defer s.end()
		a, b := s.devices[0], s.devices[1]
		rest := func() {
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
				s.step()
			}
		}
		s.settle()
		s.put(a, "f", "first", true)
		rest()
		s.isolate(b)
		s.put(a, "f", "skipped", true) // A change to what a peer has would come with its header.
		s.put(a, "f", string(s.noise(3<<20)), true)
		rest()
		s.connectAll()
		s.isolate(a) // The author would push it whole.
		for heard, end := false, time.Now().Add(time.Minute); !heard && time.Now().Before(end); {
			s.step()
			s.check(b.shared.View(func(t *folder.Tree) {
				e, _ := t.Lookup("f")
				heard = e.Size() == 3<<20
			}))
		}
		s.isolate(b)
		rest()
		if v := s.look(b); v["f"].token >= 3<<20 {
			s.fail("no earlier version stands in: %v", v)
		}
		s.put(b, "f", "offline", true)
		s.settle()
		if v := s.look(a); v["f"].token != token(len("offline")) || v.count(3<<20) != 1 {
			s.fail("the folder has %v", v)
		}
	})
}
