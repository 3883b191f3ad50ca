package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
)

// maxEvents is far more than any schedule needs, unless devices never go quiet.
const maxEvents = 300_000

var genesis = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A world is the state of one schedule.
type world struct {
	Schedule
	rng   *rand.Rand
	bytes *rand.ChaCha8 // the devices' randomness
	codec *content.Codec

	now    time.Duration
	queue  []event // latest first
	events int
	depth  int // fsyncs under way

	climate  climate
	settling bool
	// rehearsal is set in a world that only tries what would become of another: see rehearse.
	rehearsal bool
	// stocked is set if there are depots, and they take inventories.
	stocked bool
	// apart keeps the devices from reaching each other.
	apart bool
	// stirred is when the sides, the clock, an epoch or a free disk last changed, or a pause ended.
	stirred time.Duration
	members
	devices []*device
	writers []*device // unless nil, the only ones that users work on
	conns   []*conn
	hub     *hub    // nil in a circle with no organisation
	depots  *depots // nil if its hub has none
	ledger  ledger
	watch   watch

	trace       io.Writer
	failure     *Failure
	digest      uint64
	diskChanges int
	counts      map[string]int
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(s Schedule, trace io.Writer) *world {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.Seed)
	w := &world{Schedule: s, trace: trace, rng: rand.New(rand.NewPCG(s.Seed, 1)), bytes: rand.NewChaCha8(seed), counts: map[string]int{}}
	w.codec = content.NewCodec([32]byte{}, w.bytes)
	w.ledger, w.watch = newLedger(), newWatch()
	w.climate = w.drawClimate()
	return w
}

// after schedules do. Events due at one instant run in the order scheduled.
func (w *world) after(delay time.Duration, do func()) {
	at := w.now + max(0, delay)
	i, _ := slices.BinarySearchFunc(w.queue, at, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.queue = slices.Insert(w.queue, i, event{at, do})
}

// run lets time pass. An event may call it too, which is how the rest of the
// world goes on while one device waits for its disk.
func (w *world) run(span time.Duration) {
	end := w.now + span
	for w.failure == nil && len(w.queue) > 0 && w.queue[len(w.queue)-1].at <= end {
		next := w.queue[len(w.queue)-1]
		w.queue = w.queue[:len(w.queue)-1]
		w.now = max(w.now, next.at)
		if w.events++; w.events > maxEvents {
			w.fail(Running, "the devices never go quiet")
		}
		next.do()
	}
	w.now = max(w.now, end)
}

func (w *world) oneIn(n int) bool { return n > 0 && w.rng.IntN(n) == 0 }

// upTo draws a delay. Short ones are likelier, and some are a hundredth of the limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(limit)>>w.rng.IntN(7) + 1))
}

// pick returns a random item, or the zero value if there is none.
func pick[T any](w *world, items []T) (item T) {
	if len(items) > 0 {
		item = items[w.rng.IntN(len(items))]
	}
	return item
}

// any returns a random device that passes a test, or nil.
func (w *world) any(test func(*device) bool) *device {
	return pick(w, slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !test(d) }))
}

func (w *world) fail(check Check, format string, args ...any) {
	if w.failure == nil {
		w.failure = &Failure{w.Schedule, check, fmt.Sprintf(format, args...)}
		for _, d := range w.devices {
			if w.trace != nil && d.proc != nil && d.proc.replica != nil {
				w.tracef("%v is %s", d, replica.Describe(d.proc.replica))
			}
		}
		w.tracef("FAILED %s: %s", check, w.failure.Detail)
		w.trace = nil
	}
}

// note counts and traces something that happened to a device.
func (w *world) note(d *device, what string, details ...any) {
	if w.counts[what]++; w.trace != nil {
		w.tracef("%v %s: %v", d, what, details)
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%12.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// mix adds an observation to the digest, as FNV-1a would a byte.
func (w *world) mix(d *device, n int) {
	for _, word := range [...]uint64{uint64(w.now), uint64(d.index), uint64(n)} {
		w.digest = (w.digest ^ word) * 1099511628211
	}
}
