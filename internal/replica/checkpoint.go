package replica

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/checkpoint"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
)

// checkpoints makes checkpoints with peers, and takes on theirs, as package checkpoint decides.
type checkpoints struct {
	r   *Replica
	ids []causal.ID // of the log's checkpoints; never changed in place
	// stubs counts the headers that have become needless since the last count.
	stubs int
	checkpoint.Schedule
	// forgetDue is set when some stubs may be covered.
	forgetDue bool
	sidecar.Exceptions
	// unsteady is set while their file may lack some that have taken effect.
	unsteady bool
	// taken is set once inventories have brought all that they have, until their checkpoints are installed.
	taken bool
	// going has the doomed versions while the checkpoints are being installed.
	going causal.Set

	// writing is held from choosing what the file will hold until the log has it. It
	// comes before the replica's lock.
	writing sync.Mutex
}

func (c *checkpoints) local() checkpoint.Local {
	r, a := c.r, &c.r.archive
	return checkpoint.Local{
		Circle: r.cfg.Circle, Self: r.self, Members: r.log, Log: &a.log, Firm: &a.firm, Tree: a.tree, Copies: &r.book,
		Kept: a.kept(), Missing: a.missing, Stranded: a.stranded, Forked: a.forked(), Taking: r.inventories.taking,
	}
}

// forks returns the chains on which k contradicts what this device has.
func (c *checkpoints) forks(k *causal.Checkpoint) (chains []causal.ChainID) {
	for _, t := range k.Frontier {
		if c.r.archive.forks(causal.Tip{Dot: t.Dot, Tag: t.Tag}) {
			chains = append(chains, t.Chain)
		}
	}
	return chains
}

func (c *checkpoints) noteStub() {
	if c.stubs++; c.stubs%256 == 0 || c.r.cfg.CheckpointAfter > 0 {
		c.r.alarms[Reconcile].Later()
	}
}

// propose makes a checkpoint if one is due, and returns when to try again. It lets
// go of the lock if the device is alone, and so signs by itself.
func (c *checkpoints) propose() time.Time {
	r, tree, now := c.r, c.r.archive.tree, c.r.cfg.Now()
	threshold := cmp.Or(r.cfg.CheckpointAfter, checkpoint.Threshold(tree.Shown.Len()+tree.Past.Len()))
	if !c.Due(c.needless(), threshold, len(c.ids)) {
		return time.Time{}
	} else if now.Before(c.Next()) {
		return c.Next()
	}
	cosigner, byDepot := r.cosigner()
	if len(r.book.Peers) > 0 && !r.peers.anyFlow() && !byDepot || len(r.unsendable()) > 0 {
		return time.Time{}
	}
	c.Tried(now)
	k := c.compute()
	if k == nil {
		return c.Next()
	}
	if k.Sign(r.cfg.Sign); len(r.book.Peers) == 0 {
		lock.Without(&r.mu, func() bool { return c.keep(k, func() bool { return true }) })
	} else if !r.peers.anyFlow() {
		r.depot.session.propose(k, cosigner)
	}
	for f := range r.peers.flows() {
		if f.reported() && slices.Equal(f.report.Headers, k.Frontier.Dots()) {
			f.feed.QueueCheckpoint(k, true)
			r.sender.review()
		}
	}
	return c.Next()
}

// receive takes a peer's checkpoint, or its proposal of one. It is called without
// the lock.
func (c *checkpoints) receive(f *flow, k *causal.Checkpoint, proposal bool) {
	r := c.r
	kept := c.keep(k, func() bool {
		if !proposal || !f.live() {
			// One that an honest member has taken on is never refused, or devices would differ.
			return f.live() && !r.archive.log.Overloads(k, f.session.peer)
		}
		if len(k.Signers) > 1 || !k.SignedBy(f.session.peer) || !checkpoint.Agrees(&r.archive.log, c.compute(), k) {
			return false
		}
		k.Sign(r.cfg.Sign)
		return true
	})
	if kept && !proposal {
		r.mu.Do(func() { f.pulling.Seen = append(f.pulling.Seen, k.ID) })
	}
}

