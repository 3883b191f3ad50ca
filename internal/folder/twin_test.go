package folder

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	"unique"
)

var seeds = flag.Int("seeds", 150, "random histories of honest devices to try")

// naiveHeads applies the definition of a head until nothing changes.
func naiveHeads(all []Version, shown map[VersionID]bool) (heads []*Version) {
	replaced := map[VersionID]bool{}
	occupied := map[Place]bool{}
	for _, v := range all {
		occupied[v.Place] = occupied[v.Place] || shown[v.ID]
	}
	for again := true; again; {
		again = false
		for i := range all {
			by := &all[i]
			for j := 0; j < len(all) && (occupied[by.Place] || replaced[by.ID]); j++ {
				v := &all[j]
				names := func(p Place) bool { return p.Line == v.Place.Line && p.N >= v.Place.N }
				if !replaced[v.ID] && (names(Place{by.Place.Line, by.Place.N - 1}) || slices.ContainsFunc(by.Replaces, names)) {
					replaced[v.ID], again = true, true
				}
			}
		}
	}
	for i, v := range all {
		if shown[v.ID] && !replaced[v.ID] {
			heads = append(heads, &all[i])
		}
	}
	return heads
}

// naiveView works out the view from nothing, by paths, with orphans shown.
func naiveView(heads []*Version) (view []string) {
	best := map[DirID]*Version{}
	for _, v := range heads {
		if old := best[v.Dir]; v.Kind.ofDir() && (old == nil || dirOrder(v, old) < 0) {
			best[v.Dir] = v
		}
	}
	breaks := func(id DirID) bool {
		for at, steps := best[id].Parent, 0; best[at] != nil && steps <= len(best); at, steps = best[at].Parent, steps+1 {
			if c := slices.Compare(at[:], id[:]); c <= 0 {
				return c == 0
			}
		}
		return false
	}
	dirs := map[string]bool{}
	var prefix func(id DirID, live bool) string
	prefix = func(id DirID, live bool) (path string) {
		switch v := best[id]; {
		case id == DirID{}:
			return ""
		case v == nil:
			path = fmt.Sprintf("lost-%x/", id[:8])
		case breaks(id):
			path = v.Name + "/"
		default:
			path = prefix(v.Parent, live) + v.Name + "/"
		}
		if live && !dirs[path] {
			dirs[path], view = true, append(view, path)
		}
		return path
	}
	for id, v := range best {
		prefix(id, v.Kind == Dir)
	}
	files, held := map[string][]*Version{}, map[string]int16{}
	for _, v := range heads {
		if v.Kind == File {
			path := prefix(v.Parent, true) + v.Name
			files[path] = append(files[path], v)
		}
	}
	for _, v := range heads {
		// A deletion counts only in a directory that is itself in the view.
		if v.Kind == Deleted && inView(v.Parent, heads, best, breaks) {
			path := prefix(v.Parent, false) + v.Name
			held[path] = max(held[path], v.Rank)
		}
	}
	for path, rivals := range files {
		slices.SortFunc(rivals, nameOrder)
		seen := map[string]bool{}
		for i, v := range rivals {
			switch text := textOf(&v.Meta); {
			case seen[text]:
			case i == 0 && !dirs[path+"/"] && held[path] <= max(v.Rank, 0):
				seen[text], view = true, append(view, path+"="+text)
			default:
				seen[text], view = true, append(view, fmt.Sprintf("%s~%s=%s", path, nameOf(v.Author.Value()), text))
			}
		}
	}
	slices.Sort(view)
	return view
}

func inView(id DirID, heads []*Version, best map[DirID]*Version, breaks func(DirID) bool) bool {
	return id == DirID{} || slices.ContainsFunc(heads, func(v *Version) bool {
		at := v.Parent
		if v.Kind == Dir {
			at = v.Dir
		} else if v.Kind != File {
			return false
		}
		for at != id && best[at] != nil && !breaks(at) {
			at = best[at].Parent
		}
		return at == id
	})
}

