//go:build !race

package room

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// A figure is one measure of the rules. It returns what it found, and whether that meets the goal.
type figure func(mutant) (found string, met bool)

var figures = map[string]figure{
	"light days by two":   func(m mutant) (string, bool) { return days(m, quota/4, 1.2, laptop, desktop) },
	"light days by three": func(m mutant) (string, bool) { return days(m, quota/4, 1.2, laptop, desktop, home) },
	"heavy days by two":   func(m mutant) (string, bool) { return days(m, 2*quota, 1.2, laptop, desktop) },
	// Two sittings' saves exceed the quota, so what the next device has had must be sent again for the one after.
	// That misses the goal of 1.2, and the bound only keeps it from growing.
	"heavy days by three": func(m mutant) (string, bool) { return days(m, 2*quota, 2.5, laptop, desktop, home) },

	"three quotas in a file":      func(m mutant) (string, bool) { return threeQuotas(m, 1) },
	"three quotas in six files":   func(m mutant) (string, bool) { return threeQuotas(m, 6) },
	"three quotas in sixty files": func(m mutant) (string, bool) { return threeQuotas(m, 60) },

	"a deck":       deck,
	"an edit":      editBesideSpare,
	"a month away": monthAway,

	"a third device":                  func(m mutant) (string, bool) { return thirdDevice(m, false) },
	"a third device, after the spare": func(m mutant) (string, bool) { return thirdDevice(m, true) },
	"two devices that both ask":       twoAskers,
}

func TestFiguresMeetTheirGoals(t *testing.T) {
	for name, measure := range figures {
		if found, met := measure(""); met {
			t.Logf("%s: %s", name, found)
		} else {
			t.Errorf("%s: %s", name, found)
		}
	}
}

// begin returns a world with a spare, in which the laptop is on.
func begin(m mutant, others ...int) *world {
	members := one(laptop) | one(spare)
	for _, d := range others {
		members |= one(d)
	}
	w := newWorld(m, members)
	w.turns(laptop)
	return w
}

func (w *world) turns(order ...int) {
	for _, d := range order {
		w.do(step{verb: wake, device: d})
	}
}

func (w *world) there(v *version) bool {
	return w.devices[w.on].whole.has(v.header) && w.inEffect(w.on).has(v.header)
}

func (w *world) overhead() float64 { return float64(w.sent) / float64(w.saved) }

