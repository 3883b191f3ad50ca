package replica

import (
	"fmt"
	"io"
	"slices"
	"unique"

	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
)

// author numbers the versions of this run. The run's id is random, so a
// restored or cloned disk reuses nothing.
type author struct {
	run  uint64
	seq  uint64
	time int64
	// partedAt is what seq was when a flow last ended: see mayContinue.
	partedAt uint64
	// inOrder ends with the latest saves made in order: see unflushed.
	inOrder   []*entry
	vacancies []vacancy // oldest first
}

// bulkStep is how many versions a bulk change makes in one hold of the lock.
const bulkStep = 128

// Change makes versions from the drafts that plan returns. plan runs under the
// lock, so what it saw is what they replace. They show at once, and are on their
// way to the disk and the peers when Change returns. The chunks that they add
// must be held by a Lease until then.
//
// An urgent change is made whole or not at all. A large bulk one lets other work
// in as it goes, and an error leaves its first drafts made.
func (r *Replica) Change(l lane.Lane, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	return r.change(l, false, plan)
}

// ChangeInOrder is an urgent Change that reaches no peer ahead of the small
// versions that the peer still lacks. It is for programs that keep their state
// in many files.
func (r *Replica) ChangeInOrder(plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	return r.change(lane.Urgent, true, plan)
}

func (r *Replica) change(l lane.Lane, inOrder bool, plan func(*folder.Tree) ([]folder.Draft, error)) (*Receipt, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.writable(); err != nil {
		return nil, err
	}
	drafts, err := plan(r.catalog.tree)
	receipt := new(Receipt)
	if err != nil || len(drafts) == 0 {
		return receipt, err
	}
	if l == lane.Urgent || len(drafts) <= bulkStep {
		r.beginChange(l)
		defer r.endChange()
		return receipt, r.write(l, inOrder, drafts, receipt)
	}
	lease := r.Lease(l)
	for i := range drafts {
		lease.Pin(drafts[i].Content) // history that a draft restores may expire meanwhile
	}
	defer lease.Release()
	for step := range slices.Chunk(drafts, bulkStep) {
		if err := r.write(l, inOrder, step, receipt); err != nil {
			return receipt, err
		}
		r.yield()
		if err := r.writable(); err != nil {
			return receipt, err
		}
	}
	return receipt, nil
}

func (r *Replica) write(l lane.Lane, inOrder bool, drafts []folder.Draft, receipt *Receipt) error {
	before := r.author
	made, err := r.seal(drafts, inOrder)
	if err == nil {
		err = r.storeEnvelopes(made)
	}
	if err != nil {
		r.author = before
		return err
	}
	for _, o := range made {
		e := o.entry
		receipt.Versions, receipt.entries = append(receipt.Versions, &e.Version), append(receipt.entries, e)
		if e.inOrder = inOrder; inOrder {
			r.author.inOrder = append(r.author.unflushed(), e)
		}
		r.catalog.add(e)
		r.show(e)
		if inOrder {
			r.noteVacancy(e)
		}
		commit := lane.Bulk
		if e.whole = true; e.Content.Size <= smallFile && l == lane.Urgent {
			w := r.newWalker(nil)
			e.whole, commit = w.whole(e.Content), w.commit
		}
		if !e.whole || r.builtOnDamage(e) {
			e.whole = false
			r.startFetch(e, r.peers.flowing())
			continue
		}
		r.queueCommit(commit, e)
		if l == lane.Urgent {
			r.push(e)
		}
	}
	r.signal(Progress)
	return nil
}

// builtOnDamage reports whether e reuses chunks that this disk has lost, as
// when a damaged file is renamed. It must then not count as a copy.
func (r *Replica) builtOnDamage(e *entry) bool {
	return r.upkeep.everDamaged.Load() && !r.newWalker(nil).whole(e.Content)
}

// seal turns drafts into signed envelopes that have no wraps yet.
func (r *Replica) seal(drafts []folder.Draft, inOrder bool) ([]opened, error) {
	made := make([]opened, len(drafts))
	ids := make([]folder.VersionID, len(drafts))
	envelopes := make([]envelope.Envelope, len(drafts))
	continued := map[folder.LineID]bool{}
	self, now := unique.Make(r.self), r.cfg.Now().UnixNano()
	for i := range drafts {
		d := &drafts[i]
		if err := d.Validate(); err != nil {
			return nil, err
		}
		r.author.seq++
		r.author.time = max(r.author.time+1, now)
		e := &entry{Version: folder.Version{Meta: d.Meta}}
		e.Author, e.Run, e.Seq, e.Time = self, r.author.run, r.author.seq, r.author.time

		var random [8 + len(content.Key{})]byte
		if _, err := io.ReadFull(r.cfg.Rand, random[:]); err != nil {
			return nil, fmt.Errorf("draw a content key: %w", err)
		}
		replaces, placed := d.Replaces, false
		if len(replaces) == 0 && d.Kind == folder.File && inOrder {
			e.Place, placed = r.takeVacancy()
		} else if len(replaces) > 0 && !continued[replaces[0].Line] && r.mayContinue(replaces[0]) {
			e.Place, placed = replaces[0].Next()
			continued[e.Place.Line], replaces = true, replaces[1:]
		}
		if !placed {
			e.Place = folder.Place{Line: folder.NewLine(r.self, r.author.run, [8]byte(random[:8])), N: 1}
		}
		if len(replaces) > 0 {
			e.Replaces = slices.Clone(replaces)
		}
		key := d.Key
		if key == (content.Key{}) {
			key = content.Key(random[8:])
		}
		var err error
		if envelopes[i], err = envelope.Seal(r.cfg.Circle, &e.Version, key, r.cfg.Rand); err != nil {
			return nil, err
		}
		made[i], ids[i] = opened{entry: e, key: key}, e.ID
	}
	envelope.Sign(r.cfg.Sign, ids, envelopes)
	for i := range made {
		made[i].envelope = envelopes[i]
	}
	return made, nil
}

// mayContinue reports whether p is the live end of a line that this run began
// since it last lost touch with a peer. A header may name any number on a line,
// so a thief who knows one could replace, unseen, what is yet to be saved there.
// Nobody can name a line that was begun out of their hearing.
func (r *Replica) mayContinue(p folder.Place) bool {
	tree := r.catalog.tree
	next, room := p.Next()
	if !room || !p.Line.BelongsTo(r.self, r.author.run) || tree.Tip(p.Line) != p.N || tree.Replaced(p) {
		return false
	}
	last := tree.Prior(&folder.Version{Header: folder.Header{Place: next}})
	return len(last) > 0 && last[0].Seq > r.author.partedAt
}
