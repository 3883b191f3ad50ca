package sim

import (
	"slices"
	"time"

	"lockbox/internal/rules/folder"
)

// A climate is what stays the same through one schedule. Drawing it afresh
// gives some schedules slow disks and others slow links, where one blend of
// everything would give all of them the same near misses.
type climate struct {
	latency, fsync        time.Duration
	jobDelay, rewrapDelay time.Duration
	gap, downtime         time.Duration
	stall, garble         int // one frame in this many; zero for none
	retention             folder.Retention
	checkpointAfter       int
	audit                 int  // the invariants are checked after one step in this many
	large                 bool // whether files of several chunks are written
	huge                  bool // whether every file is too large to travel with its header
}

func (w *world) drawClimate() climate {
	ms := func(choices ...time.Duration) time.Duration { return pick(w, choices) * time.Millisecond }
	return climate{
		latency: ms(1, 10, 60), fsync: ms(1, 20, 200),
		jobDelay: ms(1, 1, 50), rewrapDelay: ms(1, 50, 2000),
		gap: ms(30, 300, 1000, 6000), downtime: ms(20, 1000, 8000),
		stall: pick(w, []int{0, 0, 100, 20}), garble: pick(w, []int{0, 0, 200, 30}),
		retention:       pick(w, []folder.Retention{{}, {Age: time.Minute}, {Age: time.Hour, Bytes: 1}}),
		checkpointAfter: pick(w, []int{0, 1, 1, 4}), audit: pick(w, []int{1, 10, 10, 10}),
		large: w.oneIn(3),
	}
}

// An action is a step of a script. Each schedule leaves a random half of the
// optional ones out, so that the rest meet each other more often.
type action struct {
	weight   int
	optional bool
	do       func(*world)
}

var actions = []action{
	{24, false, (*world).put},
	{5, true, (*world).putStale},
	{5, true, (*world).putTwice},
	{3, true, (*world).putMany},
	{6, true, (*world).remove},
	{6, true, (*world).rename},
	{5, true, (*world).autosave},
	{6, true, (*world).edit},
	{4, true, (*world).link},
	{2, true, (*world).touch},
	{8, true, (*world).clash},
	{3, true, (*world).resolve},
	{4, true, (*world).restore},
	{2, true, (*world).undo},
	{3, false, (*world).read},
	{3, true, (*world).sync},

	{3, true, (*world).join},
	{8, false, (*world).rejoin},
	{3, true, (*world).evict},
	{2, true, (*world).adminEvict},
	{1, true, (*world).leave},
	{1, true, (*world).replacePhrase},
	{3, true, (*world).thiefSigns},

	{3, true, (*world).crashNow},
	{6, true, (*world).crashAtWrite},
	{2, true, (*world).blackout},
	{3, true, (*world).failSync},
	{2, true, (*world).restart},
	{2, true, (*world).fillDisk},
	{2, false, (*world).backUp},
	{5, true, (*world).loseDisks},
	{2, true, (*world).stall},
	{2, true, (*world).freeze},
	{2, true, (*world).pause},
	{3, true, (*world).meter},
	{4, true, (*world).partition},
	{3, false, (*world).heal},
	{3, true, (*world).cutLink},
	{3, true, (*world).sleep},
}

// play runs a random script. Its steps are events, so they also fall in the
// middle of a device's fsync.
func (w *world) play(more []action) {
	var deck []func(*world)
	all := slices.Concat(actions, more)
	if w.depots != nil {
		all = append(all, depotActions...)
	}
	for _, a := range all {
		if !a.optional || w.oneIn(2) {
			for range a.weight {
				deck = append(deck, a.do)
			}
		}
	}
	left := 10 + w.rng.IntN(50)
	var step func()
	step = func() {
		if left--; left > 0 {
			w.after(w.upTo(w.climate.gap), step)
		}
		pick(w, deck)(w)
	}
	w.after(w.upTo(2*time.Second), step)
	for left > 0 && w.failure == nil {
		w.run(time.Second)
	}
	if w.oneIn(2) {
		w.lull()
	}
}

// playApart is a random script for a few files, which devices change in every way while
// they part and meet. No device fails, so nothing but the changes explains the outcome.
func playApart(s stage) {
	w := s.w
	w.climate.gap, w.climate.large = 100*time.Millisecond, false
	w.climate.retention = pick(w, []folder.Retention{{}, w.climate.retention})
	deck := []func(*world){(*world).clash, (*world).clash, (*world).clash}
	for _, do := range []func(*world){
		(*world).putTwice, (*world).putStale, (*world).edit, (*world).rename, (*world).remove, (*world).autosave,
		(*world).link, (*world).touch, (*world).resolve, (*world).restore, (*world).undo, (*world).sleep, (*world).meter,
	} {
		if w.oneIn(2) {
			deck = append(deck, do)
		}
	}
	s.save(0, "0", "-a/1")
	for range 2 + w.rng.IntN(4) {
		w.run(w.upTo(time.Minute))
		w.partition()
		for range 1 + w.rng.IntN(3) {
			pick(w, deck)(w)
			w.run(w.upTo(w.climate.gap))
		}
		w.heal()
	}
}
