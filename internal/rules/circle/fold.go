package circle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
)

// A fold answers questions of membership for a part of a graph that is closed
// under ancestry. It is the whole of the membership rule.
type fold struct {
	*graph
	in      set
	voiding map[int][]int // what voiders has worked out so far
}

func (g *graph) within(s set) *fold { return &fold{g, s, map[int][]int{}} }

func (g *graph) whole() *fold { return g.within(g.prefix(len(g.nodes))) }

// revocations returns the records that revoke a key.
func (f *fold) revocations(h holder) (found []int) {
	candidates := f.removals[h.key]
	if h.owner {
		candidates = f.phrases
	}
	for _, r := range candidates {
		if f.in.has(r) && (!h.owner || f.grantedIn(f.past[r], h)) {
			found = append(found, r)
		}
	}
	return found
}

// fresh returns the grants of a key that follow every revocation of it.
func (f *fold) fresh(h holder) (found []int) {
	revocations := f.revocations(h)
	for _, g := range f.grants[h] {
		if f.in.has(g) && !slices.ContainsFunc(revocations, func(r int) bool { return !f.past[g].has(r) }) {
			found = append(found, g)
		}
	}
	return found
}

// standing returns the grants that make a key live, or nil if it is not.
func (f *fold) standing(h holder) (found []int) {
	for _, g := range f.fresh(h) {
		if f.voiders(g) == nil {
			found = append(found, g)
		}
	}
	return found
}

// voiders returns revocations that suffice to void a grant, or nil if it is
// not void. The recursion ends because it only moves into the grant's past.
func (f *fold) voiders(grant int) []int {
	found, known := f.voiding[grant]
	if known {
		return found
	}
	n := f.nodes[grant]
	if n.memberVia != nil {
		found = f.undermined(grant, device(n.Member), n.memberVia)
	}
	if found == nil && n.ownerVia != nil {
		found = f.undermined(grant, ownerKey(n.Owner), n.ownerVia)
	}
	if found == nil && n.Rivals != nil {
		found = f.unproved(grant)
	}
	f.voiding[grant] = found
	return found
}

// undermined returns revocations that cancel one signer's part in a grant.
func (f *fold) undermined(grant int, signer holder, via []int) (found []int) {
	for _, r := range f.revocations(signer) {
		if f.nodes[r].Kind != Leave && f.concurrent(r, grant) {
			return []int{r}
		}
	}
	for _, support := range via {
		voiders := f.voiders(support)
		if voiders == nil {
			return nil
		}
		found = append(found, voiders...)
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// latest picks among records the same way whatever order they arrived in.
func (f *fold) latest(records []int) int {
	return slices.MaxFunc(records, func(a, b int) int {
		x, y := f.nodes[a], f.nodes[b]
		return cmp.Or(cmp.Compare(x.depth, y.depth), Compare(x.ID, y.ID))
	})
}

// describe gives the state of a device that has a grant.
func (f *fold) describe(id DeviceID) Device {
	state, reason, grants := Member, "", f.standing(device(id))
	if grants == nil {
		if grants = f.fresh(device(id)); grants != nil {
			state, reason = Held, f.whyHeld(f.latest(grants))
		} else {
			grants = f.grants[device(id)]
			state, reason = f.whyRemoved(id, f.latest(grants))
		}
	} else if f.isStandby(id) {
		state = Standby
	}
	n := f.behind(f.latest(grants))
	return Device{ID: id, Name: n.Name, KEM: n.KEM, State: state, Sponsor: n.Member, Reason: reason, Standby: f.isStandby(id)}
}

func (f *fold) whyRemoved(id DeviceID, grant int) (State, string) {
	evictions := slices.DeleteFunc(f.revocations(device(id)), func(r int) bool {
		return f.nodes[r].Kind == Leave || f.past[grant].has(r)
	})
	if len(evictions) == 0 {
		return Left, "it left the circle"
	}
	n := f.nodes[f.latest(evictions)]
	if n.Cert != nil {
		return Evicted, "evicted by admin " + n.Cert.Name
	}
	return Evicted, "evicted by " + f.name(n.Member)
}

func (f *fold) whyHeld(grant int) string {
	n := f.nodes[grant]
	cause := "the owner phrase that admitted it was being replaced, or never took effect"
	if f.undermined(grant, device(n.Member), n.memberVia) != nil {
		cause = fmt.Sprintf("its sponsor %s was being evicted, or was held itself", f.name(n.Member))
	}
	return cause + "; a new invite admits it"
}

// name adds the id if another device has the same name.
func (f *fold) name(id DeviceID) string {
	name := f.nodes[f.latest(f.grants[device(id)])].Name
	for _, n := range f.nodes {
		if n.Name == name && n.Subject != id {
			return text.Distinct(name, id.String(), time.Time{})
		}
	}
	return name
}

// log freezes the graph.
func (g *graph) log() *Log {
	f := g.whole()
	l := &Log{id: g.id, nodes: slices.Clip(g.nodes)}
	for h := range g.grants {
		if !h.owner {
			l.devices = append(l.devices, f.describe(h.key))
		} else if f.standing(h) != nil {
			l.owners = append(l.owners, org.Key(h.key))
		}
	}
	slices.SortFunc(l.devices, func(a, b Device) int { return Compare(a.ID, b.ID) })
	for _, d := range l.Standbys() {
		if f.serves(d.ID) {
			l.serving = append(l.serving, d.ID)
		}
	}
	l.summarise()
	return l
}