// keep makes k durable and then takes it on, unless agree, which runs under the lock,
// is false. It reports whether the log now says all that k does.
func (c *checkpoints) keep(k *causal.Checkpoint, agree func() bool) bool {
	r := c.r
	c.writing.Lock()
	defer c.writing.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !agree() {
		return false
	}
	list := r.archive.log.With(k)
	if list == nil {
		return true
	}
	if !r.archive.log.Frontier.Dots().Includes(k.Frontier.Dots()) {
		r.author.endChains() // now, or a save made during the write could be one that k denies
	}
	// What takes effect during the write is not in the file, and a replay might stage it. So it
	// is no copy until a second write.
	first := c.exceptionsTo(k)
	c.unsteady = len(first.Doomed) > 0
	defer func() {
		c.unsteady = false
		r.committer.unblockSoon()
	}()
	var err error
	if r.inventories.taking || c.unsteady {
		err = r.doubtVouched(k)
	}
	if err == nil {
		err = c.write(list, first)
	}
	if r.health.diskError(err); err != nil || r.health.err != nil {
		return false
	}
	c.Exceptions = c.exceptionsTo(k)
	if c.adopt(k); !slices.Equal(first.Doomed, c.Doomed) || !slices.Equal(first.Unstaged, c.Unstaged) {
		r.health.diskError(c.write(list, c.Exceptions))
	}
	return true
}

// exceptionsTo returns what a replay would have to know, were k taken on now.
func (c *checkpoints) exceptionsTo(k *causal.Checkpoint) sidecar.Exceptions {
	a, local := &c.r.archive, c.local()
	local.Doubting = !local.Taking && len(c.r.vouchedBy(k).Intersect(a.firm.Waiting())) > 0
	verdict := local.Judge(k, c.forks(k))
	e := sidecar.Exceptions{Disputed: c.Disputed.Union(verdict.Disputed), Doomed: a.doomed().Union(verdict.Doomed)}
	if len(e.Doomed) > 0 {
		e.Unstaged = a.log.Frontier.Dots().Minus(a.log.Covered()).Minus(a.firm.Waiting())
	}
	return e
}

// adopt lets go of the lock once k has taken effect.
func (c *checkpoints) adopt(k *causal.Checkpoint) {
	r, a, tree := c.r, &c.r.archive, c.r.archive.tree
	for _, chain := range c.forks(k) {
		a.close(chain)
	}
	had, covered := a.log.Frontier.Dots(), k.Frontier.Dots()
	verdict := c.local().Judge(k, nil)
	a.stranded.RemoveAll(verdict.Excused)
	c.load(k)
	r.health.tap(Event{Kind: CheckpointAdopted, ID: k.ID, Dots: k.Frontier.Dots()})

	tree.SetNow(r.cfg.Now().UnixNano())
	a.stranded.AddAll(verdict.Restated)
	if !verdict.Checkable {
		r.author.endChains()
		r.catchUp.Adopted()
	}
	// Peers' copies on a closed chain were distrusted, and k now says which branch is meant.
	settled := slices.ContainsFunc(a.closed, func(s causal.Part) bool { return covered.Tip(s.Chain) > had.Tip(s.Chain) })
	for f := range r.peers.flows() {
		if settled && f.reported() {
			f.askDue = &copies.Ask{Content: math.MaxUint32, Firm: math.MaxUint32}
		}
		f.wake(lane.Urgent)
	}
	c.Adopted()
	tree.NoteOvertaken()
	r.depot.stir()
	r.index.soon()
	if r.alarms[Reconcile].Soon(); !a.staging() {
		c.obey()
	}
	for v := range r.each(tree.Past.Union(tree.Stubs).Minus(covered)) {
		a.strandIfUnexplained(v)
	}
}