// days plays weeks of work. Four saves in five are small, and the sizes of the rest are even on a log scale up to
// the largest. The best possible gives each sitting the whole quota, the smallest file first.
func days(m mutant, largest, mostSent float64, order ...int) (string, bool) {
	var saves, there, best, small, smallThere, sent, saved int
	for seed := range uint64(8) {
		r, w := rand.New(rand.NewPCG(seed, 1)), begin(m, order...)
		for sitting := range 12 {
			first := len(w.versions)
			for range 5 + r.IntN(20) {
				size := 1 + r.IntN(smallSize)
				if r.IntN(5) == 0 {
					size = int(smallSize * math.Pow(largest/smallSize, r.Float64()))
				}
				w.do(step{verb: save, count: 1, size: size})
			}
			made := slices.SortedFunc(slices.Values(w.versions[first:]), func(a, b *version) int { return a.size - b.size })
			w.do(step{verb: pick(r, wake, wakeSoon), device: order[(sitting+1)%len(order)]})
			room := quota
			for _, v := range made {
				room -= v.size
				saves, best, there = saves+1, best+count(room >= 0), there+count(w.there(v))
				small, smallThere = small+count(v.small()), smallThere+count(v.small() && w.there(v))
			}
		}
		w.checkEnd(schedule{})
		if w.failure != "" {
			return w.failure, false
		}
		sent, saved = sent+w.sent, saved+w.saved
	}
	share := func(n int) float64 { return 100 * float64(n) / float64(saves) }
	overhead := float64(sent) / float64(saved)
	found := fmt.Sprintf("%.1f%% of %d saves at the next sitting, of %.1f%% at best; %d of %d small ones; %.2f times the bytes", share(there), saves, share(best), smallThere, small, overhead)
	return found, share(best-there) <= 2 && smallThere == small && overhead <= mostSent
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// rounds returns how often some devices must take their turns until all are level, or 99.
func (w *world) rounds(order ...int) (n int) {
	for ; !w.level(append(order, laptop)) && n < 99; n++ {
		w.turns(order...)
	}
	return n
}

func threeQuotas(m mutant, files int) (string, bool) {
	w := begin(m, desktop)
	w.do(step{verb: save, count: files, size: 3 * quota / files})
	n := w.rounds(desktop, laptop)
	return fmt.Sprintf("%d sittings, %.2f times the bytes", n, w.overhead()), n <= 4 && w.overhead() <= 1.2
}

// deck has it rewritten every five minutes, and then a video saved. The lid is shut with no warning.
func deck(m mutant) (string, bool) {
	w := begin(m, desktop)
	w.do(step{verb: rewrite, count: 80, size: quota * 15 / 1000})
	taken := float64(w.used(w.parcels)) / quota
	w.do(step{verb: save, count: 1, size: quota / 2})
	w.do(step{verb: wakeSoon, device: desktop})
	last := w.versions[len(w.versions)-2:]
	return fmt.Sprintf("80 saves take %.2f quotas", taken), w.there(last[0]) && w.there(last[1])
}

func editBesideSpare(m mutant) (string, bool) {
	w := begin(m, desktop)
	w.do(step{verb: rewrite, count: 1, size: quota / 2})
	w.turns(desktop)
	w.do(step{verb: wait, count: 31})
	w.turns(desktop, laptop)
	before := w.sent
	w.do(step{verb: edit})
	return fmt.Sprintf("%d units for a change of %d", w.sent-before, partSize), w.sent-before <= partSize+1
}

// thirdDevice fills home with three quotas that two others have.
// If the spare has been on and has asked too, half the room stays with that, and three more quotas follow.
func thirdDevice(m mutant, spareAsks bool) (string, bool) {
	w, most := begin(m, desktop, home), 4
	w.do(step{verb: save, count: 60, size: quota / 20})
	w.do(step{verb: meet, device: desktop})
	if spareAsks {
		w.turns(spare, laptop, spare, laptop)
		w.do(step{verb: save, count: 60, size: quota / 20})
		w.do(step{verb: meet, device: desktop})
		most = 10
	}
	n := w.rounds(home, laptop)
	return fmt.Sprintf("%d sittings for %.0f quotas", n, float64(w.saved)/quota), n <= most
}

// twoAskers has the desktop and home each lack three quotas that the other has, with the laptop on between them.
// Each has half of the room, and so takes twice the sittings.
func twoAskers(m mutant) (string, bool) {
	w := begin(m, desktop, home)
	for _, d := range []int{desktop, home} {
		w.do(step{verb: save, count: 60, size: quota / 20})
		for _, v := range w.versions[len(w.versions)-60:] {
			w.store(d, v.items()...)
		}
		w.leaveNote(d)
	}
	w.sent = 0
	n := w.rounds(desktop, laptop, home, laptop)
	return fmt.Sprintf("%d sittings each, %.2f times the bytes", n, w.overhead()), n <= 8
}

// monthAway makes 20,000 small saves of 300 files. The bytes for a parcel and for a chunk are those of the product's book.
func monthAway(m mutant) (string, bool) {
	const parcelBytes, chunkBytes = 1150, 100
	w := begin(m, desktop)
	w.scale, w.mergeAt = 100, 32
	var latest [300]*version
	most := 0
	for sitting := 0; sitting < 60 && most <= 1000*parcelBytes; sitting++ {
		for i := range 334 {
			file := (sitting*334 + i) % len(latest)
			v := &version{header: w.newItem(1), pieces: w.newPieces(1), size: 1, file: file, author: w.on, replaces: latest[file]}
			w.versions, latest[file] = append(w.versions, v), v
			w.store(w.on, v.items()...)
		}
		w.call(w.on)
		w.on, w.now = w.on^1, w.now+12*hour
		w.call(w.on)
		w.call(w.on ^ 1)
		chunks := 0
		for _, p := range w.parcels {
			chunks += len(p.items) - len(p.versions)
		}
		most = max(most, len(w.parcels)*parcelBytes+chunks*chunkBytes)
	}
	parcels := len(w.parcels)
	w.call(spare)
	found := fmt.Sprintf("%d saves leave %d parcels, and a book of at most %d kB", len(w.versions), parcels, most/1000)
	return found, most <= 200_000 && w.level([]int{laptop, spare})
}
