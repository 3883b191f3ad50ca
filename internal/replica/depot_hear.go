package replica

import (
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

// This file keeps the reports of the members that are heard of only by way of a depot.

// memberRow starts with a byte that no row of the tree's does.
func memberRow(id circle.DeviceID) string { return "@" + string(id[:]) }

// member returns what is known of one that way.
func (r *Replica) member(id circle.DeviceID) *deposit.Member {
	d := &r.depot
	if d.members == nil {
		d.members = map[circle.DeviceID]*deposit.Member{}
	}
	if d.members[id] == nil {
		d.members[id] = &deposit.Member{Before: r.firstFill()}
		r.index.touch()
	}
	return d.members[id]
}

// firstFill returns what a member that is empty now would get from the others.
func (r *Replica) firstFill() causal.Set {
	shared := r.catchUp.Shared // A deletion or a move settles before any other device has it.
	for _, p := range r.book.Peers {
		shared = shared.Union(p.Headers)
	}
	return r.archive.log.Frontier.Within(shared).Minus(r.archive.firm.Pending())
}

// noteFilled is called when this device has had its own first fill, which it deposits for nobody.
func (r *Replica) noteFilled() {
	for _, m := range r.depot.members {
		m.Before = r.firstFill()
	}
	r.depot.stir()
}

// noteReportsLost is called when the index has been rebuilt, which had them.
func (r *Replica) noteReportsLost() {
	for _, p := range r.book.Peers {
		if synced := r.firstFill(); len(synced) > 0 {
			r.member(p.ID).Forget(copies.Nonce{}, synced)
		}
	}
}

// noteMembers is called when there may be new members, or fewer.
func (r *Replica) noteMembers() {
	r.noteRemovals()
	maps.DeleteFunc(r.depot.members, func(id circle.DeviceID, _ *deposit.Member) bool {
		if r.book.Peer(id) == nil {
			r.archive.rows.Delete(memberRow(id))
		}
		return r.book.Peer(id) == nil
	})
	for i := 0; i < len(r.book.Peers) && r.depot.expected; i++ {
		r.member(r.book.Peers[i].ID)
	}
}

func (r *Replica) saveMembers() {
	r.saveDepotMemory()
	r.saveInventories()
	for _, p := range r.book.Peers {
		if m := r.depot.members[p.ID]; m != nil {
			r.archive.rows.Put(memberRow(p.ID), m.Append(nil))
		}
	}
}

func (r *Replica) loadMembers() {
	r.loadDepotMemory()
	r.depot.members = map[circle.DeviceID]*deposit.Member{}
	for _, p := range r.book.Peers {
		if row := r.archive.rows.Get(memberRow(p.ID)); len(row) > 0 {
			r.depot.members[p.ID] = deposit.LoadMember(row)
		}
	}
}

// firstHand returns the peers' reports without the copies that only labels speak of.
func (r *Replica) firstHand() []*copies.Report {
	reports := r.book.Peers
	for i, p := range r.book.Peers {
		if m := r.depot.members[p.ID]; m != nil && len(m.Hearsay) > 0 {
			direct := *p
			direct.Content = p.Content.Minus(m.Hearsay)
			reports = slices.Concat(reports[:i], []*copies.Report{&direct}, reports[i+1:])
		}
	}
	return reports
}

// sureReports returns the peers' reports as far as a deposit may rest on them: see deposit.Member.Surely.
func (r *Replica) sureReports() []*copies.Report {
	reports := slices.Clone(r.book.Peers)
	for i, p := range reports {
		var notes []*deposit.Label
		for _, it := range r.depot.unheard {
			if it.Note && it.Depositor == p.ID && !it.Garbage {
				notes = append(notes, it.Label)
			}
		}
		if m := r.depot.members[p.ID]; m != nil {
			reports[i] = m.Surely(p, notes)
		}
	}
	return reports
}

// hearsay returns the versions whose other copies are all known only from labels.
func (r *Replica) hearsay() (dots causal.Set) {
	for _, m := range r.depot.members {
		dots = dots.Union(m.Hearsay)
	}
	for _, p := range r.firstHand() {
		dots = dots.Minus(p.Content)
	}
	return dots
}

// nonce returns a fresh one. A source of randomness that fails stops the device.
func (r *Replica) nonce() (n copies.Nonce) {
	if _, err := io.ReadFull(r.cfg.Rand, n[:]); err != nil {
		r.health.stop(err)
	}
	return n
}

func (r *Replica) greetings() (list []deposit.Greeting) {
	inReach := r.peers.inReach()
	for _, p := range r.book.Peers {
		if !slices.Contains(inReach, p.ID) {
			list = append(list, r.member(p.ID).Greeting(p.ID))
		}
	}
	return list
}

func (r *Replica) nextStamp() deposit.Stamp {
	s := &r.depot.stamp
	if s.Run == 0 {
		nonce := r.nonce()
		s.Run = binary.BigEndian.Uint64(nonce[:]) | 1
	}
	s.Count, s.Time, s.Greetings = s.Count+1, max(s.Time+1, r.cfg.Now().UnixNano()), r.greetings()
	return *s
}

// noteStored takes the depot's word on who has stored a parcel.
func (r *Replica) noteStored(it *deposit.Item) {
	for _, receipt := range it.Receipts {
		p := r.book.Peer(receipt.Device)
		if p != nil && it.Label != nil && receipt.Verdict == parcel.Stored && !slices.Contains(r.peers.inReach(), p.ID) {
			r.member(p.ID).Stored(p, it.Label)
		}
	}
}

// hearLabels applies the labels that have been read. Those of a member in reach wait: it says more
// itself, unless its flow only has yet to be found dead.
func (r *Replica) hearLabels() {
	d := &r.depot
	for i := 0; i < len(r.book.Peers) && len(d.unheard) > 0; i++ {
		p := r.book.Peers[i]
		inReach := slices.Contains(r.peers.inReach(), p.ID)
		var labels []*deposit.Label
		last := lastNote(d.unheard, p.ID)
		spent := func(it *deposit.Item) bool { return it.Gone && it != last } // That one may deny copies until the next is read.
		d.unheard = slices.DeleteFunc(d.unheard, func(it *deposit.Item) bool {
			if it.Depositor == p.ID && !inReach && !it.Garbage {
				if !it.Vouched() {
					return spent(it) || it.Verdict(r.self) == parcel.Stored
				}
				labels = append(labels, it.Label)
			}
			if it.Depositor == p.ID {
				d.listing.Heard(it)
			}
			return it.Depositor == p.ID && (!inReach || spent(it) || !it.Note) || !r.depot.listing.ByMember(it)
		})
		if labels != nil {
			r.hear(p, labels)
		}
	}
}

// lastNote returns a member's note that was read last, or nil.
func lastNote(read []*deposit.Item, by circle.DeviceID) *deposit.Item {
	for _, it := range slices.Backward(read) {
		if it.Note && it.Depositor == by {
			return it
		}
	}
	return nil
}

func (r *Replica) hear(p *copies.Report, labels []*deposit.Label) {
	a, m := &r.archive, r.member(p.ID)
	var marks causal.Set // These need no nonce, since none is ever taken back.
	for _, l := range labels {
		tips := l.Tips
		if l.Report != nil && l.Report.Resolve(a.log.Frontier) {
			tips, marks = l.Report.Tips, marks.Union(l.Report.Firm)
		}
		for _, t := range tips {
			if a.forks(t) {
				a.close(t.Chain)
			}
		}
	}
	held, filling := slices.Clone(p.Content), m.Filling
	if m.Hear(r.self, p, labels, r.nonce()); m.Filling && !filling {
		m.Before = r.firstFill()
	}
	if slices.ContainsFunc(labels, func(l *deposit.Label) bool { return l.Report != nil }) {
		for _, it := range r.depot.listing.Of(deposit.Stored) { // It may have fallen asleep before it could leave a later note.
			r.noteStored(it)
		}
	}
	a.distrust(p, a.closed)
	if gone := held.Minus(p.Content); len(gone) > 0 {
		r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), gone))
		r.wants.recount()
	}
	r.letOut(p.Headers)
	a.noteCopies(p.Content.Minus(held))
	marks = marks.Minus(a.forked())
	a.hearFirm(MembersWord, marks)
	a.releaseMarks(marks)
	r.index.shortly()
	r.depot.reconsider()
	r.clock.Signal(Progress)
}

