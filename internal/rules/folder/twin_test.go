package folder

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
)

var seeds = flag.Int("seeds", 150, "random histories of honest devices to try")

// naiveHeads returns the versions that nothing replaces.
func naiveHeads(all []Version) (heads []*Version) {
	for i := range all {
		v := &all[i]
		if !v.Strike && !slices.ContainsFunc(all, func(by Version) bool { return slices.Contains(by.Replaces, v.Ref()) }) {
			heads = append(heads, v)
		}
	}
	return heads
}

// naiveFiles works out from nothing the path and text of each file, with a conflict
// copy under its file's path. No directory may be in need of revival.
func naiveFiles(all []*Version) (view []string) {
	dirs, files := map[DirID]heads{}, map[FileID]heads{}
	for _, v := range all {
		if v.Kind == Dir {
			dirs[v.Dir] = append(dirs[v.Dir], v)
		} else {
			files[v.File] = append(files[v.File], v)
		}
	}
	best := func(id DirID) *Version {
		if dirs[id].bodies() == nil {
			return nil
		}
		return dirs[id].most(moves)
	}
	breaks := func(id DirID) bool {
		for at, steps := best(id).Parent, 0; best(at) != nil && steps <= len(dirs); at, steps = best(at).Parent, steps+1 {
			if c := slices.Compare(at[:], id[:]); c <= 0 {
				return c == 0
			}
		}
		return false
	}
	var prefix func(DirID) string
	prefix = func(id DirID) (path string) {
		switch v := best(id); {
		case id == DirID{}:
			return ""
		case v == nil:
			path = fmt.Sprintf("lost-%x/", id[8:])
		case breaks(id):
			path = v.Name + "/"
		default:
			path = prefix(v.Parent) + v.Name + "/"
		}
		view = append(view, path)
		return path
	}
	for id := range dirs {
		if best(id) != nil {
			prefix(id)
		}
	}
	for _, h := range files {
		for _, l := range h.names() {
			for _, v := range h.bodies() {
				if v.Kind == File {
					path := prefix(l.Parent)
					view = append(view, path+l.Name+"="+textOf(&v.Meta))
				}
			}
		}
	}
	slices.Sort(view)
	return slices.Compact(view)
}

// replay feeds versions to a Tree in a random order. Some wait for their content, and
// along the way history expires and the Tree is saved and loaded.
func replay(t *testing.T, rng *rand.Rand, all []Version) *Tree {
	tree, added := newTree(), make([]bool, len(all))
	if rng.IntN(2) == 0 {
		tree.crowd = 1 + rng.IntN(2)
	}
	for _, step := range rng.Perm(2 * len(all)) {
		if v := all[step/2]; !added[step/2] {
			added[step/2] = true
			tree.Add(&v, rng.IntN(2) == 0)
		} else {
			tree.Show(tree.Get(v.Dot))
		}
		switch rng.IntN(32) {
		case 0:
			tree.ShowOrphans(rng.IntN(2) == 0)
		case 1:
			for v := range tree.Each(slices.Clone(tree.Past)) {
				tree.Expire(v)
			}
			tree.Prune(func() {})
		case 2:
			tree = reloaded(tree)
		case 3, 4:
			if err := Check(tree); err != nil {
				t.Fatal(err)
			}
		}
	}
	tree.ShowOrphans(true)
	tree.crowd = MaxCrowd
	var want causal.Set
	for _, v := range naiveHeads(all) {
		want.Add(v.Dot)
	}
	if err := Check(tree); err != nil || !slices.Equal(tree.Shown, want) {
		t.Fatalf("%v are shown, want %v; %v", tree.Shown, want, err)
	}
	files := slices.DeleteFunc(walk(t, tree, ""), func(e Entry) bool { return e.IsDir() })
	copies := slices.DeleteFunc(slices.Clone(files), func(e Entry) bool { return e.ConflictOf == "" })
	if n, m := tree.Count(); n != len(files) || m != len(copies) || len(tree.ConflictCopies()) != len(copies) {
		t.Fatalf("counted %d files and %d copies, want %d and %d", n, m, len(files), len(copies))
	}
	return tree
}

