package replica

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

// A pen is a kind of change. Each writes on a chain of its own, so that none has to
// wait for another's headers.
type pen uint8

const (
	promptPen  pen = iota // saves that someone waits for, and the directories of imports
	orderedPen            // saves by programs that keep their state in many files
	floodPen              // those of a program that has outrun the uplink: see author.penFor
	bulkPen
	penCount
)

func (p pen) lane() lane.Lane {
	if p == bulkPen {
		return lane.Bulk
	}
	return lane.Urgent
}

// bulkChain is the length of a chain of imports. A save that replaces an imported
// file may have to take that many headers along.
const bulkChain = 1024

// author writes this run's versions. Its chains have random ids, so a restored or
// cloned disk continues none.
type author struct {
	r    *Replica
	open [penCount]chain
	time int64
	// began tells this run's programs from an earlier one's that had the same ids.
	began int64
	// written has all that this run has written. edits has those of them whose bytes a user gave.
	written, edits causal.Set
	// unsent has what earlier runs wrote, and no member had all of as this one began.
	unsent causal.Set
	order  order.Tracker
	lone   latest
	models models
}

// begin is called once the archive is loaded. A move of a file that is elsewhere
// is in no report, and yet this device may be all that has it.
func (a *author) begin() {
	r := a.r
	a.began = r.cfg.Now().UnixNano()
	a.recall()
	r.units.waiting = r.archive.own(r.archive.tree.Waiting)
	none, _ := r.book.Count(r.archive.tree.Shown)
	for v := range r.archive.tree.Each(none) {
		if v.Author == r.self {
			a.unsent.Add(v.Dot)
		}
	}
}

type chain struct {
	nonce [8]byte
	tip   causal.Tip
	// ended is set when the next version must start another chain.
	ended bool
	// by and at say which program last wrote on it, and when.
	by order.Program
	at time.Time
}

// Change makes versions from the drafts that plan returns. plan runs under the
// lock, so what it saw is what they replace. They show at once, and are on their
// way to the disk and the peers when Change returns. The chunks that they add
// must be held by a Lease until then.
//
// An urgent change is made whole or not at all. A large bulk one lets other work
// in as it goes, and an error leaves its first drafts made.
func (r *Replica) Change(l lane.Lane, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	if l == lane.Bulk {
		return r.author.change(bulkPen, 0, plan)
	}
	return r.author.change(promptPen, 0, plan)
}

// ChangeInOrder is an urgent Change that follows the earlier ones by the same program.
func (r *Replica) ChangeInOrder(by order.Program, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	return r.author.change(orderedPen, by, plan)
}

func (a *author) change(p pen, by order.Program, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	r := a.r
	if p == bulkPen {
		r.index.throttle()
	}
	r.mu.LockFor(p.lane())
	defer r.mu.Unlock()
	unsplit := a.splitOldLinks() // On a full disk, other files must still be deleted.
	if err := r.health.writable(); err != nil {
		return nil, err
	}
	drafts, err := plan(r.archive.tree)
	if stopped := cmp.Or(r.health.check(), r.health.writable()); stopped != nil {
		return nil, stopped
	} else if r.health.closing > 0 && len(drafts) > 0 {
		return new(Receipt), ErrLeaving
	} else if err = cmp.Or(err, r.catchUp.removalErr(drafts)); err != nil {
		return new(Receipt), err
	} else if r.archive.tree.ChangesUnsplit(drafts) {
		return new(Receipt), cmp.Or(unsplit, errUnsplit)
	}
	markNew(drafts)
	backlog := r.archive.tree.Backlog()
	receipt, err := a.writeStamped(p, by, drafts)
	for _, v := range receipt.Versions {
		if v.Role == folder.Edit && !v.Carries() && v.Repeats == nil {
			a.edits.Add(v.Dot)
		}
	}
	if r.archive.tree.Backlog() != backlog {
		r.archive.tree.Settle() // A user sees their own change at once.
	}
	return receipt, err
}

