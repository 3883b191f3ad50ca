package replica

import (
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// lossDelay is the least time between asking the members for something and doing without it.
const lossDelay = 3 * time.Second

// losses stops waiting for what the members have said that they lack. It retires nothing,
// so a wrong guess costs no file: what turns up later takes effect as usual.
type losses struct {
	r *Replica
	// suspects had no copy anywhere when ping was sent, at askedAt.
	suspects causal.Set
	ping     uint64
	askedAt  time.Time
	// untold has this device's saves that were durable, and were lost before they were
	// synced. Status counts them until a sync or Verify has told the user.
	untold causal.Set
}

// unheld returns the versions that may be lost. Of this device's own pending saves, one
// that borrowed its content may be whole on any member, and so waits until all are in reach.
// A move or touch whose file has been given up goes the way of that file.
func (l *losses) unheld(everyone bool) causal.Set {
	r, a := l.r, &l.r.archive
	own, _ := r.book.Count(a.firm.Pending().Minus(a.firm.Waived()).Minus(a.tree.Past).Minus(a.tree.Stubs).Minus(r.committer.undurable()))
	own = a.own(own.Minus(a.firm.Empty()).Minus(a.stranded))
	own = own.Minus(r.wants.fetcher.Dots()).Minus(r.fence.Leaving()).Minus(r.erasure.awaited())
	_, undecided, orphaned := l.tweaks(own)
	if len(undecided) > 0 {
		own, r.alarms[Reconcile].Hopeful = own.Minus(undecided), true
	}
	if !everyone {
		return own.Minus(r.author.written.Minus(r.wants.damaged).Minus(orphaned))
	}
	none, _ := r.book.Count(a.missing.Minus(a.kept()).Union(a.lost).Union(l.damagedHistory()).Union(l.nameless()))
	obstacles, others := l.abandoned()
	return own.Union(none.Union(obstacles).Union(others).Minus(r.committer.undurable()))
}

// nameless returns the firm versions of which only the header is left, and that only pending ones replace.
// What they replaced is gone for good, so their files are in no listing.
func (l *losses) nameless() causal.Set {
	a := &l.r.archive
	return a.firm.Spared().Intersect(a.missing).Intersect(a.tree.Waiting).Minus(a.firm.Pending())
}

// heirs returns the lost saves that replace some versions, directly or by way of bare headers, and
// that would hide nothing.
func (l *losses) heirs(of causal.Set) (found causal.Set) {
	if len(of) == 0 {
		return nil
	}
	state := &l.r.archive.firm
	replacers := state.Replacers()
	for work := slices.Collect(of.All()); len(work) > 0; work = work[1:] {
		for v := range l.r.archive.tree.Each(replacers[work[0]].Minus(found)) {
			if slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return l.r.archive.tree.Shown.Has(ref.Dot) }) {
				continue
			} else if found.Add(v.Dot); v.Kind == folder.Stub {
				work = append(work, v.Dot)
			}
		}
	}
	none, _ := l.r.book.Count(found.Intersect(state.Waiting()))
	return none
}

// tweaks returns the provisional moves and touches among some versions that can do without
// their bytes, since their file has a firm edit, those that wait to share the fate of a pending one,
// and those whose file has left the folder. An edit that itself waits for one decides nothing.
func (l *losses) tweaks(among causal.Set) (founded, undecided, orphaned causal.Set) {
	a := &l.r.archive
	for v := range a.tree.Each(among) {
		if !v.Provisional || v.Kind == folder.Stub {
			continue
		}
		behind := sync.OnceValue(func() causal.Set { return a.firm.Behind(causal.SetOf(v.Dot)) })
		if l.firmEdit(v) != nil {
			founded.Add(v.Dot)
		} else if slices.ContainsFunc(a.editsUnder(&v.Meta), func(edit *folder.Version) bool { return !behind().Has(edit.Dot) }) {
			undecided.Add(v.Dot)
		} else if !v.Incidental() {
			orphaned.Add(v.Dot)
		}
	}
	return founded, undecided, orphaned
}

