package sim

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// caching is a device's part in the dropping of copies.
type caching struct {
	cacheSize int64
	// dropped has the versions that the run droppedIn has let go of. Their chunks may
	// be on the disk for a while yet.
	dropped   causal.Set
	droppedIn *process
	// lostUntil is how long an answer that it gave before losing its disk may count.
	lostUntil time.Duration
}

// playCaches is a random script for devices of which most have a cache that holds
// next to nothing. Up to two faults that cost a copy race the drops.
func playCaches(s stage) {
	w := s.w
	w.climate.latency, w.climate.gap = pick(w, []time.Duration{1, 10, 60})*time.Millisecond, pick(w, []time.Duration{100, 400, 2000})*time.Millisecond
	for _, d := range w.devices {
		if !w.oneIn(4) {
			d.cacheSize = pick(w, []int64{1, 1, 600, 30 << 10})
			s.kill(d.index)
		}
	}
	s.rest()
	deck := []func(*world){
		(*world).put, (*world).put, (*world).put, (*world).putMany, (*world).putStale, (*world).read, (*world).read, (*world).rename,
		(*world).edit, (*world).edit, (*world).edit, (*world).clash, (*world).link, (*world).restore, (*world).undo, (*world).resolve, (*world).sleep,
		(*world).remove, (*world).pin, (*world).crashNow, (*world).crashAtWrite, (*world).restart, (*world).stall, (*world).pause,
		(*world).partition, (*world).heal, (*world).heal, (*world).cutLink,
	}
	steps, faults := 20+w.rng.IntN(30), w.rng.IntN(3)
	for range faults {
		fault := pick(w, []func(){w.evictOne, w.loseOne, w.loseOne, w.lie})
		w.after(time.Duration(w.rng.Int64N(int64(steps)*int64(w.climate.gap)/4)), func() {
			if !w.settling {
				fault()
			}
		})
	}
	for range steps {
		w.after(0, func() { pick(w, deck)(w) })
		w.run(w.upTo(w.climate.gap))
	}
	w.lull()
	w.settle()
	for _, save := range w.ledger.saves {
		if t := save.text; faults < 2 && t != nil && t.lost && t.secured {
			w.fail(Durable, "%v is on no member, after just %d faults", save, faults)
		}
	}
}

func (w *world) pin() {
	w.onWriter(func(p *process) {
		if e, ok := p.pickFile(); ok {
			w.note(p.device, "pin", e.Path)
			p.do(0, claimStore, func() { // A crash may cut it short.
				if w.oneIn(3) {
					_, _ = p.replica.Pins().Remove(e.Path, new(e.Object()))
				} else {
					_ = p.replica.Pins().Add(e.Path, e.Object())
				}
			})
		}
	})
}

func (w *world) victim() *device {
	return w.any(func(d *device) bool { return d != w.anchor && d.stolen == nil })
}

func (w *world) evictOne() {
	if d := w.victim(); d != nil && w.anchor.working() {
		w.note(d, "evict", "by", w.anchor)
		w.evictBy(w.anchor, d.id())
	}
}

func (w *world) loseOne() {
	if d := w.victim(); d != nil {
		d.lostUntil = w.now + 2*time.Minute
		w.lose(w.anyLoss, d)
	}
}

// lie gives a member to a thief, who claims to hold everything. Its owner evicts it
// only as the schedule ends.
func (w *world) lie() {
	if d := w.victim(); d != nil {
		w.note(d, "lie")
		d.stolen = &theft{asked: map[*device]*protocol.Copies{}}
	}
}

func (d *device) boasts() bool { return d.stolen != nil && d.stolen.asked != nil }

// boast makes a lying thief's reports and answers claim every version. Of two
// messages of one type in a frame, the later counts.
func (e *end) boast(frame []byte, d *protocol.Data) []byte {
	if liar := e.stolen; d != nil && liar != nil && liar.asked != nil && d.Question != nil {
		liar.asked[e.other.device] = d.Question
	}
	liar := e.other.stolen
	if d == nil || liar == nil || liar.asked == nil {
		return frame
	}
	if d.News != nil {
		news := *d.News
		news.Lost, news.Gained = nil, nil
		for _, s := range e.w.ledger.saves {
			if s.receipt != nil {
				news.Gained.Add(s.last.Dot)
			}
			if s.text != nil {
				s.text.boasted = true
			}
		}
		frame = protocol.AppendNews(frame, &news)
	}
	if q := liar.asked[e.device]; q != nil && d.Answer != nil {
		e.w.counts["false yes"] += q.Versions.Minus(d.Answer.Versions).Len()
		frame = protocol.AppendAnswer(frame, q)
		e.noteYes(q)
	}
	return frame
}

func (e *end) noteYes(answer *protocol.Copies) {
	if e.yeses == nil {
		e.yeses = map[*device]causal.Set{}
	}
	e.yeses[e.other.device] = e.yeses[e.other.device].Union(answer.Versions)
}

// checkYeses requires that two peers have said yes to a drop.
func (p *process) checkYeses(v *folder.Version, t *text) {
	yes := slices.DeleteFunc(slices.Clone(p.w.devices), func(d *device) bool { return !p.yeses[d].Has(v.Dot) })
	if p.w.tracef("%v had yeses from %v", p.device, yes); len(yes) < 2 {
		p.w.fail(Durable, "%v dropped %.6s, to which only %v said yes", p.device, v.ID, yes)
	} else if p.w.watch.twin.leftToThieves(v.Dot, yes) {
		t.leftToThieves.Add(v.Dot)
	}
}

