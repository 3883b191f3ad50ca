package circle

import (
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
)

// A node is a record in its place in one log. Records refer to each other by
// position, and a record always stands after its parents.
type node struct {
	*Record
	parents []int
	depth   int
	// The grants that made the signing member and owner key live in the
	// record's own past. No later record can change these.
	memberVia, ownerVia []int
}

// A set holds positions in a log.
type set []uint64

func newSet(n int) set       { return make(set, (n+63)/64) }
func (s set) has(i int) bool { return i/64 < len(s) && s[i/64]&(1<<(i%64)) != 0 }
func (s set) add(i int)      { s[i/64] |= 1 << (i % 64) }

// A holder is a device key or an owner key. The two never mix, even if the
// same bytes are granted as both.
type holder struct {
	key   [32]byte
	owner bool
}

func device(id DeviceID) holder { return holder{key: id} }
func ownerKey(k org.Key) holder { return holder{key: k, owner: true} }

// A graph is a log with the indexes that judging records needs. It is built
// for one operation and dropped, which keeps a Log at rest small.
type graph struct {
	id       ID
	nodes    []*node
	position map[RecordID]int
	past     []set // of each record, without itself
	grants   map[holder][]int
	removals map[DeviceID][]int // leave and evict records
	phrases  []int
}

func (l *Log) graph() *graph {
	g := &graph{id: l.id, position: map[RecordID]int{}, grants: map[holder][]int{}, removals: map[DeviceID][]int{}}
	for _, n := range l.nodes {
		g.push(n, g.closure(n.parents))
	}
	return g
}

// closure returns the given records and all their ancestors.
func (g *graph) closure(records []int) set {
	if len(records) == 0 {
		return nil
	}
	s := newSet(slices.Max(records) + 1)
	for _, r := range records {
		s.add(r)
		for i, word := range g.past[r] {
			s[i] |= word
		}
	}
	return s
}

func (g *graph) push(n *node, past set) {
	i := len(g.nodes)
	g.nodes, g.past, g.position[n.ID] = append(g.nodes, n), append(g.past, past), i
	grant := func(h holder) { g.grants[h] = append(g.grants[h], i) }
	switch n.Kind {
	case Found:
		grant(device(n.Subject))
		grant(ownerKey(n.Owner))
	case Join:
		grant(device(n.Subject))
	case Leave, Evict:
		g.removals[n.Subject] = append(g.removals[n.Subject], i)
	case Phrase:
		grant(ownerKey(org.Key(n.Subject)))
		g.phrases = append(g.phrases, i)
	}
}

// add appends a record whose parents are all here, if it is valid.
func (g *graph) add(r *Record) error {
	n := &node{Record: r, parents: make([]int, len(r.Parents))}
	for i, id := range r.Parents {
		n.parents[i] = g.position[id]
		n.depth = max(n.depth, g.nodes[n.parents[i]].depth+1)
	}
	past := g.closure(n.parents)
	if err := g.authorise(n, past); err != nil {
		return err
	}
	g.push(n, past)
	return nil
}

// authorise checks a record against its own past and nothing else, so that
// every holder of the record gives the same answer.
func (g *graph) authorise(n *node, past set) error {
	if n.Kind == Found {
		return nil
	}
	then := g.within(past)
	if enrolled := g.nodes[0].Cert; n.Cert != nil && (enrolled == nil || enrolled.Root != n.Cert.Root) {
		return errors.New("its signer is not an admin of the circle's organisation")
	}
	if n.hasMember() {
		if n.memberVia = then.standing(device(n.Member)); n.memberVia == nil {
			return fmt.Errorf("its signer %.8s was not a member", n.Member)
		}
	}
	if n.hasOwner() {
		if n.ownerVia = then.standing(ownerKey(n.Owner)); n.ownerVia == nil {
			return ErrWrongPhrase
		}
	}
	switch {
	case n.revives():
		return then.checkRevival(n)
	case n.Rivals != nil && !slices.Equal(n.Rivals, then.rivals()):
		return ErrWrongPhrase
	case n.Kind == Leave && then.standing(device(n.Subject)) == nil:
		return fmt.Errorf("its signer %.8s was not a member", n.Subject)
	case n.Kind == Evict && !g.grantedIn(past, device(n.Subject)):
		return fmt.Errorf("the circle knew no device %.8s", n.Subject)
	case n.Kind == Phrase && g.grantedIn(past, ownerKey(org.Key(n.Subject))):
		return errors.New("the new phrase has been used before")
	}
	return nil
}

func (g *graph) grantedIn(s set, h holder) bool { return slices.ContainsFunc(g.grants[h], s.has) }

func (g *graph) concurrent(a, b int) bool { return a != b && !g.past[a].has(b) && !g.past[b].has(a) }