// greeting is a flow's part in that. Each end gives the other a nonce for the labels that it will
// write once they have parted.
type greeting struct {
	told   *protocol.Greeting
	theirs protocol.Greeting
}

func (f *flow) beginGreeting() {
	r := f.r
	if r.depot.expected || r.depot.members[f.session.peer] != nil {
		r.member(f.session.peer).Meet(r.nonce())
		r.depot.stir()
	}
}

func (f *flow) appendGreeting(frame []byte) []byte {
	r, g := f.r, &f.greeting
	if !r.depot.expected || g.told != nil && g.told.Deposits == r.deposits() {
		return frame
	}
	g.told = &protocol.Greeting{Nonce: r.member(f.session.peer).Greeting(f.session.peer).Nonce, Time: r.cfg.Now().UnixNano(), Deposits: r.deposits()}
	return protocol.AppendGreeting(frame, g.told)
}

func (f *flow) takeGreeting(g *protocol.Greeting) {
	if r := f.r; g != nil && r.depot.expected {
		f.greeting.theirs = *g
		r.member(f.session.peer).Greeted(g.Nonce, g.Time)
		f.noteTakes()
		r.index.shortly()
		r.depot.stir()
	}
}

// endGreeting keeps what the peer has said of itself besides its report.
func (f *flow) endGreeting() {
	r, h := f.r, f.session.theirs
	if m := r.depot.members[f.session.peer]; m != nil && h != nil && f.reported() {
		m.Checkpoints, m.Limited, m.Filling = f.pulling.Checkpoints, h.Caches || h.Full || h.Metered, false
		f.noteTakes()
		r.index.shortly()
	}
	r.depot.reconsider()
}

// noteTakes takes the place of a note, which members that have only been on together have not left.
func (f *flow) noteTakes() {
	if m, h := f.r.member(f.session.peer), f.session.theirs; h != nil {
		m.TakesParts, m.TakesKeys = !h.Before04 && !h.Caches && !h.Full, !h.Before04
	}
}

func (p *peers) wakeFlows() {
	for f := range p.flows() {
		f.wake(lane.Urgent)
	}
}
