package replica

import (
	"maps"
	"slices"
	"sync"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/unit"
	"lockbox/internal/rules/withhold"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// This file keeps new files behind the gate out while ignore rules may yet come to cover them. They are
// saved and shown like any others, but are in no report, push or answer. release.go lets them go, and
// meeting.go says whether the device knows its peers' rules.

// A Minder says which new entries wait, and calls Release for them. Its methods are called under the
// replica's lock, so they neither block nor call back.
type Minder interface {
	// Sort returns the batch in which a new entry waits, or zero. kept says that no rule may take it.
	Sort(by order.Program, m *folder.Meta) (batch withhold.Batch, kept bool)
	// Gather returns the batch in which a program's fleeting versions wait.
	Gather(by order.Program) withhold.Batch
	// Brief reports whether a batch is about to be released.
	Brief(withhold.Batch) bool
	// Rules returns a digest of the versions of the ignore rules, or nil if it is not sure of them.
	Rules() []byte
	// Wake says that Due may have something new.
	Wake()
}

// withheld is the state of all that.
type withheld struct {
	withhold.Gate
	minder Minder
	// pens has each batch's chains. The next batch goes on with spare ones, which keeps the frontier small.
	pens  map[withhold.Batch]*[penCount]chain
	spare []*[penCount]chain
	// taken has the versions that this run has retracted.
	taken causal.Set
	// informed says that the device has learnt the rules of the peers in reach, and that there is one.
	informed bool
	// returning is set while the files of an earlier tenure are brought back.
	returning bool

	// saving is held to change file and to write it. It comes before the replica's lock.
	saving sync.Mutex
	file   sidecar.Released
}

// SetMinder is called before the first change or session. A replica that has none withholds nothing.
// What an earlier run was withholding waits until this one has met a peer.
func (r *Replica) SetMinder(m Minder) {
	w, a := &r.withheld, &r.archive
	w.file = sidecar.ReadReleased(r.cfg.Disk, store.IndexDir(r.cfg.Tenure))
	r.mu.Lock()
	defer r.mu.Unlock()
	w.minder = m
	unsent := a.log.Frontier.Dots().Union(a.stranded).Minus(a.log.Covered()).Minus(w.file.Dots).Minus(a.returned)
	for _, p := range r.book.Peers {
		unsent = unsent.Minus(p.Headers)
	}
	for i := range unsent {
		r.mu.Pace()
		part := unsent[i : i+1]
		if v := a.tree.Get(part.First()); v != nil && v.Withheld && v.Author == r.self {
			w.Add(withhold.Apart, 0, part, nil)
		}
	}
	w.file.Recalled = w.file.Recalled.Minus(a.tree.Shown)
	r.erase(w.file.Recalled) // A replay brings their bodies back.
}

// Withholds reports whether a version may not leave yet. Call it inside View.
func (r *Replica) Withholds(d causal.Dot) bool { return r.withheld.Dots().Has(d) }

// markNew finds the drafts of a user's change that make a file, link or directory. A restore makes nothing new.
func markNew(drafts []folder.Draft) {
	for i := range drafts {
		d := &drafts[i]
		isEntry := d.Kind == folder.File || d.Kind == folder.Symlink || d.Kind == folder.Dir
		known := d.Intent.Cause != causal.ByUser || d.Repeats != nil || d.Carries()
		d.New = isEntry && d.Role == folder.Edit && len(d.Replaces) == 0 && !known
	}
}

// overtake takes from the changes that a draft would follow those that wait for another program's copy.
// One that must wait with that copy anyway keeps its place.
func (r *Replica) overtake(by order.Program, d *folder.Draft, at *order.Change, follows causal.Set) causal.Set {
	w := &r.withheld
	if len(w.Dots()) == 0 {
		return follows
	}
	inStore := func(p order.Place) bool { // Several programs keep one state there.
		dir, _, _ := r.archive.tree.DirPath(p.Dir)
		_, inside := unit.Enclosing(dir + "/")
		return inside
	}
	return w.Overtake(by, follows, r.archive.firm.Pending(), func(batch withhold.Batch) bool {
		if batch == withhold.Apart { // The peer's new files wait for these rules.
			return d.Name == ignore.FileName
		}
		waitsAnyway := len(r.basesOf(d).Intersect(w.Of(batch))) > 0
		return !waitsAnyway && !w.minder.Brief(batch) && !slices.ContainsFunc(at.Places, inStore)
	})
}

// basesOf returns the versions that a draft replaces or builds on.
func (r *Replica) basesOf(d *folder.Draft) causal.Set {
	bases := causal.SetOf(slices.Concat(d.Needs, r.archive.tree.Needs(d))...)
	for _, ref := range d.Replaces {
		bases.Add(ref.Dot)
	}
	return bases
}

// A waiting is the part of one change in withholding.
type waiting struct {
	batch withhold.Batch // zero if it need not wait
	past  causal.Set
}

// chooseBatch says where a change waits, and notes in its placings which drafts the rules may take.
func (r *Replica) chooseBatch(by order.Program, drafts []folder.Draft, at []placing, earlier causal.Set) (c waiting) {
	w := &r.withheld
	if w.minder == nil {
		return c
	}
	for i := range drafts {
		if d := &drafts[i]; d.New {
			batch, kept := w.minder.Sort(by, &d.Meta)
			if batch == 0 && !kept && !r.knowsRules() && d.Name != ignore.FileName {
				batch = withhold.Apart
			}
			c.batch, at[i].young = max(c.batch, batch), !kept
		} else if d.Fleeting && r.knowsRules() { // Otherwise it would go on to wait for a peer.
			c.batch = max(c.batch, w.minder.Gather(by))
		}
	}
	if c.batch == 0 && len(w.Dots()) == 0 {
		return c
	}
	c.past = slices.Clone(earlier)
	for i := range drafts {
		c.past.AddAll(at[i].follows)
		c.past.AddAll(r.basesOf(&drafts[i]))
	}
	if c.batch <= withhold.Apart {
		c.batch = max(c.batch, w.BatchFor(c.past))
	}
	for i := 0; i < len(at) && c.batch != 0; i++ {
		at[i].withheld = true
		at[i].young = at[i].young || r.replacesYoung(&drafts[i])
	}
	return c
}

// replacesYoung reports whether a draft is the next version of an entry that the rules may take. With
// history off, nothing else would say so.
func (r *Replica) replacesYoung(d *folder.Draft) (young bool) {
	for _, ref := range d.Replaces {
		if d.IsStrike() || !r.Withholds(ref.Dot) {
			return false
		}
		old := r.archive.tree.Get(ref.Dot)
		if old == nil || !old.Young && old.Role == folder.Edit {
			return false
		}
		young = young || old.Young
	}
	return young
}

// usePens has the author write on a batch's chains, until done is called.
func (a *author) usePens(batch withhold.Batch) (done func()) {
	w := &a.r.withheld
	pens := w.pens[batch]
	if pens == nil {
		if w.pens == nil {
			w.pens = map[withhold.Batch]*[penCount]chain{}
		}
		pens = new([penCount]chain)
		if len(w.spare) > 0 {
			pens = pop(&w.spare)
		}
		w.pens[batch] = pens
		w.minder.Wake()
	}
	swap := func() { a.open, *pens = *pens, a.open }
	swap()
	return swap
}

// endChains is author.endChains for the chains of batches.
func (w *withheld) endChains() {
	w.spare = nil
	for _, pens := range w.pens {
		for i := range pens {
			pens[i].ended = true
		}
	}
}

// freePens is called when batches may have ended.
func (w *withheld) freePens() {
	for _, batch := range slices.Sorted(maps.Keys(w.pens)) {
		if !w.Has(batch) {
			w.spare = append(w.spare, w.pens[batch])
			delete(w.pens, batch)
		}
	}
}

// openBook returns this device's book, as far as peers may know of it.
func (r *Replica) openBook() *copies.Book {
	if len(r.withheld.Dots()) == 0 {
		return &r.book
	}
	return r.withheld.Conceal(r.book, func(d causal.Dot) causal.Tip {
		if v := r.archive.tree.Get(d); v != nil {
			return causal.Tip{Dot: d, Tag: v.ID.Tag()}
		}
		return r.archive.log.Floor(d.Chain)
	})
}

// letOut stops withholding some versions, and tells the peers of them.
func (r *Replica) letOut(dots causal.Set) {
	w := &r.withheld
	if len(w.Dots()) == 0 {
		return
	}
	dots = w.Remove(dots)
	if len(dots) == 0 {
		return
	}
	w.freePens()
	var tips []causal.Tip
	for _, part := range dots {
		tips = append(tips, r.book.Frontier.Tip(part.Chain))
	}
	r.committer.tell(tips, dots.Intersect(r.book.Content.Union(r.book.Blocked)))
	for f := range r.peers.flows() {
		f.untold.NoteFirm(dots.Intersect(r.book.Firm))
		r.sender.resume(f)
	}
	r.alarms[Reconcile].Later() // A checkpoint may have been put off.
	r.clock.Signal(Progress)
}
