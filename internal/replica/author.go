package replica

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// A pen is a kind of change. Each writes on a chain of its own, so that none has to
// wait for another's headers.
type pen uint8

const (
	promptPen  pen = iota // saves that someone waits for, and the directories of imports
	orderedPen            // saves by programs that keep their state in many files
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
	// written has all that this run has written.
	written causal.Set
	// unsent has what earlier runs wrote, and no member had all of as this one began.
	unsent causal.Set
}

// begin is called once the archive is loaded. An edit or a move of a file that is elsewhere
// is in no report, and yet this device may be all that has it.
func (a *author) begin() {
	r := a.r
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
		return r.author.change(bulkPen, plan)
	}
	return r.author.change(promptPen, plan)
}

// ChangeInOrder is an urgent Change that reaches no peer ahead of the earlier ones
// and their small contents. It is for programs that keep their state in many files.
func (r *Replica) ChangeInOrder(plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	return r.author.change(orderedPen, plan)
}

func (a *author) change(p pen, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	r := a.r
	if p == bulkPen {
		r.snapshots.throttle()
	}
	r.mu.LockFor(p.lane())
	defer r.mu.Unlock()
	if err := r.health.writable(); err != nil {
		return nil, err
	}
	drafts, err := plan(r.archive.tree)
	if stopped := cmp.Or(r.health.check(), r.health.writable()); stopped != nil {
		return nil, stopped
	} else if err != nil {
		return new(Receipt), err
	}
	backlog := r.archive.tree.Backlog()
	receipt, err := a.writeAll(p, drafts)
	if r.archive.tree.Backlog() != backlog {
		r.archive.tree.Settle() // A user sees their own change at once.
	}
	return receipt, err
}

// writeAll may let go of the lock, if the pen is for bulk.
func (a *author) writeAll(p pen, drafts []folder.Draft) (*Receipt, error) {
	r, receipt := a.r, new(Receipt)
	if len(drafts) == 0 {
		return receipt, nil
	} else if p != bulkPen {
		r.burst.begin()
		defer r.burst.end()
		return receipt, a.write(p, drafts, receipt)
	}
	if len(drafts) > step {
		lease := r.Lease(lane.Bulk)
		defer lease.Release()
		for i := range drafts {
			lease.Pin(drafts[i].Content) // history that a draft restores may expire meanwhile
		}
	}
	for {
		n, weight := 0, 0
		for ; n < len(drafts) && n < step && weight < step; n++ {
			weight += len(drafts[n].Replaces)
		}
		if err := a.write(p, drafts[:n], receipt); err != nil || n == len(drafts) {
			return receipt, err
		}
		drafts = drafts[n:]
		r.mu.Unlock()
		r.snapshots.throttle()
		r.mu.LockFor(lane.Bulk)
		if err := r.health.writable(); err != nil {
			return receipt, err
		}
	}
}

func (a *author) write(p pen, drafts []folder.Draft, receipt *Receipt) error {
	r, asked := a.r, len(drafts)
	if cuts := r.archive.tree.CutsAfter(drafts); cuts != nil {
		drafts = slices.Concat(drafts, cuts)
	}
	before := a.open
	made, err := a.seal(p, drafts)
	in := intake{archive: &r.archive}
	for _, x := range made {
		in.admit(x)
	}
	var versions []*folder.Version
	if err == nil {
		versions, err = in.finish()
	}
	if err != nil {
		a.open = before
		return err
	}
	receipt.Versions = append(receipt.Versions, versions[:asked]...)
	for i, v := range versions {
		a.written.Add(v.Dot)
		r.cache.worked(v)
		receipt.add(v.Dot, made[i].Shown)
		r.sender.push(v, made[i].lane)
	}
	if !r.burst.muted {
		r.sender.review()
	}
	receipt.last = versions[asked-1].Dot
	r.historian.wrote(versions)
	r.clock.signal(Progress)
	return nil
}

// seal turns drafts into signed envelopes that have no wraps yet.
func (a *author) seal(p pen, drafts []folder.Draft) ([]*arrival, error) {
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
		if p == bulkPen && d.Kind == folder.Dir && len(d.Replaces) == 0 {
			on = promptPen
		}
		x := &arrival{meta: d.Meta, own: true, lane: on.lane()}
		// A version that reuses content which is not here, as a move may, takes effect
		// without it. Any other takes effect after a restart only if its content has survived.
		fresh := d.Key != content.Key{}
		if x.Key = d.Key; !fresh {
			_, found := r.wants.fetcher.Try(d.Content)
			x.Shown = found != fetch.Whole || !d.Content.Stored()
		} else {
			x.Eager = a.patches(d)
		}
		h := &x.Header
		a.time = max(a.time+1, now)
		h.Author, h.Time, h.Replaces, h.Strike, h.Ordered = r.self, a.time, d.Replaces, d.IsStrike(), on == orderedPen
		h.Repeats, h.GivesUp = d.Repeats, d.GivesUp
		if h.Needs = slices.Concat(d.Needs, r.archive.tree.Needs(d)); !h.Strike {
			if err := d.Validate(); err != nil {
				return nil, err
			} else if parent, ok := dirs[d.Parent]; ok {
				h.Needs = append(h.Needs, parent)
			}
		}
		err := a.place(on, h, h.Strike || d.Kind == folder.Cuts)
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
		made[i], ids[i] = x, h.ID
	}
	envelope.Sign(r.cfg.Sign, ids, envelopes)
	for i, x := range made {
		x.Envelope = envelopes[i]
	}
	return made, nil
}

// patches reports whether d changes part of a file that is elsewhere. A replay must not
// take what it lacks for a torn write.
func (a *author) patches(d *folder.Draft) bool {
	if !slices.ContainsFunc(d.Replaces, func(ref causal.Ref) bool { return !a.r.committer.has(ref.Dot) }) {
		return false
	}
	_, found := a.r.wants.fetcher.Try(d.Content)
	return found != fetch.Whole
}

// place puts h at the end of a pen's chain, and starts a new chain if need be. A header
// that removes versions then needs the old chain's last, or a peer could see the
// removal before the versions that were written in their place.
func (a *author) place(p pen, h *causal.Signed, removes bool) error {
	c := &a.open[p]
	if c.ended || c.tip.Seq == causal.MaxSeq || p == bulkPen && c.tip.Seq == bulkChain {
		if last := c.tip.Dot; p != promptPen && last.Seq > 0 && (p == orderedPen || removes) {
			h.Needs = append(h.Needs, last)
		}
		*c = chain{}
		if _, err := io.ReadFull(a.r.cfg.Rand, c.nonce[:]); err != nil {
			return err
		}
		c.tip.Chain = causal.ChainOf(a.r.self, c.nonce)
	}
	h.Nonce, h.Prev, h.Dot = c.nonce, c.tip.Tag, causal.Dot{Chain: c.tip.Chain, Seq: c.tip.Seq + 1}
	h.Needs = slices.DeleteFunc(h.Needs, func(d causal.Dot) bool { return d.Chain == h.Chain })
	return nil
}

// endChains has later saves start new chains, whose ids an evicted device does not
// know. A checkpoint names headers by chain and number, so thieves could otherwise
// sign one that declares dead the versions which are yet to be written.
func (a *author) endChains() {
	for i := range a.open {
		a.open[i].ended = true
	}
}

// outrun reports whether someone has more of a chain than this run, which is
// writing it. Then a copy of the running machine has written it too.
func (a *author) outrun(t causal.Tip) bool {
	last := a.written.Tip(t.Chain)
	return last > 0 && t.Seq > last
}
