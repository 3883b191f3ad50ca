package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/storage/fetch"
)

// exchange is a flow's part in keeping each end's report at the other.
type exchange struct {
	digestsDue bool
	askDue     *copies.Ask
	untold     copies.Untold
	// answering is set from the peer's Ask until all of the answer has left.
	answering       bool
	toldClaim       catchup.Claim
	toldCheckpoints []causal.ID

	// remembered is the peer's frontier from before the flow, until it has reported.
	remembered causal.Set
	compared   bool
	// reportedAt is when the peer's report became complete, or zero.
	reportedAt time.Time
	// claim says what the peer knows itself to lack.
	claim catchup.Claim
	// carried has the questions that it carries, until they are taken. toldRevision is that of this device's.
	carried      []catchup.Question
	toldRevision int

	pingDue bool
	pong    uint64 // the last that the peer has answered
	// pinged is the peer's ping, to be answered after the bulk commit pingedAfter.
	pinged, pingedAfter, pongDue uint64
	checked                      bool
}

func (f *flow) reported() bool { return !f.reportedAt.IsZero() }

// appendReport appends what the peer has yet to hear of this device.
func (f *flow) appendReport(frame []byte) []byte {
	r := f.r
	if f.digestsDue {
		frame, f.digestsDue = protocol.AppendDigests(r.appendFormer(frame), r.told().Digests()), false
	}
	frame = f.appendGreeting(frame)
	if f.askDue != nil {
		frame, f.askDue = protocol.AppendAsk(frame, *f.askDue), nil
	}
	ids, claim := r.checkpoints.ids, r.catchUp.Claim
	if !f.untold.Empty() || f.answering || f.meeting.more != f.meeting.toldMore || !slices.Equal(ids, f.toldCheckpoints) {
		n := protocol.News{News: r.told().Tell(&f.untold)}
		if !slices.Equal(ids, f.toldCheckpoints) {
			n.Checkpoints, f.toldCheckpoints = ids, ids
		}
		if f.untold.Empty() {
			n.Complete, f.answering = f.answering, false
		} else {
			f.wake(lane.Urgent)
		}
		n.More = f.meeting.more || f.meeting.toldMore && !f.untold.Empty()
		f.meeting.toldMore = n.More
		frame = protocol.AppendNews(frame, &n)
	}
	if !f.untold.Empty() && !claim.Equal(f.toldClaim) {
		claim = catchup.Claim{} // A new one is true only of the whole report.
	}
	if !claim.Equal(f.toldClaim) {
		frame, f.toldClaim = protocol.AppendClaim(frame, claim), claim
	}
	if c := &r.catchUp; f.toldRevision != c.Revision && f.untold.Empty() && c.MayTellQuestions() {
		frame, f.toldRevision = protocol.AppendCarried(frame, c.Carried.Questions), c.Revision
	}
	frame = f.lookups.Append(frame)
	if f.pongDue > 0 && f.untold.Empty() {
		frame, f.pongDue = protocol.AppendPong(frame, f.pongDue), 0
	}
	if f.pingDue {
		frame, f.pingDue = protocol.AppendPing(frame, r.peers.pings), false
	}
	return frame
}

// takeReport takes the peer's part in the exchange.
func (f *flow) takeReport(d *protocol.Data) error {
	r := f.r
	r.forgetCopiesOf(d.Former)
	if d.Digests != nil {
		if f.compared {
			return errors.New("the peer has summed up its report twice")
		}
		f.remembered, f.compared = slices.Clone(f.report.Headers), true
		held := slices.Clone(f.report.Content)
		ask := r.openBook().Compare(f.report, d.Digests)
		r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), held.Minus(f.report.Content)))
		if f.askDue = &ask; ask == (copies.Ask{}) {
			f.completeReport()
		} else if ask.Tips != 0 {
			r.catchUp.noteNews()
		}
		f.wake(lane.Urgent)
	}
	if d.Ask != nil && *d.Ask != (copies.Ask{}) {
		r.openBook().Answer(&f.untold, *d.Ask)
		f.answering = true
		f.wake(lane.Urgent)
	}
	if n := d.News; n != nil {
		if err := f.takeNews(n); err != nil {
			return err
		}
	}
	f.takeGreeting(d.Greeting)
	if r.depot.peersAsleep() || r.depot.hurrying > 0 {
		r.depot.stir()
	}
	if d.Carried != nil {
		f.carried = d.Carried
	}
	if d.Claim != nil {
		f.takeClaim(*d.Claim)
	}
	if err := f.lookups.Take(d, r.archive.tree, r.catchUp.Filled, r.withheld.Dots()); err != nil {
		return err
	} else if len(d.Lookups) > 0 {
		f.wake(lane.Urgent)
	}
	if f.vouching.Take(d) {
		r.alarms[Cache].Soon()
	}
	if d.Ping > 0 {
		f.pinged, f.pingedAfter = d.Ping, r.committer.started+1
		f.meeting.pingedAt = r.cfg.Now()
		r.cfg.Wake(CommitBulk)
	}
	if d.Pong > f.pong {
		f.pong = d.Pong
		r.alarms[Reconcile].Nudge()
	}
	news, err := f.comparing.Take(d)
	if news {
		r.alarms[Reconcile].Soon()
	}
	return err
}

