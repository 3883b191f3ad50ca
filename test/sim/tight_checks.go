package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

// This file has the checks of a depot that is short of room. A failure starts with its check's number.
//
//  1. The depot drops nothing that only one device has had, unless it yields.
//  2. A small save is deposited, unless its author's own room is full, or it follows an edit whose rest waits for a command.
//  3. The devices reach one folder by turns.
//  4. No sitting lacks a file that it has when the schedule is played again without the spare.
//  5. After three months with no save, only notes and checkpoints are deposited.
//  6. A file that a device says it has reads whole.
//  7. No deletion shows while an earlier save of its program waits.
//  8. A small save shows at every member's next sitting, unless it follows an edit whose base is elsewhere.
//  9. A new file of up to a sixteenth of the quota is kept out only by files with one copy.
//
// The scene tight-rough has only 6, and 8 before its first fault. The scene tight-late lacks 4.

// roomChecks is what they remember.
type roomChecks struct {
	// held has the parcels that the nearest keeper had at the last look.
	held []*parcel.Sealed
	// crowded is set once a member's own room has been full.
	crowded bool
	// had has, for each sitting, the files that were whole as it began.
	had [][]string
}

// checkStep leaves out check 9 while the chunks of a refused parcel may still keep their room.
func (r *rota) checkStep(refused bool) {
	if r.failure != nil || !r.on.honest() {
		return
	}
	r.checkDropped()
	r.checkWhole()
	r.checkDeletions()
	if !r.rough {
		r.checkTaken(refused)
	}
}

func (r *rota) checkSitting() {
	if r.checkStep(false); r.failure != nil || !r.on.honest() {
		return
	}
	var whole []string
	for _, e := range r.on.proc.files() {
		if r.on.proc.replica.Has(e.Version) {
			whole = append(whole, fmt.Sprintf("%.3x/%d", e.Content.Sum[:], e.Content.Size)) // Names are drawn in a conflict.
		}
	}
	slices.Sort(whole)
	r.had = append(r.had, whole)
	if !r.disturbed && !r.crowded {
		r.checkSmallSaves()
	}
}

// holders counts the members that have had a version's header, and its bytes too if whole is set.
func (r *rota) holders(dot causal.Dot, whole bool) (n int) {
	h := r.watch.twin[dot]
	for _, d := range r.devices {
		if t := r.ledger.texts[h.content.Sum]; h.firstOn[d] > 0 && (!whole || t == nil || t.beenOn[d].at > 0) {
			n++
		}
	}
	return n
}

// alone reports whether a parcel has something that only one device has had.
func (r *rota) alone(s *parcel.Sealed) bool {
	sealed, _ := r.unseal(s)
	label, err := deposit.ParseLabel(sealed)
	return err == nil && !isNote(s) &&
		(slices.ContainsFunc(slices.Collect(label.Dots.All()), func(d causal.Dot) bool { return r.holders(d, false) < 2 }) ||
			slices.ContainsFunc(slices.Collect(label.Whole.All()), func(d causal.Dot) bool { return r.holders(d, true) < 2 }))
}

// checkDropped (1) requires that a keeper lets go of no such parcel, unless it yields.
func (r *rota) checkDropped() {
	if r.rough {
		return
	}
	now := r.depots.nearest.Parcels()
	for _, s := range r.held {
		if !slices.ContainsFunc(now, func(other *parcel.Sealed) bool { return other.ID == s.ID }) && !r.depots.hoard.marksOf(s).Yields && r.alone(s) {
			r.fail(Durable, "1: the depot has dropped parcel #%d, which only one device has had", r.depots.hoard.find(s.ID))
		}
	}
	r.held = now
}

// checkPromised (1) rehearses again the saves that were called deposited, and that no other device has had.
func (r *rota) checkPromised() {
	d := r.any(func(d *device) bool { return slices.Contains(r.users, d) })
	saves := slices.DeleteFunc(slices.Clone(r.ledger.saves), func(s *save) bool {
		return s.by != d || s.deposit == nil || s.text == nil || s.text.maySeemSynced()
	})
	if len(saves) > 0 && !r.rough && !r.disturbed {
		r.counts["check of an old deposit"]++
		saves[0].proc.checkDeposited(saves)
	}
}

