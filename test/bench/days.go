package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// This file has people's working days, with devices that are never on together. Large files are
// given as shares of the quota, of which a hundredth stands for 100 MB. Documents keep their real sizes.

// largestSmall is the size up to which a save counts as small.
const largestSmall = 64 << 10

// A person has some devices, and does a sitting's work at each in turn.
type person struct {
	devices int
	work    func(*days)
}

// An officeWorker writes documents, saves a deck again and again, and now and then keeps a recording.
var officeWorker = person{2, func(d *days) {
	d.someOf(1, 3, func() { d.create("meetings", d.share(0.002, 0.25)) })
	deck := d.create("decks", d.share(0.01, 0.02))
	d.someOf(6, 14, func() {
		d.rewrite(deck)
		d.document()
	})
}}

// A photographer imports a card, tags what it has imported before, and keeps a sidecar for the best.
var photographer = person{2, func(d *days) {
	for _, photo := range d.pickOwn("photos", 15) {
		d.tag(photo)
	}
	for range d.scaled([]int{40, 60, 90, 350}[d.random.IntN(4)]) {
		d.create("photos", d.share(0.0025, 0.006))
	}
	d.someOf(5, 15, func() { d.create("sidecars", d.between(2<<10, 12<<10)) })
}}

// A filmEditor copies in clips and exports films of up to two quotas, and saves the project after each.
var filmEditor = person{2, func(d *days) {
	d.someOf(2, 4, func() {
		d.create("films", d.share(0.01, 2))
		d.someOf(2, 5, d.document)
	})
}}

// A researcher moves among three machines. One save in five is a data set of up to a quota.
var researcher = person{3, func(d *days) {
	d.someOf(10, 25, func() {
		if d.random.IntN(5) == 0 {
			d.create("data", d.share(0.001, 1))
		} else {
			d.document()
		}
	})
}}

// days is a person's sittings as they are played.
type days struct {
	*household
	random *rand.Rand
	err    error
	// made has the paths that each device has made, by directory. It edits no others, so that the work does not depend on what arrives.
	made map[*device]map[string][]string
	// fresh has the paths of the last sitting's saves, one for each.
	fresh []string
	// owed has what each device would lack with an ideal depot, in bytes by path.
	owed map[*device]map[string]int64
}

// A score counts the saves of one class of sizes: all, those that were there at the next sitting, and those that could have been.
type score struct{ all, there, best int }

func (s *score) add(there, best bool) {
	s.all++
	if there {
		s.there++
	}
	if best {
		s.best++
	}
}

func (s *session) recordShare(name string, of score) *Figure {
	share := func(n int) float64 { return 100 * float64(n) / float64(max(1, of.all)) }
	return s.record(fmt.Sprintf("%s, of %d", name, of.all), "%", share(of.there)).beside(0, share(of.best))
}

func (p person) play(s *session) error {
	h, err := s.newHousehold(p.devices, 1, s.quota())
	if err != nil {
		return err
	}
	d := &days{household: h, random: rand.New(rand.NewPCG(s.Seed, 62)), made: map[*device]map[string][]string{}, owed: map[*device]map[string]int64{}}
	for _, user := range h.users {
		d.made[user], d.owed[user] = map[string][]string{}, map[string]int64{}
	}
	var all, whole score
	var bySize [3]score
	for i, last := 0, s.scaled(10); i <= last; i++ {
		if err := h.sit(h.users[i%p.devices]); err != nil {
			return err
		}
		missing, err := h.missing()
		if err != nil {
			return err
		}
		owed := d.carryIdeally()
		for _, path := range d.fresh {
			all.add(!missing[path], owed[path] == 0)
			bySize[d.classOf(path)].add(!missing[path], owed[path] == 0)
		}
		if i > 0 {
			whole.add(len(missing) == 0, len(owed) == 0)
		}
		if d.fresh = nil; i < last {
			p.work(d)
		}
		if d.err != nil {
			return d.err
		}
	}
	lacked, err := h.level(6 * p.devices)
	f := s.recordShare("saves there at the next sitting", all)
	f.atLeast(math.Floor(10*f.Floor)/10 - 2)
	s.recordShare("up to 64 KiB", bySize[0]).atLeast(100)
	s.recordShare("up to a 16th of the quota", bySize[1])
	s.recordShare("larger", bySize[2])
	s.recordShare("sittings with nothing missing", whole)
	s.record("files still missing after six more rounds", "files", float64(lacked)).atMost(0)
	s.record("new bytes", "quotas", float64(h.written)/float64(h.quota))
	h.recordOverhead("bytes sent over new bytes")
	return err
}

func (d *days) classOf(path string) int {
	switch size := d.latest(path).size; {
	case size <= largestSmall:
		return 0
	case size <= int64(d.quota/16):
		return 1
	}
	return 2
}

// carryIdeally gives the device that is on a whole quota of what it lacks, and returns the rest. The last
// sitting's saves go first, and then the others, each the smallest first. Nothing is spent on headers or other members.
func (d *days) carryIdeally() map[string]int64 {
	owed, room := d.owed[d.on], int64(d.quota)
	paths := slices.SortedFunc(maps.Keys(owed), func(a, b string) int { return cmp.Or(cmp.Compare(owed[a], owed[b]), cmp.Compare(a, b)) })
	older := func(path string) bool { return !slices.Contains(d.fresh, path) }
	for _, path := range append(slices.DeleteFunc(slices.Clone(paths), older), paths...) {
		carried := min(room, owed[path])
		room, owed[path] = room-carried, owed[path]-carried
	}
	maps.DeleteFunc(owed, func(_ string, bytes int64) bool { return bytes == 0 })
	return owed
}

// saved notes a save, of which a device that had the version before would need so many bytes.
func (d *days) saved(f file, newBytes int64, err error) {
	d.err, d.fresh = cmp.Or(d.err, err), append(d.fresh, f.path)
	for user, owed := range d.owed {
		if user != d.on {
			owed[f.path] = min(f.size, owed[f.path]+newBytes)
		}
	}
}

func (d *days) someOf(least, most int, do func()) {
	for range least + d.random.IntN(most-least+1) {
		do()
	}
}

// between draws a size that is even on a log scale.
func (d *days) between(least, most float64) int {
	return int(least * math.Pow(most/least, d.random.Float64()))
}

func (d *days) share(least, most float64) int {
	return d.between(least*float64(d.quota), most*float64(d.quota))
}

func (d *days) pickOwn(dir string, most int) []string {
	paths := slices.Clone(d.made[d.on][dir])
	d.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	return paths[:min(most, len(paths))]
}

func (d *days) create(dir string, size int) (path string) {
	f := d.newFile(fmt.Sprint(dir, "/f", len(d.versions)), size)
	d.made[d.on][dir] = append(d.made[d.on][dir], f.path)
	d.saved(f, f.size, d.write(f))
	return f.path
}

// rewrite gives a file all new bytes, as a program does that zips it.
func (d *days) rewrite(path string) {
	f := d.newFile(path, int(d.latest(path).size))
	d.saved(f, f.size, d.replace(f, f.size))
}

func (d *days) tag(path string) {
	f := d.tagged(d.latest(path))
	d.saved(f, tagSize, d.replace(f, tagSize))
}

// document writes a new one, or saves an old one again.
func (d *days) document() {
	if old := d.pickOwn("documents", 1); len(old) > 0 && d.random.IntN(2) == 0 {
		d.rewrite(old[0])
	} else {
		d.create("documents", d.between(1<<10, largestSmall))
	}
}