func (f *flow) takeNews(n *protocol.News) error {
	r, a := f.r, &f.r.archive
	for _, t := range n.Tips {
		if a.forks(t) {
			a.close(t.Chain)
		}
	}
	var held causal.Set
	if n.Cleared.Content != 0 { // An answer replaces what it had said, without naming what is gone.
		held = slices.Clone(f.report.Content)
	}
	if !f.report.Apply(&n.News) {
		return errors.New("the peer claims to hold too much")
	} else if gone := held.Minus(f.report.Content).Union(n.Lost); len(gone) > 0 {
		r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), gone))
		r.depot.reconsider() // What was deposited as a copy may have no other now.
	}
	r.letOut(f.report.Headers) // A home that is put back from a backup does not know what has left since.
	a.distrust(f.report, n.Gained.Union(n.Firm))
	if n.Checkpoints != nil {
		f.pulling.Checkpoints = n.Checkpoints
		if m := r.depot.members[f.session.peer]; m != nil { // One that is full or silent is deposited for too.
			m.Checkpoints = n.Checkpoints
		}
	}
	if n.Complete && !f.reported() {
		f.completeReport()
	} else if f.reported() {
		f.pulling.NoteTips(n.Tips, a.log.Frontier)
		f.noteGain(n.Gained)
		a.hearFirm(MembersWord, n.Firm.Intersect(f.report.Firm))
		a.releaseMarks(n.Firm)
	} else { // A save that left as the flow began need not wait for the rest of the report.
		a.noteCopies(n.Gained.Intersect(r.author.written))
	}
	f.takeMore(n.More)
	if len(n.Lost) > 0 && len(a.firm.Pending()) > 0 {
		r.alarms[Reconcile].Later()
	}
	if len(n.Lost) > 0 {
		r.wants.recount()
	}
	f.outbox.acknowledge()
	r.gauges.note(n.Gained)
	r.gauges.note(n.Firm)
	r.gauges.noteTips(n.Tips)
	r.index.touch()
	r.alarms[Reconcile].Nudge()
	return nil
}

func (f *flow) takeClaim(claim catchup.Claim) {
	if claim.Sound && (!f.claim.Sound || !claim.Awaits.Includes(f.claim.Awaits) || f.claim.Doubts && !claim.Doubts) {
		// What it could not supply before, it may have now.
		f.pulling.Goal, f.pulling.Asked = slices.Clone(f.pulling.Lead), nil
	}
	f.claim = claim
	f.r.alarms[Reconcile].Nudge()
}

// completeReport is called once the peer has told or confirmed all of its report in
// this flow.
func (f *flow) completeReport() {
	r := f.r
	r.archive.distrust(f.report, r.archive.closed)
	if !f.report.Headers.Includes(f.remembered) {
		f.outbox.forgetSent()
		r.index.soon()
	}
	f.reportedAt, f.remembered = r.cfg.Now(), nil
	if m := r.depot.members[f.session.peer]; m != nil {
		m.Reported()
	}
	f.pulling.Lead = f.report.Headers.Minus(r.archive.log.Frontier.Dots())
	f.pulling.Goal = slices.Clone(f.pulling.Lead)
	f.noteGain(f.report.Content)
	r.archive.hearFirm(MembersWord, f.report.Firm)
	r.archive.releaseMarks(f.report.Firm)
	f.outbox.acknowledge()
	r.sender.resume(f)
	r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), nil))
	r.wants.recount()
	r.index.touch()
	r.alarms[Reconcile].Later()
}

// noteGain is called with versions whose content the peer has.
func (f *flow) noteGain(dots causal.Set) {
	r, a := f.r, &f.r.archive
	f.pulling.Asked.RemoveAll(dots.Intersect(f.pulling.Asked))
	a.noteCopies(dots)
	if all, _ := r.wants.fetcher.Active(fetch.Spare); len(dots) > 0 && all > 0 {
		f.wake(lane.Urgent)
	}
	r.wants.poke()
	r.cache.soon()
}

// answerPing is called whenever this device's report may have become complete.
func (f *flow) answerPing() {
	r := f.r
	if f.pinged == 0 || r.committer.finished < f.pingedAfter || f.putsOffPong() {
		return
	} else if r.wants.checking() {
		f.checked = false
		return
	} else if !f.checked && len(r.committer.undurable().Minus(r.book.Content)) > 0 {
		// What the checks have found needs a commit too. What is reported has had one.
		f.checked, f.pingedAfter = true, r.committer.started+1
		r.cfg.Wake(CommitBulk)
		return
	}
	f.pongDue, f.pinged, f.checked = f.pinged, 0, false
	f.wake(lane.Urgent)
}

// forks reports whether a peer's tip shows that its chain has forked.
func (a *archive) forks(t causal.Tip) bool {
	ours := a.log.Frontier.Tip(t.Chain)
	switch {
	case t.Closed:
		return true
	case t.Seq > ours.Seq:
		return a.r.author.outrun(t)
	case t.Seq == 0 || a.log.Covered().Has(t.Dot):
		return false
	case t.Seq == ours.Seq:
		return t.Tag != ours.Tag
	}
	v := a.tree.Get(t.Dot)
	return v != nil && v.ID.Tag() != t.Tag
}