// justSaved reports whether a user has saved v's bytes in this run, so that nothing which the
// device has yet to hear of replaces them. What it says again by itself may be long out of date.
func (a *author) justSaved(v *folder.Version) bool {
	return a.edits.Has(v.Dot) || v.Role != folder.Edit && a.written.Has(v.Dot) &&
		slices.ContainsFunc(a.r.archive.tree.Siblings(&v.Meta), func(e *folder.Version) bool { return a.edits.Has(e.Dot) && e.Content == v.Content })
}

// penFor keeps a save off a chain that has many unsent headers, since it could not be
// synced before them. That chain is left to the program that has filled it. Calls of the
// API cannot be told apart, so there a pause ends a flood. The more is unsent, the longer
// a chain may grow, which keeps their number small.
func (a *author) penFor(p pen, by order.Program) pen {
	const pause = 250 * time.Millisecond
	r, c := a.r, &a.open[p]
	if by != 0 && by == a.open[floodPen].by {
		return floodPen
	} else if by == c.by && (by != 0 || r.cfg.Now().Sub(c.at) < pause) || len(r.book.Peers) == 0 {
		return p
	}
	unsent := c.tip.Seq
	for _, peer := range r.book.Peers {
		unsent = min(unsent, c.tip.Seq-min(peer.Headers.Tip(c.tip.Chain), c.tip.Seq))
	}
	if unsent > maxGuess && int(unsent) > r.archive.firm.Pending().Len()/8 {
		a.open[floodPen], *c = *c, chain{}
	}
	return p
}

// writeAll may let go of the lock, if the pen is for bulk.
func (a *author) writeAll(p pen, by order.Program, drafts []folder.Draft) (*Receipt, error) {
	r, receipt := a.r, new(Receipt)
	if len(drafts) == 0 {
		return receipt, nil
	} else if p != bulkPen {
		r.joinBurst()
		defer r.burst.End()
		p = a.penFor(p, by)
		err := a.write(p, by, drafts, receipt)
		a.open[p].by, a.open[p].at = by, r.cfg.Now()
		return receipt, err
	}
	if len(drafts) > step {
		lease := r.Lease(lane.Bulk)
		defer lease.Release()
		for i := range drafts {
			lease.Pin(drafts[i].Content) // history that a draft restores may expire meanwhile
		}
	}
	removalIn := len(drafts) // The last removal is among so many of the drafts.
	for removalIn > 0 && !removes(&drafts[removalIn-1]) {
		removalIn--
	}
	for {
		n, weight := 0, 0
		for ; n < len(drafts) && n < step && weight < step; n++ {
			weight += len(drafts[n].Replaces)
		}
		if err := a.write(p, by, drafts[:n], receipt); err != nil || n == len(drafts) {
			return receipt, err
		}
		drafts = drafts[n:]
		if removalIn -= n; removalIn <= 0 {
			receipt.unfollowed = nil
		} else if err := a.joinUnfollowed(receipt); err != nil {
			return receipt, err
		}
		r.mu.Unlock()
		r.index.throttle()
		r.mu.LockFor(lane.Bulk)
		if err := r.health.writable(); err != nil {
			return receipt, err
		}
	}
}

// removes reports whether a draft takes versions away, and puts nothing in their place.
func removes(d *folder.Draft) bool {
	return d.IsStrike() && len(d.Replaces) > 0 && !d.GivesUp || d.Kind == folder.Cuts || d.IsNote()
}

// joinUnfollowed puts one header in the place of the many that a later removal must follow.
func (a *author) joinUnfollowed(receipt *Receipt) error {
	if receipt.unfollowed.Len() < step {
		return nil
	}
	var made Receipt
	err := a.write(bulkPen, 0, []folder.Draft{{Needs: slices.Collect(receipt.unfollowed.All())}}, &made)
	receipt.unfollowed = made.unfollowed
	return err
}

