package copies

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// An end is a device whose report changes at random, while it keeps a peer told.
type end struct {
	Book
	rng    *rand.Rand
	untold Untold
	inbox  []func(*end)
	peer   *end
}

func (e *end) randomChain() causal.ChainID { return causal.ChainID{byte(e.rng.IntN(12) * 5)} }

func (e *end) change() {
	tip := e.Frontier.Tip(e.randomChain())
	dots := causal.SetOf(causal.Dot{Chain: tip.Chain, Seq: 1 + e.rng.Uint32N(max(tip.Seq, 1))})
	switch n := e.rng.IntN(10); {
	case n < 3:
		tip.Seq = e.rng.Uint32N(8)
		dots = e.Content.Intersect(causal.SetOfSpans(causal.Span{Chain: tip.Chain, From: tip.Seq + 1, To: causal.MaxSeq}))
		e.Frontier.Put(tip)
		e.Content.RemoveAll(dots)
		e.untold.Note([]causal.Tip{tip}, nil)
	case n < 8 && tip.Seq > 0:
		e.Content.AddAll(dots)
	default:
		e.Content.RemoveAll(dots)
	}
	if e.Blocked.RemoveAll(dots); e.rng.IntN(3) == 0 {
		e.Blocked.AddAll(dots)
	}
	e.untold.Note(nil, dots)
}

func (e *end) send(m func(*end)) { e.peer.inbox = append(e.peer.inbox, m) }

func (e *end) begin() {
	e.untold, e.peer.inbox = Untold{}, nil
	digests := e.Digests().Append(nil)
	e.send(func(to *end) {
		ask := to.Compare(to.Peers[0], ReadDigests(compact.NewReader(digests))).Append(nil)
		to.send(func(back *end) { back.Answer(&back.untold, ReadAsk(compact.NewReader(ask))) })
	})
}

func (e *end) tell() {
	if !e.untold.Empty() {
		news := new(e.Tell(&e.untold)).Append(nil)
		e.send(func(to *end) { to.Peers[0].Apply(new(ReadNews(compact.NewReader(news)))) })
	}
}

func (e *end) hear() {
	if len(e.inbox) > 0 {
		m := e.inbox[0]
		e.inbox = e.inbox[1:]
		m(e)
	}
}

func newEnds(rng *rand.Rand) (a, b *end) {
	a, b = &end{rng: rng}, &end{rng: rng}
	a.peer, b.peer, a.Peers, b.Peers = b, a, []*Report{{}}, []*Report{{}}
	return a, b
}

func settle(t *testing.T, a, b *end) {
	t.Helper()
	for len(a.inbox)+len(b.inbox) > 0 || !a.untold.Empty() || !b.untold.Empty() {
		a.tell()
		b.tell()
		a.hear()
		b.hear()
	}
	for _, e := range []*end{a, b} {
		if p := e.Peers[0]; !slices.Equal(p.Headers, e.peer.Frontier.Dots()) || !slices.Equal(p.Content, e.peer.Content) {
			t.Fatalf("the report is %v and %v, want %v and %v", p.Headers, p.Content, e.peer.Frontier.Dots(), e.peer.Content)
		} else if !slices.Equal(p.Blocked, e.peer.Blocked) {
			t.Fatalf("the report has %v blocked, want %v", p.Blocked, e.peer.Blocked)
		}
	}
}

func TestExchangeEndsWithTheTruth(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a, b := newEnds(rng)
		for range 10 {
			switch rng.IntN(6) { // While they are apart, a disk may be emptied or cloned.
			case 0:
				a.Frontier, a.Content, a.Blocked = nil, nil, nil
			case 1, 2:
				a.Frontier, a.Content, a.Blocked = slices.Clone(b.Frontier), slices.Clone(b.Content), slices.Clone(b.Blocked)
			}
			for range rng.IntN(4) {
				b.change()
			}
			a.begin()
			b.begin()
			for range rng.IntN(100) {
				[]func(*end){(*end).change, (*end).change, (*end).tell, (*end).hear}[rng.IntN(4)]([]*end{a, b}[rng.IntN(2)])
			}
			if rng.IntN(3) > 0 { // Otherwise the link is cut midway.
				settle(t, a, b)
			}
		}
	}
}

func TestHeaderThatADigestProvesIsBlockedUntilTheAnswer(t *testing.T) {
	a, b := newEnds(nil)
	d := causal.Dot{Seq: 1}
	a.Frontier, b.Frontier = causal.Frontier{{Dot: d}}, causal.Frontier{{Dot: d}}
	a.Content, a.Blocked, b.Content = causal.SetOf(d), causal.SetOf(d), causal.SetOf(d)
	p := b.Peers[0]
	if b.Compare(p, a.Digests()); !p.Headers.Has(d) || !p.Blocked.Has(d) {
		t.Errorf("the peer has %v, of which %v are blocked", p.Headers, p.Blocked)
	}
}