// checkAgainstTwin feeds versions to a Tree in a random order, withholding some
// content, and asking for counts and forgetting history along the way.
func checkAgainstTwin(t *testing.T, rng *rand.Rand, all []Version) []string {
	tree := NewTree(nameOf)
	shown := map[VersionID]bool{}
	versions := slices.Clone(all)
	added := make([]bool, len(all))
	for _, step := range rng.Perm(2 * len(all)) {
		i := step / 2
		if v := &versions[i]; !added[i] {
			added[i] = true
			tree.Add(v)
		} else if v.ID[31]%8 != 0 {
			shown[v.ID] = true
			tree.Show(v)
		}
		switch rng.IntN(24) {
		case 0:
			tree.ShowOrphans(rng.IntN(2) == 0)
		case 1:
			for _, v := range tree.Expired(1, Retention{Bytes: 1}, newID("twin")) {
				tree.Forget(v)
			}
		case 2, 3, 4, 5, 6, 7:
			tree.Files()
		}
	}
	tree.ShowOrphans(true)
	entries := walk(t, tree, "")
	heads := naiveHeads(all, shown)
	if got, want := describe(entries, shortPath), naiveView(heads); !slices.Equal(got, want) {
		t.Fatalf("the view is\n%q, want\n%q", got, want)
	}
	if got := len(slices.Collect(tree.Heads())); got != len(heads) {
		t.Fatalf("%d heads, want %d", got, len(heads))
	}
	files := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.IsDir() })
	copies := slices.DeleteFunc(slices.Clone(files), func(e Entry) bool { return e.ConflictOf == "" })
	if tree.Files() != len(files) || tree.Conflicts() != len(copies) || len(tree.ConflictCopies()) != len(copies) {
		t.Fatalf("counted %d files and %d copies, want %d and %d", tree.Files(), tree.Conflicts(), len(files), len(copies))
	}
	return describe(entries, func(e *Entry) string { return e.Path })
}

func checkOrders(t *testing.T, rng *rand.Rand, all []Version) {
	first := checkAgainstTwin(t, rng, all)
	if second := checkAgainstTwin(t, rng, all); !slices.Equal(first, second) {
		t.Fatalf("two orders give\n%q and\n%q", first, second)
	}
}

// wildVersions decodes versions that no honest device would write: shared
// places, cycles of replacement, and parents that do not exist.
func wildVersions(data []byte) (all []Version) {
	const size = 10
	for b := range slices.Chunk(data[:min(len(data)/size, 60)*size], size) {
		place := func(x byte) Place { return Place{LineID{x % 32}, uint32(x/32%3) + 1} }
		v := Version{
			Header: Header{ID: VersionID{0: b[0], 1: byte(len(all)), 31: b[0]}, Time: int64(b[1] % 4), Place: place(b[2])},
			Meta:   Meta{Kind: []Kind{File, File, Dir, Dir, Deleted, DeletedDir}[b[3]%6], Rank: int16(b[4]%4) - 1, Parent: DirID{b[5] % 6}, Name: string('a' + rune(b[6]%2))},
		}
		v.Author = unique.Make(newID(string('A' + rune(b[1]/4%2))))
		if v.Kind.ofDir() {
			v.Dir = DirID{b[7]%5 + 1}
		} else if v.Kind == File {
			v.Content = ref(fmt.Sprint(b[7] % 3))
		}
		if b[8]%4 == 0 {
			v.Replaces = []Place{place(b[9])}
		}
		all = append(all, v)
	}
	return all
}

func TestWildVersionsInAnyOrder(t *testing.T) {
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
	from, to, op := pick(), pick(), rng.IntN(8)
	err := d.try(func(p *Plan) error {
		switch {
		case op < 3:
			want[to] = text
			return p.Put(to, Write{Content: ref(text)})
		case op < 5:
			want[to] = ""
			return p.Mkdir(to, Attrs{}, false)
		case op < 7 && from != to:
			carry(from, to)
			return p.Rename(from, to, RenameOptions{})
		}
		carry(from, "")
		return p.Remove(from, true)
	})
	got := map[string]string{}
	for _, e := range walk(d, d.Tree, "") {
		got[e.Path] = textOf(&e.Meta)
	}
	// Files with the same bytes rightly become one when they meet under a name.
	if twin := got[to]; op >= 5 && op < 7 && twin != "" && len(got) == len(want)-1 {
		maps.DeleteFunc(want, func(path, text string) bool {
			_, shown := got[path]
			return !shown && text == twin && strings.HasPrefix(path, to+" (conflict ")
		})
	}
	if err == nil && !maps.Equal(got, want) {
		d.Fatalf("operation %d from %q to %q left\n%q, want\n%q", op, from, to, got, want)
	}
}

func TestHonestDevicesInAnyOrder(t *testing.T) {
	all := []uint64{1143, 2390, 13004, 16244} // these once found a bug
	for seed := range uint64(*seeds) {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 1))
			devices := []*device{newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")}
			devices[2].skew = -int64(time.Hour)
			for step := range 100 {
				if d := devices[rng.IntN(3)]; rng.IntN(5) == 0 {
					d.pull(devices[rng.IntN(3)])
				} else {
					randomStep(d, rng, fmt.Sprint(step))
				}
			}
			meet(devices...)
			// The rule for shared places must never decide an honest history.
			taken := map[Place]bool{}
			for _, v := range devices[0].log {
				if taken[v.Place] {
					t.Fatalf("two versions stand at %v", v.Place)
				}
				taken[v.Place] = true
			}
			checkOrders(t, rng, devices[0].log)
		})
	}
}
