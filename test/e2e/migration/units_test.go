//go:build linux

package migration

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
	"lockbox/test/sim/simdisk"
)

// oldUnits returns two stopped devices of format 3. They agree on the repository same, which has
// a conflict copy in it, and have changed the repository apart while apart.
func oldUnits(t *testing.T) (w *proctest.World, a, b *node) {
	t.Helper()
	if *format3 == "" {
		t.Skip("it needs -format3")
	}
	t.Parallel()
	w = proctest.New(t)
	a, b = w.Node("a"), w.Node("b")
	a.Program, b.Program = *format3, *format3
	a.Init()
	a.Up()
	b.Join(a)
	b.Up()
	put := func(n *node, text string, paths ...string) {
		for _, path := range paths {
			if r := n.Try(strings.NewReader(text), "put", "-", path, "--wait=saved"); r.Status != 0 {
				t.Fatal(r)
			}
		}
	}
	apart := func(onA, onB []string) {
		w.Settle(a, b)
		a.Run("sync", "--wait=all")
		b.Run("sync", "--wait=all")
		b.Stop()
		put(a, "a", onA...)
		a.Stop()
		b.Up()
		put(b, "b", onB...)
	}
	put(a, "base", "same/.git/HEAD", "same/.git/objects/o", "apart/.git/HEAD", "apart/.git/refs/main")
	apart([]string{"same/.git/refs/main"}, []string{"same/.git/refs/main"})
	a.Up()
	apart([]string{"apart/.git/HEAD"}, []string{"apart/.git/refs/main"})
	b.Stop()
	a.Program, b.Program = w.Binary, w.Binary
	return w, a, b
}

var copyTag = regexp.MustCompile(`[- ][0-9a-f]{8}\b`)

func TestUnitsThatAreUpgradedApartConflictOnlyIfTheyDiffer(t *testing.T) {
	w, a, b := oldUnits(t)
	a.Up()
	locally(a, "put", w.WriteFile("later", "later"), "same/.git/HEAD")
	b.Up()
	w.Settle(a, b)
	want := []string{
		"apart/.git (conflict from a)/HEAD=a", "apart/.git (conflict from a)/refs/main=base", "apart/.git/HEAD=base", "apart/.git/refs/main=b",
		"same/.git/HEAD=later", "same/.git/objects/o=base", "same/.git/refs/main-conflict-from-a=a", "same/.git/refs/main=b",
	}
	for _, n := range []*node{a, b, a} {
		n.Run("sync", "--wait=all")
	}
	for _, n := range []*node{a, b} {
		var got []string
		for _, e := range list(n) {
			if e.Size > 0 {
				got = append(got, copyTag.ReplaceAllString(e.Path, "")+"="+n.Cat(e.Path))
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s has %q", n.Name, got)
		}
	}
}

func TestACrashAtAnyStepOfTheUpgradeLeavesEachUnitOnce(t *testing.T) {
	w, a, _ := oldUnits(t)
	keys, err := identity.Load(disk.Dir(w.Path(a.Name)), identity.KeysFile, identity.Passphrase(bytes.TrimSpace(w.ReadFile("unlock"))))
	must(t, err)
	s := &simulated{t: t, dir: w.Path(a.Name), keys: keys, now: time.Now()}
	describe := func(d *simdisk.Disk) (files []string) {
		d.Before = nil
		r, err := s.open(d)
		must(t, err)
		must(t, replica.Check(r))
		must(t, r.View(func(tree *folder.Tree) {
			for work := []string{""}; len(work) > 0; work = work[1:] {
				entries, _ := tree.List(work[0])
				for _, e := range entries {
					if e.IsDir() {
						work = append(work, e.Path)
					} else if e.InUnit() {
						files = append(files, fmt.Sprint(e.Path, e.Content.Sum))
					}
				}
			}
		}))
		must(t, r.Close())
		return files
	}
	want := describe(s.disk(0))
	if len(want) != 6 {
		t.Fatalf("the units have %q", want)
	}
	s.crashes(func(d *simdisk.Disk, where string) {
		if got := describe(d); !slices.Equal(got, want) {
			t.Errorf("%s leaves %q", where, got)
		}
	})
}

// b is upgraded before it hears that a has worked in some repositories, deleted them, and made two again as they were.
func TestAnUpgradeLosesNoUnitToAnEarlierDeletion(t *testing.T) {
	for _, days := range []string{"30", "0"} {
		t.Run(days, func(t *testing.T) {
			w, a, b := oldUnits(t)
			a.Program, b.Program = *format3, *format3
			put := func(n *node, path string) { locally(n, "put", "--replace", w.WriteFile(n.Name+".text", n.Name), path) }
			a.Up("--history-days", days)
			b.Up("--history-days", days)
			all := []string{"again", "anew", "before", "after", "gone"}
			for _, dir := range all {
				put(a, dir+"/.git/HEAD")
				put(b, dir+"/.git/refs/main")
			}
			w.Settle(a, b)
			for _, n := range []*node{a, b} {
				n.Run("sync", "--wait=all")
			}
			b.Stop()
			for _, dir := range all {
				put(a, dir+"/.git/refs/main")
				put(a, dir+"/.git/objects/new")
				locally(a, "rm", "-r", dir)
			}
			for _, dir := range all[:2] { // Random ids decide whose copy of each is kept.
				put(a, dir+"/.git/HEAD")
				locally(a, "put", w.Path("b.text"), dir+"/.git/refs/main")
			}
			a.Stop()
			b.Up()
			put(b, "before/.git/HEAD")
			b.Stop()

			a.Program, b.Program = w.Binary, w.Binary
			b.Up()
			put(b, "after/.git/HEAD")
			a.Up()
			w.Settle(a, b)
			for _, n := range []*node{a, b, a} {
				n.Run("sync", "--wait=all")
			}
			want := []string{
				"after/.git/HEAD=b", "after/.git/refs/main=b", "again/.git/HEAD=a", "again/.git/refs/main=b",
				"anew/.git/HEAD=a", "anew/.git/refs/main=b", "before/.git/HEAD=b", "before/.git/refs/main=b",
			}
			for _, n := range []*node{a, b} {
				var got []string
				for _, e := range list(n) {
					if top, _, _ := strings.Cut(e.Path, "/"); e.Size > 0 && slices.Contains(all, top) {
						got = append(got, e.Path+"="+n.Cat(e.Path))
					} else if strings.HasPrefix(e.Path, "gone/") {
						got = append(got, e.Path)
					}
				}
				if slices.Sort(got); !slices.Equal(got, want) {
					t.Errorf("%s has %q", n.Name, got)
				}
			}
		})
	}
}
