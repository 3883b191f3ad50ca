package mutate

import "lockbox/test/sim"

// depositing returns the mutations of the depot, and of how a device uses it.
func depositing() []Mutation {
	const listing, book = "rules/deposit/listing.go", "rules/depot/book.go"
	return []Mutation{
		{"deposited-without-bytes", sim.Durable, "calls a save deposited once its header is", []Edit{
			{listing, "c.Add(it.Label.Goods())", "c.Add(it.Label.Goods())\nc.Content.AddAll(it.Label.Dots)"}}},
		{"depot-drops-the-only-copy", sim.Kept, "lets a parcel expire that no member has stored", []Edit{
			{"rules/depot/keep.go", "!e.gone && !e.marks.Own && e.copies() >= 2 && b.past(e.time, Retention)", "!e.gone && e.left()"}}},
		{"depot-is-a-copy", sim.Durable, "counts a member that can collect a save as having it", []Edit{
			{"replica/depot_hear.go", "func (r *Replica) noteStored(it *deposit.Item) {", `func (r *Replica) noteStored(it *deposit.Item) {
				for i := 0; i < len(r.book.Peers) && it.Label != nil; i++ {
					r.book.Peers[i].Headers.AddAll(it.Label.Dots)
					r.book.Peers[i].Content.AddAll(it.Label.Whole)
					r.archive.noteCopies(it.Label.Whole)
				}`}}},
		{"collect-from-the-removed", sim.Sealed, "admits a removed device's parcels unasked", []Edit{
			{listing, "return !slices.Contains(it.removed, it.Depositor) && l.log.Live(it.Depositor)", "return true"}}},
		{"returned-key-vouches", sim.Sealed, "admits a thief's parcels once that key has joined again", []Edit{
			{listing, "return !slices.Contains(it.removed, it.Depositor) && l.log.Live(it.Depositor)", "return l.log.Live(it.Depositor)"}}},
		{"slips-outlive-an-eviction", sim.Sealed, "lets slips that were queued before an eviction leave after it", []Edit{
			{"replica/depot_session.go", "s.link.Reset()\n\ts.close()", "s.close()"}}},
		{"depot-serves-anyone", sim.Sealed, "has a depot talk to an evicted device", []Edit{
			{"rules/depot/conversation.go", "case c.hello.Epoch != b.log.Epoch():", "case !c.keeper && !b.log.Live(c.device):\ncase c.hello.Epoch != b.log.Epoch():"}}},
		{"depot-keeps-slips", sim.Rewrapped, "has a depot keep an evicted device's slips", []Edit{
			{book, "d.State != circle.Member || !slices.Equal(d.KEM, r.KEM)", "!slices.Equal(d.KEM, r.KEM)"}}},
		{"never-release", sim.Running, "never tells a depot that it has stored a parcel", []Edit{
			{"rules/depot/keep.go", "\th.receipt = r\n", ""}}},
	}
}
