//go:build linux

package migration

import (
	"flag"
	"strings"
	"testing"
)

var known = flag.Bool("known", false, "with -format3: also run the tests of open bugs, which fail in most runs")

func TestALateUpgradeBringsNoDeletedUnitBack(t *testing.T) {
	if !*known {
		t.Skip("it is expected to fail, and needs -known")
	}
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
	for _, n := range []*node{a, b, a, b} {
		n.Run("sync", "--wait=all")
	}
	for _, e := range list(a) {
		if strings.HasPrefix(e.Path, "deleted") {
			t.Errorf("%s is back", e.Path)
		}
	}
}
