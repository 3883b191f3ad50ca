package replica

import (
	"io"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
)

const (
	// answerTime is how long the peers have to read back what is leaving.
	answerTime = time.Minute
	// After a refusal the device tries no drop for a random time of up to retreatTime, or
	// two devices that want rid of one file would refuse each other for ever. That
	// doubles with each refusal in a row, at most maxRetreats times.
	retreatTime, maxRetreats = 4 * time.Second, 6
	// maxLeaving bounds the versions of one question, which are dropped in one hold of the lock.
	maxLeaving = 2048
)

// fence drops copies, so that two members have each at all times. First the device
// stops vouching for a copy. Then it asks its peers afresh, and it lets go only after
// two yeses in this epoch. Of two devices that do so at once, one at least hears no.
// One yes is not enough, since a thief can lie.
type fence struct {
	r *Replica
	// leaving has the versions whose content is here, and is vouched for to nobody.
	leaving causal.Set
	// question is the number under which the peers have been asked about them.
	question uint64
	until    time.Time // of the wait for answers, or of the retreat
	retreats int
}

// vouching is a flow's part in that. It ends with the epoch, as the flow does.
type vouching struct {
	questionDue *protocol.Copies
	// awaited is the number of the question that the peer has yet to answer, or zero.
	awaited uint64
	yes     causal.Set
	// theirs is the peer's question, and answerDue has what has been read back of it.
	theirs, answerDue *protocol.Copies
}

// twice returns the versions that two flows have in the set that of picks.
func (n *fence) twice(among causal.Set, of func(*flow) causal.Set) (two causal.Set) {
	var one causal.Set
	for f := range n.r.peers.flows() {
		has := among.Intersect(of(f))
		two, one = two.Union(one.Intersect(has)), one.Union(has)
	}
	return two
}

// vouchedFor returns those of some versions that two peers in reach report having.
func (n *fence) vouchedFor(among causal.Set) causal.Set {
	return n.twice(among, func(f *flow) causal.Set { return f.report.Content })
}

// raise stops vouching for some versions, and asks the peers whether they have them.
// None may be leaving already.
func (n *fence) raise(dots causal.Set) {
	r := n.r
	if dots = dots.Intersect(r.book.Content); len(dots) == 0 {
		return
	} else if r.cfg.Now().Before(n.until) {
		r.cache.due.at = earliest(r.cache.due.at, n.until)
		return
	}
	n.leaving, n.until = causal.SetOf(dots.Take(maxLeaving)...), r.cfg.Now().Add(answerTime)
	r.committer.disown(n.leaving)
	n.question++
	for f := range r.peers.flows() {
		if ask := n.leaving.Intersect(f.report.Content); len(ask) > 0 {
			f.questionDue, f.awaited = &protocol.Copies{Number: n.question, Versions: ask}, n.question
			f.wake(lane.Urgent)
		}
	}
	r.cache.due.at = earliest(r.cache.due.at, n.until)
}

// settle drops what has two yeses. It keeps the rest, once no more can come.
func (n *fence) settle() {
	r := n.r
	if len(n.leaving) == 0 {
		return
	}
	var gone causal.Set
	open, granted := r.leases.Open(), n.twice(n.leaving, func(f *flow) causal.Set { return f.yes })
	for v := range r.archive.tree.Each(granted) {
		if r.pins.covers(v) {
			r.pins.versions.Add(v.Dot) // or it would be offered again at once
		} else if !open.Has(v.Dot) {
			gone.Add(v.Dot)
			r.health.tap(Event{Kind: ContentDropped, ID: v.ID, Version: v})
		}
	}
	n.leaving.RemoveAll(gone)
	r.cache.drop(gone)
	flows := slices.Collect(r.peers.flows())
	if len(n.leaving) > 0 && r.cfg.Now().Before(n.until) && slices.ContainsFunc(flows, func(f *flow) bool { return f.awaited > 0 }) {
		r.cache.due.at = earliest(r.cache.due.at, n.until)
		return
	}
	for _, f := range flows {
		f.questionDue, f.awaited, f.yes = nil, 0, nil
	}
	kept := n.leaving
	if granted.Includes(kept) { // Any that are left have been opened or pinned meanwhile.
		n.until, n.retreats = time.Time{}, 0
	} else {
		n.retreat()
	}
	n.leaving = nil
	for v := range r.archive.tree.Each(kept) {
		r.wants.consider(v, nil)
	}
}

func (n *fence) retreat() {
	r := n.r
	var chance [1]byte
	_, _ = io.ReadFull(r.cfg.Rand, chance[:]) // At worst the next try collides too.
	n.until = r.cfg.Now().Add(retreatTime << n.retreats / 256 * time.Duration(1+int(chance[0])))
	n.retreats = min(n.retreats+1, maxRetreats)
	r.cache.due.at = earliest(r.cache.due.at, n.until)
}

// answer reads back what the peers have asked about. It lets go of the lock meanwhile.
func (n *fence) answer() {
	r := n.r
	for _, f := range slices.Collect(r.peers.flows()) {
		q := f.theirs
		if f.theirs = nil; q == nil {
			continue
		}
		held := q.Versions.Intersect(r.book.Content)
		f.answerDue = &protocol.Copies{Number: q.Number, Versions: unlocked(r, func() causal.Set { return r.stock.ReadBack(r.archive.tree.Each(held), &r.moved) })}
		f.wake(lane.Urgent)
	}
}

// appendVouching comes after the report, which says what is leaving.
func (f *flow) appendVouching(frame []byte) []byte {
	if f.questionDue != nil {
		frame, f.questionDue = protocol.AppendQuestion(frame, f.questionDue), nil
	}
	if a := f.answerDue; a != nil {
		a.Versions = a.Versions.Intersect(f.r.book.Content) // Some may have begun to leave since.
		frame, f.answerDue = protocol.AppendAnswer(frame, a), nil
	}
	return frame
}

func (f *flow) takeVouching(d *protocol.Data) {
	if d.Question != nil {
		f.theirs = d.Question
		f.r.cache.due.within(f.r, Cache, 0)
	}
	if a := d.Answer; a != nil && f.awaited > 0 && a.Number == f.awaited {
		f.yes, f.awaited = a.Versions, 0
		f.r.cache.due.within(f.r, Cache, 0)
	}
}