func (a *author) write(p pen, by order.Program, drafts []folder.Draft, receipt *Receipt) error {
	r, asked := a.r, len(drafts)
	if cuts := r.archive.tree.CutsAfter(drafts); cuts != nil {
		drafts = slices.Concat(drafts, cuts)
	}
	for i := 0; i < len(drafts) && by != 0; i++ {
		drafts[i].Intent.Op = causal.NewOp(a.began, uint64(by))
	}
	placings, err := a.placings(p, by, drafts)
	if err != nil {
		return err
	}
	waits := r.chooseBatch(by, drafts, placings, receipt.unfollowed)
	if waits.batch != 0 {
		defer a.usePens(waits.batch)()
	}
	before := a.open
	made, err := a.seal(p, drafts, placings, &receipt.unfollowed)
	in := intake{archive: &r.archive}
	for _, x := range made {
		in.admit(x)
	}
	if waits.batch != 0 {
		r.withheld.Add(waits.batch, by, in.dots, waits.past)
	}
	var versions []*folder.Version
	if err == nil {
		versions, err = in.finish()
	}
	if err != nil {
		a.open = before
		r.withheld.Remove(in.dots)
		return err
	}
	r.archive.tree.Wrote(drafts, versions)
	receipt.Versions = append(receipt.Versions, versions[:asked]...)
	for i, v := range versions {
		a.written.Add(v.Dot)
		if model := drafts[i].CutFrom; model.Seq > 0 && r.archive.live(model.Dot) {
			a.models.note(v.Dot, model, r.archive.firm.Pending())
		}
		r.cache.worked(v)
		a.record(&placings[i], v)
		receipt.add(v, made[i].Borrowed || !v.Content.Stored())
		if v.Young {
			receipt.young.Add(v.Dot)
		}
		r.holdUntilSaved(v, made[i].lane)
		r.sender.push(v, made[i].lane)
	}
	if !r.burst.Muted() {
		r.depot.stir()
		r.sender.review()
	}
	receipt.last, receipt.file = versions[asked-1].Dot, versions[asked-1].File
	r.historian.wrote(versions)
	r.clock.Signal(Progress)
	return nil
}