// checkWhole (6) reads each file that the device says it has.
func (r *rota) checkWhole() {
	p := r.on.proc
	lease := p.replica.Lease(lane.Urgent)
	defer lease.Release()
	for _, e := range p.files() {
		if t := r.ledger.textOf(e); p.replica.Has(e.Version) && !p.readWhole[t] && e.Version.Role == folder.Edit && p.damagedAt+p.lostAt == 0 {
			if err := r.checkContent(lease.Local(), e.Content); err != nil {
				r.fail(Honest, "6: %v takes a part of %s for the whole: %v", p.device, e.Path, err)
			}
			p.readWhole[t] = true
		}
	}
}

// checkDeletions (7) requires that none takes effect while an earlier save of its program waits.
func (r *rota) checkDeletions() {
	p := r.on.proc
	frontier := replica.Frontier(p.replica)
	must.Get(0, p.replica.View(func(t *folder.Tree) {
		for _, s := range r.ledger.saves {
			if s.what != "remove" || s.by == p.device || s.receipt == nil || r.rough || !frontier.Has(s.last.Dot) || t.Waiting.Has(s.last.Dot) {
				continue
			}
			for before := s.follows; before != nil; before = before.follows {
				if r.counts["check of a deletion's order"]++; len(r.stillWaiting(t, frontier, before.versions)) > 0 {
					r.fail(Honest, "7: %v shows %v ahead of %v, which the same program made first", p.device, s, before)
				}
			}
		}
	}))
}

// checkTaken requires that the device's new files are deposited: a small one unless its own room is full (2), and
// one of up to a part's size unless files with one copy fill the depot (9).
func (r *rota) checkTaken(refused bool) {
	own, shared := 0, 0
	for _, s := range r.held {
		switch marks := r.depots.hoard.marksOf(s); {
		case marks.Own && must.Get(parcel.Parse(s.Data)).Depositor == r.on.id():
			own += r.sizeOf(s)
		case !marks.Own && !marks.Yields && len(marks.Has) == 0 && !r.depots.hoard.copied[s.ID]:
			shared += r.sizeOf(s)
		}
	}
	r.crowded = r.crowded || own > r.quota/32-8<<10
	for _, s := range r.on.proc.waiting {
		if s.deposit != nil || s.text == nil || len(s.text.removals) > 0 || !strings.HasPrefix(s.path, hidden("new")) || s.followsADifference(r.quota) {
			continue
		}
		if size := len(s.text.data); size <= tiny && !r.crowded {
			r.fail(Durable, "2: %v is small and is not deposited, though its author has room", s)
		} else if !refused && size <= r.quota/16 && shared+size <= r.quota*13/16 {
			r.fail(Durable, "9: %v is kept out of the depot by what is worth less", s)
		}
	}
}

// followsADifference reports whether s's program has earlier changed a part of a file that is too large to go
// whole unasked, and that change is neither deposited nor synced. Check 8 still requires that s arrives.
func (s *save) followsADifference(quota int) bool {
	for before := s.follows; before != nil; before = before.follows {
		if t := before.text; t != nil && t.from != nil && len(t.data) > quota/16 && before.deposit == nil && before.holders == nil {
			return true
		}
	}
	return false
}

func (r *rota) sizeOf(s *parcel.Sealed) int {
	size := len(s.Data)
	for _, id := range s.Chunks {
		size += len(r.depots.hoard.chunks[id])
	}
	return size
}

// checkSmallSaves (8) requires that a sitting begins with every small file of the others.
func (r *rota) checkSmallSaves() {
	p := r.on.proc
	shown := p.files()
	for _, s := range r.ledger.saves {
		if s.text == nil || len(s.text.data) > tiny || len(s.text.removals) > 0 || !strings.HasPrefix(s.path, hidden("new")) {
			continue
		}
		r.counts["check of a small save"]++
		if slices.ContainsFunc(shown, func(e folder.Entry) bool { return r.ledger.textOf(e) == s.text && p.replica.Has(e.Version) }) {
			continue
		} else if !s.followsAnEditWithoutItsBase(p.device) {
			r.fail(Same, "8: %v begins a sitting without %v, which is small", p.device, s)
		}
		r.excuse(followsABaselessEdit)
	}
}