// load gives k to the log, and notes what it lists that is not here.
func (c *checkpoints) load(k *causal.Checkpoint) {
	r, a := c.r, &c.r.archive
	forked := a.forked()
	// What was withdrawn with its chain is asked for again, like any that is listed and not here.
	for v := range a.tree.Each(k.Live.Minus(a.log.Frontier.Dots()).Intersect(a.tree.Past.Union(a.tree.Stubs)).Minus(forked)) {
		if a.tree.Withdrawn(v) {
			a.tree.Drop(v)
		}
	}
	a.skipped.AddAll(a.skippedBy(k))
	r.committer.advance(lane.Urgent, a.log.Adopt(k)...)
	c.ids = nil
	for _, k := range a.log.Checkpoints() {
		c.ids = append(c.ids, k.ID)
	}
	kept, dead := a.kept(), a.log.Dead()
	a.missing = a.missing.Minus(dead.Minus(a.bodies())).Union(k.Live.Minus(dead).Minus(kept.Minus(forked)))
	a.lost.RemoveAll(k.Frontier.Dots())
	a.firm.Expect(a.log.Pending().Minus(kept).Minus(dead))
	if len(c.Doomed.Minus(c.Disputed)) > 0 {
		a.firm.Expect(causal.SetOf(gate))
	}
	// What was stranded by a gap may be held again.
	r.wants.requeue(k.Live.Intersect(kept).Minus(r.book.Content).Minus(forked).Minus(r.cache.parked))
	c.forgetDue = true
}

// strandIfUnexplained has a version struck again if checkpoints have forgotten what
// replaced it, and do not cover it themselves. Their signers had only the later header.
func (a *archive) strandIfUnexplained(v *folder.Version) {
	if by := v.ReplacedBy(); by != (causal.Dot{}) && a.log.Dead().Has(by) && !a.log.Covered().Has(v.Dot) && a.log.Frontier.Has(v.Dot) {
		a.stranded.Add(v.Dot)
		a.r.alarms[Reconcile].Soon()
	}
}

// forked returns the dots of closed chains that no checkpoint covers.
func (a *archive) forked() causal.Set { return a.forkedOf(a.closed) }

// forkedOf is forked for the chains that among has.
func (a *archive) forkedOf(among causal.Set) (dots causal.Set) {
	for _, s := range among {
		if a.closed.Has(causal.Dot{Chain: s.Chain, Seq: 1}) {
			dots.AddSpan(causal.Span{Chain: s.Chain, From: a.log.Frontier.Tip(s.Chain).Seq + 1, To: causal.MaxSeq})
		}
	}
	return dots
}

// resume is called after a replay, which may have ended half-way through taking on a
// checkpoint.
func (c *checkpoints) resume() {
	c.endRelived()
	if c.local().LacksListed() {
		c.r.catchUp.Partial = true
	}
	if c.due() {
		c.removeDoomed()
	}
	c.r.earlier.Replayed()
}

// spareDoomed is called when peers have sent what they can of all that the checkpoints
// list. If some of it is lost, any doomed version may be the last one left of its file.
// So they are said again, at the risk of a needless conflict copy or an undone deletion.
func (c *checkpoints) spareDoomed() {
	a := &c.r.archive
	if !c.local().LacksListed() {
		return
	}
	for v := range a.tree.Each(a.doomed()) {
		if !v.Superseded {
			a.stranded.Add(v.Dot)
		}
	}
}

// removeDoomed puts in history what checkpoints have replaced. Undoing the changes
// of any of their signers finds it there. It lets go of the lock meanwhile.
func (c *checkpoints) removeDoomed() {
	r, a := c.r, &c.r.archive
	due := a.doomed() // Another may be taken on meanwhile, and what that dooms has to wait.
	c.going = due
	defer a.tree.Leap()()
	c.install()
	c.going = nil
	for v := range r.each(due.Intersect(a.doomed())) {
		c.remove(v)
	}
}

// forget drops the stubs that checkpoints cover. It lets go of the lock meanwhile.
func (c *checkpoints) forget() {
	r, a := c.r, &c.r.archive
	c.forgetDue = false
	for v := range r.each(a.tree.Stubs.Intersect(a.log.Dead()).Minus(a.stranded)) {
		if a.tree.Forget(v) {
			a.shelf.Discard(v.Segment)
			a.missing.Remove(v.Dot)
			r.committer.disown(causal.SetOf(v.Dot))
			r.index.touch()
			r.cfg.Wake(Rewrap)
		}
	}
}