// checkOrders requires that all orders of some versions give one folder, once a device
// that has them has done its chores.
func checkOrders(t *testing.T, rng *rand.Rand, all []Version) {
	d := newDevice(t, "twin")
	d.Tree, d.log = replay(t, rng, all), slices.Clone(all)
	other := newDevice(t, "other twin")
	other.Tree, other.log = replay(t, rng, all), slices.Clone(all)
	for _, v := range all {
		d.has[v.ID], other.has[v.ID] = true, true
	}
	meet(d, other)
	fresh := d.fromCheckpoint("fresh")
	fresh.ShowOrphans(true)
	if got, want := details(t, fresh.Tree), details(t, d.Tree); !slices.Equal(got, want) {
		t.Fatalf("the heads alone give\n%q, want\n%q", got, want)
	}
	got := summary(walk(t, d.Tree, ""), func(e *Entry) string { return cmp.Or(e.ConflictOf, e.Path) })
	if want := naiveFiles(naiveHeads(d.log)); !slices.Equal(got, want) {
		t.Fatalf("the view is\n%q, want\n%q", got, want)
	}
}

// wildVersions decodes versions that no honest device would write: any role and
// counts, ids of mixed kinds, cycles of directories, and parents that do not exist.
func wildVersions(data []byte) (all []Version) {
	const size = 10
	for b := range slices.Chunk(data[:min(len(data)/size, 60)*size], size) {
		var v Version
		v.ID, v.Time, v.Author = VersionID{b[0], byte(len(all))}, int64(b[1]%4), newID(string('A'+rune(b[1]/4%2)))
		v.Dot = causal.Dot{Chain: causal.ChainID{b[0] % 4}, Seq: uint32(len(all) + 1)}
		v.Meta = Meta{Kind: []Kind{File, File, Dir, Dir, Deleted, Stub}[b[3]%6], Rank: int16(b[4]%4) - 1, Parent: DirID{15: b[5] % 6}, Name: string('a' + rune(b[6]%2))}
		v.Role, v.Moves, v.Touches, v.Mode = Role(b[2]%5%3), uint32(b[2]/8%3), uint32(b[2]/32%3), uint32(b[4])
		switch v.Kind {
		case Dir:
			v.Dir = DirID{15: b[7]%5 + 1}
		case Stub:
			v.Strike, v.Meta = true, Meta{}
		case File:
			if v.Content = ref(fmt.Sprint(b[7] % 3)); b[6] > 200 {
				v.Extra = &Extra{Old: OldNames{Further: []Link{{DirID{15: b[6] % 6}, "c"}}}}
			}
			fallthrough
		default:
			v.File = FileID{b[7] / 16}
		}
		if (b[8]%4 == 0 || v.Strike) && len(all) > 0 {
			v.Replaces = []causal.Ref{all[int(b[9])%len(all)].Ref()}
		}
		all = append(all, v)
	}
	return all
}

func TestWildVersionsInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range byte(250) {
		source := rand.NewChaCha8([32]byte{seed})
		data := make([]byte, 50+2*int(seed))
		_, _ = source.Read(data)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkOrders(t, rand.New(source), wildVersions(data)) })
	}
}

func FuzzTree(f *testing.F) {
	f.Add(uint64(1), []byte("a handful of bytes makes a handful of versions, in some order"))
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) {
		checkOrders(t, rand.New(rand.NewPCG(seed, 0)), wildVersions(data))
	})
}

