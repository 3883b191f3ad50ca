package replica

// A push overtakes whatever a peer has yet to fetch, which is right for a save
// that someone waits on. Programs such as git need the opposite: if the link
// is cut, a ref must not have arrived ahead of its objects. So while a peer is
// behind, saves made in order join the end of its offers.
type backlog struct {
	// deferred are to be offered once the comparison is done and they are durable.
	deferred []*entry
	// last is the latest small version offered and not yet acknowledged.
	last *entry
}

func (f *flow) behind() bool {
	return !f.madeOffers || len(f.deferred)+len(f.offers) > 0 || f.unsorted || f.last != nil
}

// offerDeferred moves deferred saves to the offers, as far as order allows.
func (f *flow) offerDeferred() {
	for f.madeOffers && !f.unsorted && len(f.deferred) > 0 && (f.deferred[0].durable || !f.deferred[0].whole) {
		f.offers = append(f.offers, pop(&f.deferred))
	}
}

// deferring reports whether e is waiting to be offered.
func (f *flow) deferring(e *entry) bool {
	return e.inOrder && len(f.deferred) > 0 && e.Seq >= f.deferred[0].Seq
}

// unflushed returns the saves made in order from the first that is not durable.
// A new flow defers them, as its survey may see a later one and miss an earlier.
func (a *author) unflushed() []*entry {
	for len(a.inOrder) > 0 && (a.inOrder[0].durable || !a.inOrder[0].whole) {
		pop(&a.inOrder)
	}
	return a.inOrder
}
