package foldersim

import (
	"strings"
	"testing"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// Hard links and pins are a device's own, and must outlive the copying that units do.

func TestHardLinksOutliveAUnitsConflict(t *testing.T) {
	apartScene(t, "put n.app/one 0", "put a", "put b", func(s *schedule, a, b, _ *device) {
		s.do(func() (files.Result, error) {
			return b.files.Link(s.ctx, "n.app/one", "n.app/two", files.LinkOptions{})
		})
		s.agree()
		s.isolate(a)
		s.script(a, "put n.app/a a")
		s.script(b, "put n.app/b b")
		all := s.agree()
		s.wantSides(all, "n.app", "a=a one=0 two=0", "b=b one=0 two=0")
		for d, want := range map[*device]int{a: 1, b: 2} {
			s.check(d.shared.View(func(tree *folder.Tree) {
				for name := range all {
					if e, _ := tree.Lookup(name); strings.HasSuffix(name, "/one") && tree.LinksOf(&e).Count() != want {
						s.t.Errorf("on %s, %s has %d names", d.name, name, tree.LinksOf(&e).Count())
					}
				}
			}))
		}
	})
}

func TestAPinFollowsAMoveAcrossAUnitsEdge(t *testing.T) {
	for name, c := range map[string]struct{ pin, moves, want string }{
		"a directory": {"d", "mv d n.app/d", "n.app/d/f"},
		"its file":    {"d/f", "mv d n.app/d", "n.app/d/f"},
		"a file":      {"d/f", "mv d/f n.app/g", "n.app/g"},
		"in and out":  {"d", "mv d n.app/d; mv n.app/d e", "e/f"},
	} {
		t.Run(name, func(t *testing.T) {
			apartScene(t, "put n.app/one 0; put d/f 0", c.moves, "put other", func(s *schedule, _, b, _ *device) {
				s.do(func() (files.Result, error) { return b.files.Pin(s.ctx, c.pin) })
				s.agree()
				s.check(b.shared.View(func(tree *folder.Tree) {
					for name, want := range map[string]bool{c.want: true, "n.app/one": false} {
						if e, err := tree.Lookup(name); err != nil || b.shared.Pins().Has(&e) != want {
							s.t.Errorf("%s is pinned: %v, %v", name, !want, err)
						}
					}
				}))
			})
		})
	}
}