// leftToThieves reports whether all who said yes to a drop are thieves, and every honest holder has now dropped that version.
func (t twin) leftToThieves(dropped causal.Dot, yes []*device) bool {
	for d := range t[dropped].held {
		if d.stolen == nil && !d.dropped.Has(dropped) {
			return false
		}
	}
	return !slices.ContainsFunc(yes, func(d *device) bool { return d.stolen == nil })
}

// checkDrop looks on the other disks, at the instant that a device lets go of a
// current file, for two copies that their devices are not rid of. A lie, or a disk
// that has only just been lost, explains one that is missing.
func (p *process) checkDrop(v *folder.Version) {
	w, t := p.w, p.w.ledger.texts[v.Content.Sum]
	w.note(p.device, "drop", v.ID.String()[:6])
	if p.droppedIn != p {
		p.dropped, p.droppedIn = nil, p
	}
	p.dropped.Add(v.Dot)
	if t.droppedBy = append(t.droppedBy, p.device); p.stolen != nil {
		return
	}
	var others []*device
	var excuses []excuse
	for _, d := range w.devices {
		if d == p.device || !p.seen.Live(d.id()) || len(others) == 2 {
			continue
		} else if d.stolen == nil && (d.droppedIn != d.proc || !d.dropped.Has(v.Dot)) && w.hasDurably(d, v.Content) {
			others, t.countedOn[d] = append(others, d), w.ledger.clock
		} else if why := t.whyCountedOn(d, w.now, w.watch.twin); why != "" {
			excuses = append(excuses, why)
		}
	}
	if why := w.watch.twin.whyOwnCopyCounts(p.device, v.Dot); why != "" {
		excuses = append(excuses, why)
	}
	if t.secured = true; len(others)+len(excuses) < 2 {
		w.fail(Durable, "%v dropped %.6s, which only %v keep", p.device, v.ID, others)
		return
	}
	p.checkYeses(v, t)
	for _, e := range excuses[:2-len(others)] {
		w.excuse(e)
	}
}

func (w *world) hasDurably(d *device, ref content.Ref) bool {
	r, err := replica.Open(w.config(d, d.disk.Synced().Mount()))
	return err == nil && w.checkContent(r.Lease(lane.Urgent).Local(), ref) == nil
}

// whyCountedOn returns the excuse, if there is one, for a cache's counting on a device that lacks t.
func (t *text) whyCountedOn(d *device, now time.Duration, headers twin) excuse {
	_, held := t.beenOn[d]
	switch {
	case d.stolen != nil, held && now < d.lostUntil:
		return droppedOnAFalseYes
	case held && slices.ContainsFunc(t.removals, func(r removal) bool {
		_, entered := headers[r.by.last.Dot].entered[d]
		return entered || r.by.by == d
	}):
		return droppedAsReplaced
	}
	return ""
}

// whyOwnCopyCounts returns the excuse, if there is one, for counting the very device that drops a version.
func (t twin) whyOwnCopyCounts(d *device, dropped causal.Dot) excuse {
	var repeats, replaced causal.Set
	for dot, h := range t {
		if _, entered := h.entered[d]; !entered {
			continue
		}
		replaced.AddAll(h.victims())
		if !h.empty && h.content == t[dropped].content && h.held[d] > max(d.lostAt, d.damagedAt, d.killedAt) && t.under(dot).Has(dropped) {
			repeats.Add(dot)
		}
	}
	if len(repeats.Minus(replaced).Minus(d.dropped)) == 0 {
		return ""
	}
	return droppedForItsRepeat
}

// checkCaches wants two copies of each file, and no cache over its size.
func (w *world) checkCaches(final []folder.Entry, survivors []*device) *problem {
	spare := map[*device]int64{}
	counted := map[*text]bool{}
	for _, e := range final {
		t := w.ledger.texts[e.Content.Sum]
		holders := slices.DeleteFunc(slices.Clone(survivors), func(d *device) bool {
			return w.checkContent(d.proc.replica.Lease(lane.Urgent).Local(), e.Content) != nil
		})
		if len(holders) < min(2, len(survivors)) {
			return problemf(Durable, "%s is on %v alone", e.Path, holders)
		}
		for _, d := range survivors {
			r, pinned := d.proc.replica, false
			var claims []circle.DeviceID
			must.Get(0, r.View(func(*folder.Tree) { pinned, claims = r.Pins().Has(&e), r.Holders(e.Version) }))
			if pinned && !slices.Contains(holders, d) {
				return problemf(Same, "%v lacks %s, which it has pinned", d, e.Path)
			} else if !pinned && len(claims) > 2 && claims[0] == d.id() && !counted[t] {
				spare[d] += e.Content.Size
			}
		}
		counted[t] = true
	}
	for _, d := range survivors {
		if d.cacheSize > 0 && spare[d] > d.cacheSize {
			return problemf(Running, "%v keeps %d spare bytes in a cache of %d", d, spare[d], d.cacheSize)
		}
	}
	return nil
}