// randomStep makes one change, and checks that it did to the device's own view
// what it would do to a disk, and nothing else.
func randomStep(d *device, rng *rand.Rand, text string) {
	before := walk(d, d.Tree, "")
	pick := func() string {
		path := ""
		if len(before) > 0 && rng.IntN(4) > 0 {
			e := before[rng.IntN(len(before))]
			if path = e.Path; !e.IsDir() || rng.IntN(2) == 0 {
				return path
			}
		}
		return joinPath(path, string('a'+rune(rng.IntN(3))))
	}
	want := map[string]string{}
	for _, e := range before {
		want[e.Path] = textOf(&e.Meta)
	}
	carry := func(from, to string) {
		delete(want, to)
		for _, e := range before {
			if rest, ok := strings.CutPrefix(e.Path+"/", from+"/"); ok {
				if delete(want, e.Path); to != "" {
					want[strings.TrimSuffix(to+"/"+rest, "/")] = textOf(&e.Meta)
				}
			}
		}
	}
	from, to, op := pick(), pick(), rng.IntN(11)
	source, _ := d.Lookup(from)
	target, _ := d.Lookup(to)
	merge := func() { // A copy shows as one with a file that takes its bytes to the name.
		for _, e := range before {
			if e.ConflictOf == to && e.Content == source.Content {
				delete(want, e.Path)
			}
		}
	}
	err := d.try(func(p *Plan) error {
		switch {
		case op < 3:
			want[to] = text
			if target.Links = d.LinksOf(&target); target.Links == nil {
				return p.Put(to, Write{Content: ref(text)})
			}
			for _, name := range target.Links.Names {
				want[d.linkPath(name.Link)] = text
			}
			return p.PutThrough(to, Write{Content: ref(text), Base: &target})
		case op < 5:
			want[to] = ""
			return p.Mkdir(to, Attrs{}, false)
		case op < 7 && from != to:
			carry(from, to)
			merge()
			return p.Rename(from, to, RenameOptions{})
		case op == 8:
			want[to] = want[from]
			merge()
			return p.Link(from, to, nil)
		case op > 8:
			return p.SetAttrsThrough(to, Attrs{Mode: new(rng.Uint32N(8))})
		}
		carry(from, "")
		return p.Remove(from, true)
	})
	got := map[string]string{}
	for _, e := range walk(d, d.Tree, "") {
		got[e.Path] = textOf(&e.Meta)
	}
	if err == nil && !maps.Equal(got, want) {
		d.Fatalf("operation %d from %q to %q left\n%q, want\n%q, after\n%s", op, from, to, got, want, d.story())
	}
}

func TestUndoOfRandomChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			a, thief := pair(t)
			state := func() []string {
				return summary(walk(t, a.Tree, ""), func(e *Entry) string { return fmt.Sprintf("%s %o", e.Path, e.Mode) })
			}
			for step := range 25 {
				if randomStep([]*device{a, thief}[rng.IntN(2)], rng, fmt.Sprint(step)); seed%2 == 0 || rng.IntN(4) == 0 {
					meet(a, thief)
				}
			}
			meet(a, thief)
			thief.wait(time.Hour)
			before, since := state(), thief.clock
			var times []int64
			for step := range 1 + rng.IntN(12) {
				times = append(times, thief.clock+1)
				randomStep(thief, rng, fmt.Sprint("junk", step))
			}
			if meet(a, thief); seed%4 < 2 { // The owner's first guess at the time may be too late.
				a.undo(thief, times[rng.IntN(len(times))])
			}
			for range 2 {
				a.undo(thief, since)
				if meet(a, thief); !slices.Equal(state(), before) {
					t.Fatalf("undo left\n%q, want\n%q, after\n%s", state(), before, a.story())
				}
			}
		})
	}
}

func TestHonestDevicesInAnyOrder(t *testing.T) {
	t.Parallel()
	all := []uint64{5842} // An edit replaces the move that keeps another side a copy.
	for seed := range uint64(*seeds) {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 1))
			devices := []*device{newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")}
			devices[2].skew = -int64(time.Hour)
			for step := range 100 {
				switch d, op := devices[rng.IntN(3)], rng.IntN(40); {
				case op < 8:
					d.pull(devices[rng.IntN(3)])
					d.wait(2 * vacancyTime) // Sooner, a write to a name just left takes others' edits back there.
				case op < 11:
					d.tidy()
				case op == 11:
					d.Tree = reloaded(d.Tree)
				case op == 12:
					d.undo(devices[rng.IntN(3)], d.clock-rng.Int64N(20))
				case op < 16:
					path := []string{"a", "b", "c", "a/a", "a/b", "b/c"}[rng.IntN(6)]
					_ = d.try(func(p *Plan) error { return p.Restore(path, "") }) // it may have no history
				default:
					randomStep(d, rng, fmt.Sprint(step))
				}
				devices[step%3].check()
			}
			meet(devices...)
			checkOrders(t, rng, devices[0].log)
		})
	}
}
