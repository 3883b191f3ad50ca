// Package fence decides when a cache may drop a copy, so that two members have each at all
// times. First the device stops vouching for the copy. Then it asks its peers afresh, and it
// lets go only after two yeses in this epoch. Of two devices that do so at once, one at least
// hears no. One yes is not enough, since a thief can lie.
package fence

import (
	"io"
	"slices"
	"time"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/contact"
	"lockbox/internal/rules/copies"
)

const (
	// AnswerTime is how long the peers have to read back what is leaving.
	AnswerTime = time.Minute
	// After a refusal the device tries no drop for a random time of up to retreatTime, or
	// two devices that want rid of one file would refuse each other for ever. That
	// doubles with each refusal in a row, at most maxRetreats times.
	retreatTime, maxRetreats = 4 * time.Second, 6
	// maxLeaving bounds the versions of one question, which are dropped in one hold of the lock.
	maxLeaving = 2048
)

// A Fence stands around the copies that are about to be dropped. The zero Fence has none.
type Fence struct {
	leaving causal.Set
	// question is the number under which the peers have been asked about them.
	question uint64
	until    time.Time
	retreats int
	raised   bool
}

// Leaving returns the versions whose content is here, and is vouched for to nobody. Callers
// must not change the set.
func (n *Fence) Leaving() causal.Set { return n.leaving }

// Raised reports whether a question has yet to be ended by Lower, even if nothing is leaving any more.
func (n *Fence) Raised() bool { return n.raised }

// Until returns the end of the wait for answers, or of the retreat, or the zero time.
func (n *Fence) Until() time.Time { return n.until }

// Refusals counts the last questions that were refused in a row.
func (n *Fence) Refusals() int { return n.retreats }

// Raise has some of the given versions leave, and reports true, unless the device is in
// retreat. None may be leaving already. The caller must then stop vouching for them, and Ask.
func (n *Fence) Raise(dots causal.Set, now time.Time) bool {
	if now.Before(n.until) {
		return false
	}
	n.leaving, n.until = causal.SetOf(dots.Take(maxLeaving)...), now.Add(AnswerTime)
	n.question, n.raised = n.question+1, true
	return true
}

// Ask reports whether it has queued a question for a peer.
func (n *Fence) Ask(p *Peer) bool {
	ask := n.leaving.Intersect(p.Report.Content)
	if len(ask) > 0 {
		p.questionDue, p.awaited = &protocol.Copies{Number: n.question, Versions: ask}, n.question
	}
	return len(ask) > 0
}

// Granted returns the leaving versions that two peers have said yes to, and still report. A yes
// lapses with the question, as while this device sleeps.
func (n *Fence) Granted(peers []*Peer, now time.Time) causal.Set {
	if !contact.Before(now, n.until) {
		return nil
	}
	return twice(n.leaving, peers, func(p *Peer) causal.Set { return p.yes.Intersect(p.Report.Content) })
}

// Vouched returns those of some versions that two peers report having, and so are worth asking about.
func Vouched(among causal.Set, peers []*Peer) causal.Set {
	return twice(among, peers, func(p *Peer) causal.Set { return p.Report.Content })
}

func twice(among causal.Set, peers []*Peer, of func(*Peer) causal.Set) (two causal.Set) {
	var one causal.Set
	for _, p := range peers {
		has := among.Intersect(of(p))
		two, one = two.Union(one.Intersect(has)), one.Union(has)
	}
	return two
}

// Forget is called with a version that has been dropped, has expired or is vouched for again.
func (n *Fence) Forget(d causal.Dot) { n.leaving.Remove(d) }

// Lower ends the question, unless more answers may come, and returns the versions that stay.
// granted is what Granted has returned. Any of those that stay have been opened or pinned
// meanwhile, which is no refusal.
func (n *Fence) Lower(peers []*Peer, granted causal.Set, now time.Time, rand io.Reader) (kept causal.Set) {
	if len(n.leaving) > 0 && now.Before(n.until) && slices.ContainsFunc(peers, func(p *Peer) bool { return p.awaited > 0 }) {
		return nil
	}
	for _, p := range peers {
		p.questionDue, p.awaited, p.yes = nil, 0, nil
	}
	if kept, n.leaving, n.raised = n.leaving, nil, false; granted.Includes(kept) {
		n.until, n.retreats = time.Time{}, 0
		return kept
	}
	var chance [1]byte
	_, _ = io.ReadFull(rand, chance[:]) // At worst the next try collides too.
	n.until = now.Add(retreatTime << n.retreats / 256 * time.Duration(1+int(chance[0])))
	n.retreats = min(n.retreats+1, maxRetreats)
	return kept
}

// A Peer is one flow's part in that. It ends with the epoch, as the flow does.
type Peer struct {
	Report *copies.Report

	questionDue *protocol.Copies
	// awaited is the number of the question that the peer has yet to answer, or zero.
	awaited uint64
	yes     causal.Set
	// theirs is the peer's question, and answerDue has what has been read back of it.
	theirs, answerDue *protocol.Copies
}

// Take reports whether a frame has a question, or the answer that is awaited.
func (p *Peer) Take(d *protocol.Data) (news bool) {
	if d.Question != nil {
		p.theirs, news = d.Question, true
	}
	if a := d.Answer; a != nil && p.awaited > 0 && a.Number == p.awaited {
		p.yes, p.awaited, news = a.Versions, 0, true
	}
	return news
}

// Answer answers the peer's question, and reports whether there was one. sound returns those
// of the versions that can be read back.
func (p *Peer) Answer(sound func(asked causal.Set) causal.Set) bool {
	q := p.theirs
	if p.theirs = nil; q != nil {
		p.answerDue = &protocol.Copies{Number: q.Number, Versions: sound(q.Versions)}
	}
	return q != nil
}

// Append comes after the report, which says what is leaving. held is what this device vouches for now.
func (p *Peer) Append(frame []byte, held causal.Set) []byte {
	if p.questionDue != nil {
		frame, p.questionDue = protocol.AppendQuestion(frame, p.questionDue), nil
	}
	if a := p.answerDue; a != nil {
		a.Versions = a.Versions.Intersect(held) // Some may have begun to leave since.
		frame, p.answerDue = protocol.AppendAnswer(frame, a), nil
	}
	return frame
}
