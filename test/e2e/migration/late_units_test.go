//go:build linux

package migration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestALateUpgradeBringsNoDeletedUnitBack(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in deleted edited idle apart; do make $d.photoslibrary; log $d.photoslibrary 1; done; make deleted-closed.photoslibrary`)
	w.Settle(a, b)
	a.Run("sync", "--wait=all")
	a.Stop()
	onMount(t, w, b, `log apart.photoslibrary 3`)
	b.Stop()

	upgrade()
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `rm -r deleted*; rewrite edited.photoslibrary 2; rewrite apart.photoslibrary 2`)
	b.Up()
	w.Eventually("neither has what was deleted", func() error {
		for _, n := range []*node{a, b, a, b} {
			n.Run("sync", "--wait=all")
		}
		for _, e := range append(list(a), list(b)...) {
			if strings.HasPrefix(e.Path, "deleted") {
				return fmt.Errorf("%s is back", e.Path)
			}
		}
		return nil
	})
}

func TestALateUpgradeBringsNoOldNameOfAUnitBack(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in old edited; do mkdir $d.app; echo 1 > $d.app/f; done`)
	w.Settle(a, b)
	a.Run("sync", "--wait=all")
	b.Stop()
	onMount(t, w, a, `mv old.app between.app; mv between.app new.app; mv edited.app moved.app; echo 2 > moved.app/f`)
	a.Stop()

	upgrade()
	a.Up()
	b.Up()
	w.Eventually("both have only the new names", func() error {
		for _, n := range []*node{a, b} {
			n.Run("sync", "--wait=all")
			var texts []string
			for _, e := range list(n) {
				if strings.HasSuffix(e.Path, "/f") {
					name, _, _ := strings.Cut(strings.TrimSuffix(e.Path, ".app/f"), " (conflict")
					texts = append(texts, name+"="+strings.TrimSpace(n.Run("cat", e.Path)))
				}
			}
			if slices.Sort(texts); !slices.Equal(texts, []string{"moved=1", "moved=2", "new=1"}) { // One that was behind may get a conflict copy.
				return fmt.Errorf("%s has %q", n.Name, texts)
			}
		}
		return nil
	})
}