func TestHeaderThatEarlyNewsCoversIsBlockedUntilTheAnswer(t *testing.T) {
	a, b := newEnds(nil)
	free, blocked, fresh := causal.Dot{Seq: 1}, causal.Dot{Seq: 2}, causal.Dot{Seq: 3}
	a.Frontier, a.Content, a.Blocked = causal.Frontier{{Dot: blocked}}, causal.SetOf(free, blocked), causal.SetOf(blocked)
	a.begin()
	b.hear()
	a.Frontier = causal.Frontier{{Dot: fresh}}
	a.Content.Add(fresh)
	a.untold.Note(a.Frontier, causal.SetOf(fresh))
	a.tell()
	b.hear()
	if p := b.Peers[0]; !p.Headers.Has(blocked) || !p.Blocked.Has(blocked) || p.Blocked.Has(fresh) {
		t.Errorf("the peer has %v, of which %v are blocked", p.Headers, p.Blocked)
	}
	settle(t, a, b)
}

func TestLargeReportComesInParts(t *testing.T) {
	a, b := newEnds(nil)
	for i := range 20_000 {
		c := causal.ChainID{byte(i >> 8), byte(i)}
		a.Frontier = append(a.Frontier, causal.Tip{Dot: causal.Dot{Chain: c, Seq: 3}})
		a.Content = append(a.Content, causal.SetOf(causal.Dot{Chain: c, Seq: 1}, causal.Dot{Chain: c, Seq: 3})...)
	}
	a.begin()
	b.begin()
	settle(t, a, b)
	b.Frontier = a.Frontier
	if ask := b.Compare(b.Peers[0], a.Digests()); ask.Content != 0 {
		t.Errorf("content that has not changed is asked for again: %+v", ask)
	}
}

func TestNoPartOfALargeReportHasABlockedHeaderPassForFree(t *testing.T) {
	for name, c := range map[string]struct{ chains, length, every uint32 }{"many chains": {20_000, 2, 2}, "scattered": {9, causal.MaxSeq, 3}} {
		a, b := newEnds(nil)
		for i := range c.chains {
			chain := causal.ChainID{byte(i >> 8), byte(i)}
			a.Frontier = append(a.Frontier, causal.Tip{Dot: causal.Dot{Chain: chain, Seq: c.length}})
			for seq := c.every; seq <= c.length && (c.chains < 10 || i%100 == 0); seq += c.every {
				a.Blocked.Add(causal.Dot{Chain: chain, Seq: seq})
			}
			a.Content.Add(causal.Dot{Chain: chain, Seq: 1})
		}
		a.begin()
		b.hear()
		for a.hear(); !a.untold.Empty(); {
			a.tell()
			b.hear()
			if p := b.Peers[0]; !p.Blocked.Includes(p.Headers.Intersect(a.Blocked)) {
				t.Fatalf("%s: a header is told, and not that it is blocked", name)
			}
		}
		settle(t, a, b)
	}
}

func TestCopiesAreCountedAmongMembers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	all := causal.SetOfSpans(causal.Span{From: 1, To: 200})
	some := func() (s causal.Set) {
		for d := range all.All() {
			if rng.IntN(3) == 0 {
				s.Add(d)
			}
		}
		return s
	}
	members := []circle.Device{{ID: circle.DeviceID{1}}, {ID: circle.DeviceID{2}}, {ID: circle.DeviceID{3}}, {ID: circle.DeviceID{4}}}
	b := Book{Self: members[0].ID, Content: some()}
	b.SetMembers(members)
	held := []causal.Set{b.Content}
	for _, p := range b.Peers {
		p.Headers, p.Content = some(), some()
		held = append(held, p.Content)
	}
	var loaded Book
	frontier := some()
	if loaded.Load(compact.NewReader(b.Append(nil, frontier)), frontier); !reflect.DeepEqual(loaded.Peers, b.Peers) {
		t.Error("the reports do not come back as they were saved")
	}
	for n := len(members); n > 0; n-- {
		b.SetMembers(members[:n])
		none, one := b.Count(all)
		for d := range all.All() {
			want := len(slices.DeleteFunc(slices.Clone(held[:n]), func(s causal.Set) bool { return !s.Has(d) }))
			if len(b.Holders(d)) != want || none.Has(d) != (want == 0) || one.Has(d) != (want == 1) || b.Thin(all).Has(d) != (want < 2) {
				t.Fatalf("with %d members, %v is not counted as %d copies", n, d, want)
			}
		}
	}
}

func FuzzNews(f *testing.F) {
	dots := causal.SetOfSpans(causal.Span{From: 1, To: 2})
	f.Add((&News{Ask{1, 2, 3}, causal.Frontier{{Dot: causal.Dot{Seq: 2}}}, dots, dots, dots, dots}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, p := compact.NewReader(data), Report{Headers: slices.Clone(dots), Content: slices.Clone(dots)}
		if n := ReadNews(r); r.Finish() == nil {
			if p.Apply(&n); !bytes.Equal(n.Append(nil), data) || !slices.Equal(p.Content.Union(nil), p.Content) || !p.Content.Includes(n.Gained) {
				t.Errorf("%+v left %+v", n, p)
			}
		}
	})
}