// seal turns drafts into signed envelopes that have no wraps yet. unfollowed has the versions
// of the same change that no later one follows.
func (a *author) seal(p pen, drafts []folder.Draft, placings []placing, unfollowed *causal.Set) ([]*arrival, error) {
	r := a.r
	for i := range a.open {
		// Damage, a fork or a checkpoint may have moved the chain.
		if c := &a.open[i]; c.tip.Seq == 0 || r.archive.log.Frontier.Tip(c.tip.Chain) != c.tip {
			c.ended = true
		}
	}
	made, now := make([]*arrival, len(drafts)), r.cfg.Now().UnixNano()
	ids, envelopes := make([]folder.VersionID, len(drafts)), make([]envelope.Envelope, len(drafts))
	dirs := map[folder.DirID]causal.Dot{}
	for i := range drafts {
		d, on := &drafts[i], p
		joins := d.IsStrike() && len(d.Replaces) == 0
		if p == bulkPen && d.Kind == folder.Dir && len(d.Replaces) == 0 {
			on = promptPen
		}
		x := &arrival{meta: d.Meta, own: true, lane: on.lane()}
		fresh := d.Key != content.Key{}
		if x.Key = d.Key; !fresh {
			if i > 0 && d.Content == drafts[i-1].Content { // as under each name of a linked file
				x.Borrowed = made[i-1].Borrowed
			} else {
				x.Borrowed = r.lacks(d)
			}
			x.Firm = x.Borrowed && (d.Firm || r.archive.restatesFirm(d))
		}
		// The drafts of a change are in order. Of a bulk one, only those that remove others are.
		at, removal := &placings[i], removes(d)
		if p != bulkPen && !joins || removal {
			at.follows.AddAll(*unfollowed)
			*unfollowed = nil
		}
		h := &x.Header
		a.time = max(a.time+1, now)
		h.Author, h.Time, h.Replaces, h.Strike, h.Ordered = r.self, a.time, d.Replaces, d.IsStrike(), at.partOfMore(r.archive.tree, d)
		h.Repeats, h.GivesUp, h.Provisional = d.Repeats, d.GivesUp, !d.Firm && r.archive.provisional(&d.Meta)
		h.Intent, h.Undoes = d.Intent, d.Undoes
		h.Withheld, h.Young = at.withheld, at.withheld && at.young && !x.Borrowed
		if h.Needs = slices.Concat(d.Needs, r.archive.tree.Needs(d), slices.Collect(at.follows.All())); !h.Strike {
			if err := d.Validate(); err != nil {
				return nil, err
			} else if parent, ok := dirs[d.Parent]; ok {
				h.Needs = append(h.Needs, parent)
			}
		}
		err := a.place(on, h, removal)
		if err == nil && !fresh && !h.Strike {
			_, err = io.ReadFull(r.cfg.Rand, x.Key[:])
		}
		if err == nil {
			envelopes[i], err = envelope.Seal(r.cfg.Circle, h, &d.Meta, x.Key, r.cfg.Rand)
		}
		if err != nil {
			return nil, fmt.Errorf("seal a version: %w", err)
		}
		if a.open[on].tip = (causal.Tip{Dot: h.Dot, Tag: h.ID.Tag()}); d.Kind == folder.Dir {
			dirs[d.Dir] = h.Dot
		}
		if made[i], ids[i] = x, h.ID; !x.Borrowed || x.Firm || len(d.Cuts) > 0 || d.Carries() {
			unfollowed.Add(h.Dot)
		}
	}
	envelope.Sign(r.cfg.Sign, ids, envelopes)
	for i, x := range made {
		x.Envelope = envelopes[i]
	}
	return made, nil
}

// place puts h at the end of a pen's chain, and starts a new chain if need be. A header
// that removes versions then needs the old chain's last, or a peer could see the
// removal before the versions that were written in their place.
func (a *author) place(p pen, h *causal.Signed, removes bool) error {
	c := &a.open[p]
	if c.ended || c.tip.Seq == causal.MaxSeq || p == bulkPen && c.tip.Seq == bulkChain {
		if last := c.tip.Dot; p == bulkPen && last.Seq > 0 && removes {
			h.Needs = append(h.Needs, last)
		}
		*c = chain{}
		if _, err := io.ReadFull(a.r.cfg.Rand, c.nonce[:]); err != nil {
			return err
		}
		c.tip.Chain = causal.ChainOf(a.r.self, c.nonce)
	}
	h.Nonce, h.Prev, h.Dot = c.nonce, c.tip.Tag, causal.Dot{Chain: c.tip.Chain, Seq: c.tip.Seq + 1}
	slices.SortFunc(h.Needs, causal.Dot.Compare)
	// It follows what it replaces without saying so.
	h.Needs = slices.DeleteFunc(slices.Compact(h.Needs), func(d causal.Dot) bool {
		return len(h.Replaces) <= step && slices.ContainsFunc(h.Replaces, func(ref causal.Ref) bool { return ref.Dot == d })
	})
	return nil
}

// endChains has later saves start new chains, whose ids an evicted device does not
// know. A checkpoint names headers by chain and number, so thieves could otherwise
// sign one that declares dead the versions which are yet to be written.
func (a *author) endChains() {
	for i := range a.open {
		a.open[i].ended = true
	}
	a.r.withheld.endChains()
}

// outrun reports whether someone has more of a chain than this run, which is
// writing it. Then a copy of the running machine has written it too.
func (a *author) outrun(t causal.Tip) bool {
	last := a.written.Tip(t.Chain)
	return last > 0 && t.Seq > last
}