// firmEdit returns a shown edit of v's file that is firm, or nil.
func (l *losses) firmEdit(v *folder.Version) *folder.Version {
	a := &l.r.archive
	for _, edit := range a.editsUnder(&v.Meta) {
		if !a.firm.Pending().Has(edit.Dot) {
			return edit
		}
	}
	return nil
}

// abandoned returns saves of former members that nobody holds, and that no author will waive.
// The obstacles are those that a change in effect here follows, or one of this device's own,
// and it must waive them itself. The others were durable here, and need only be told of.
func (l *losses) abandoned() (obstacles, others causal.Set) {
	r, a := l.r, &l.r.archive
	if a.staging() {
		return nil, nil
	}
	orphans := folder.WrittenBy(a.tree, a.firm.Waiting().Minus(a.stranded), func(id circle.DeviceID) bool { return !r.log.Live(id) })
	none, _ := r.book.Count(orphans.Minus(r.wants.fetcher.Dots()))
	obstacles = a.firm.Obstacles(none, a.own(a.firm.Waiting()))
	return obstacles, none.Intersect(r.wants.damaged).Minus(obstacles)
}

// review asks the members in reach about what may be lost, and acts on their answers. It
// may let go of the lock.
func (l *losses) review() error {
	r := l.r
	flows := slices.Collect(r.peers.flows())
	none := l.unheld(l.everyone())
	if r.alarms[Reconcile].Hopeful = r.alarms[Reconcile].Hopeful || len(r.archive.firm.Waiting()) > 0; len(none) == 0 {
		l.suspects = nil
		return nil
	} else if r.alarms[Reconcile].Hopeful = true; r.wants.checking() {
		r.alarms[Reconcile].Later()
		return nil
	} else if slices.ContainsFunc(flows, func(f *flow) bool { return !f.reported() || f.pong < l.ping || !f.whole }) {
		return nil
	} else if next := l.askedAt.Add(lossDelay); r.cfg.Now().Before(next) && len(flows) > 0 {
		r.alarms[Reconcile].By(next)
		return nil
	}
	lost := l.suspects.Intersect(none)
	l.suspects, l.ping, l.askedAt = none.Minus(lost), r.peers.ping(), r.cfg.Now()
	r.wants.requeue(l.suspects.Intersect(r.archive.firm.Waiting())) // They may have come with other versions.
	r.alarms[Reconcile].Later()
	return l.doWithout(lost)
}

// doWithout may let go of the lock.
func (l *losses) doWithout(lost causal.Set) error {
	r, a, tree := l.r, &l.r.archive, l.r.archive.tree
	// A firm version is let go only under a firm successor, whose mark has then been lost too. With
	// the mark made again the file is listed, and is told of as any other that has no copy.
	nameless := lost.Intersect(l.nameless())
	a.hearFirm(l.heirs(nameless))
	if lost = lost.Minus(nameless); len(r.book.Peers) > 0 {
		a.missing.RemoveAll(lost.Minus(a.kept()))
		a.lost.RemoveAll(lost)
	}
	_, others := l.abandoned()
	if len(r.wants.watching) == 0 { // Verify would call them repaired.
		l.giveUp(lost.Intersect(others))
		for _, v := range slices.Collect(tree.Each(lost.Intersect(l.damagedHistory()))) {
			r.historian.expire(v)
		}
	}
	own := lost.Minus(others).Intersect(a.firm.Pending()).Intersect(tree.Shown.Union(tree.Waiting))
	founded, _, _ := l.tweaks(own)
	var again []folder.Draft
	for v := range tree.Each(founded) {
		d := v.Echo()
		d.Firm = true // So it is not provisional.
		if edit := l.firmEdit(v); edit.Kind == d.Kind {
			d.Content, d.MTime = edit.Content, edit.MTime // It gives the file its bytes if the edits go.
		}
		again = append(again, d)
	}
	own = own.Minus(founded)
	a.loseContent(own)
	l.untold.AddAll(own.Intersect(r.author.written).Minus(r.wants.damaged)) // Their content was never here.
	var refs []causal.Ref
	for v := range tree.Each(own) {
		refs = append(refs, v.Ref())
	}
	return r.reconciler.write(slices.Concat(folder.Waivers(refs), again))
}