// followsAnEditWithoutItsBase reports whether s's program has earlier changed a part of a file, and d has never had what it changed.
func (s *save) followsAnEditWithoutItsBase(d *device) bool {
	for before := s.follows; before != nil; before = before.follows {
		if t := before.text; t != nil && t.from != nil && t.beenOn[d].at == 0 && t.from.beenOn[d].at == 0 {
			return true
		}
	}
	return false
}

// checkSpare (4) plays the same sittings in a circle without the spare. None may begin with a file more, unless that has
// only just fitted, since each parcel has a few bytes for the spare, or depends on which of two lanes was the quicker.
// Once they differ, so does what their users do.
func (r *rota) checkSpare() {
	if !r.spare || r.disturbed || r.crowded || r.failure != nil || !r.oneIn(2) {
		return
	}
	without := r.playAgain(false, 0)
	for i := range without {
		r.counts["check without the spare"]++
		if slices.Equal(without[i], r.had[i]) {
			continue
		}
		lacked := besides(without[i], r.had[i])
		for try := 0; try < 4 && len(lacked) > 0; try++ {
			with, tighter := r.playAgain(true, 0), r.playAgain(false, content.MaxChunk)
			if i >= min(len(with), len(tighter)) {
				return
			}
			lacked = besides(besides(lacked, with[i]), besides(lacked, tighter[i]))
		}
		if len(lacked) > 0 {
			r.fail(Same, "4: because of the spare, sitting %d begins without %v", i, lacked)
		}
		r.counts["sitting that differs by chance"]++
		return
	}
}

// playAgain has other delays, and a quota that is so much smaller. It returns what each sitting began with, or nothing if an own room was full.
func (r *rota) playAgain(spare bool, less int) [][]string {
	h := r.household
	h.spare = spare
	w := newWorld(r.Schedule, nil)
	w.CrashAt, w.rng = 0, rand.New(rand.NewPCG(r.Seed, r.rng.Uint64()))
	w.setStage(h.scene(0))
	w.climate = r.climate
	other := h.begin(w)
	w.limitDepots(int64(other.quota - less))
	other.work()
	other.rise()
	if w.failure != nil && less == 0 {
		r.fail(w.failure.Check, "played again, with the spare %t: %s", spare, w.failure.Detail)
	}
	if w.failure != nil || other.crowded {
		return nil
	}
	return other.had
}

func besides(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}

// left returns the devices in use that have not been removed.
func (r *rota) left() []*device {
	return slices.DeleteFunc(slices.Clone(r.users), func(d *device) bool { return !r.hub.log.Live(d.id()) })
}

// level (3) has the devices in use take turns until they have one folder. The quota stays as it is.
func (r *rota) level() {
	round, gap := r.left(), choose(r, time.Hour, time.Hour, time.Hour, 7*day+time.Hour)
	if len(round) == 3 && choose(r, true, false) {
		round = []*device{round[0], round[1], round[0], round[2]}
	}
	most := 12 + 6*r.written/r.quota
	if r.rough { // A fault can take a file's only copy.
		most = 3
	}
	var last *problem
	for rounds := 0; rounds < most && r.failure == nil; rounds++ {
		var first []folder.Entry
		last = nil
		for i, d := range round {
			if r.sit(d, gap); !d.honest() {
				continue
			} else if i == 0 {
				first = d.listing()
			}
			if last == nil {
				last = r.behindAlone(d, first)
			}
		}
		if last == nil {
			r.counts["level by turns"]++
			return
		}
	}
	if last != nil && !r.rough {
		r.fail(last.check, "3: after %d rounds, %s", most, last.detail)
	}
}

// checkQuiet (5) requires that no version or content is deposited, three months after the last save.
func (r *rota) checkQuiet() {
	for month := 0; !r.rough && month < 4 && r.failure == nil; month++ {
		before := len(r.depots.hoard.parcels)
		r.rise()
		r.skip(25 * day)
		for _, d := range r.left() {
			r.sit(d, time.Hour)
		}
		if month == 3 && slices.ContainsFunc(r.depots.hoard.parcels[before:], r.bringsWork) {
			r.fail(Running, "5: parcels are still deposited, long after the last save")
		}
	}
	r.rise()
}

// bringsWork is false for a note, and for a checkpoint, which is due whenever history has expired.
func (r *rota) bringsWork(s *parcel.Sealed) bool {
	label, err := deposit.ParseLabel(r.anyLabel(s))
	return !isNote(s) && (err != nil || label.Checkpoint == causal.ID{})
}