// damagedHistory returns the past versions whose content has been lost here, and
// that are let go if no peer has it either.
func (l *losses) damagedHistory() causal.Set {
	r := l.r
	if len(r.book.Peers) == 0 {
		return nil
	}
	return r.wants.damaged.Intersect(r.archive.history()).Minus(r.archive.missing)
}

// harmless returns the damaged moves and touches that give no file its bytes. Those that they
// were made on may since have been replaced, and if not are damaged themselves.
func (l *losses) harmless() causal.Set {
	a := &l.r.archive
	return l.r.wants.damaged.Intersect(a.tree.Shown).Minus(a.tree.Files).Minus(a.missing).Minus(a.stranded)
}

// note gives up the waived saves that were durable here, unless Verify is about to tell of them.
// It takes out of the folder those that a start has put back, since the index was older than the waiver.
func (l *losses) note() {
	r, a := l.r, &l.r.archive
	if back := a.firm.Waived().Intersect(a.tree.Shown).Minus(a.firm.Waiting()); len(back) > 0 {
		a.loseContent(back.Minus(r.book.Content).Minus(r.committer.undurable()))
	}
	if len(r.wants.watching) == 0 {
		l.giveUp(r.wants.damaged.Intersect(a.firm.Waived()))
	}
}

// giveUp moves some versions from the damaged to the untold.
func (l *losses) giveUp(lost causal.Set) {
	if r := l.r; len(lost) > 0 {
		l.untold.AddAll(lost)
		r.wants.damaged.RemoveAll(lost)
		r.index.touch()
		r.clock.Signal(Membership)
	}
}

// undecided reports whether a save is about to be waived: one of this device's, or one among the
// forsaken whose author is in reach. A placeholder takes its renames along as it leaves the folder.
func (l *losses) undecided(forsaken causal.Set) bool {
	r, a, everyone := l.r, &l.r.archive, l.everyone()
	waiting := a.firm.Waiting()
	return len(a.own(l.unheld(everyone).Intersect(waiting))) > 0 ||
		everyone && len(folder.WrittenBy(a.tree, forsaken.Intersect(waiting), r.log.Live)) > 0 ||
		len(a.tree.Shown.Intersect(waiting).Minus(folder.WrittenBy(a.tree, a.firm.Placeholders(), r.log.Live))) > 0
}

// everyone reports whether all members are in reach.
func (l *losses) everyone() bool {
	return len(slices.Collect(l.r.peers.flows())) == len(l.r.book.Peers)
}

// left returns the untold that are still lost.
func (l *losses) left() causal.Set { return l.untold.Intersect(l.r.archive.firm.Waiting()) }

// tell returns them, and forgets them.
func (l *losses) tell() (dots causal.Set) {
	if dots, l.untold = l.left(), nil; len(dots) > 0 {
		l.r.index.soon()
	}
	return dots
}

// isLost reports whether a version has been waived, and has not turned up since.
func (l *losses) isLost(d causal.Dot) bool {
	return l.r.archive.firm.Waived().Has(d) && l.r.archive.firm.Waiting().Has(d) && len(l.r.book.Holders(d)) == 0
}

// forsaken returns the files whose content no member has, once all are in reach to say so.
// They stay until a user replaces them. While a member is away it looks only among known.
func (l *losses) forsaken(known causal.Set) causal.Set {
	r, everyone := l.r, l.everyone()
	if !everyone && len(known) == 0 || r.space.Full() {
		return nil
	}
	state := &r.archive.firm // A synced file stays in effect though an old disk of its author's has waived it.
	none, _ := r.book.Count(r.archive.tree.Files.Union(r.wants.damaged.Intersect(state.Waiting())).Minus(state.Waived().Intersect(state.Waiting())))
	if !everyone {
		return none.Intersect(known)
	}
	return none
}
