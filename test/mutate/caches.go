package mutate

import "lockbox/test/sim"

// dropping returns the mutations of how a cache drops copies.
func dropping() []Mutation {
	const drop, fence, raise = "replica/drop.go", "replica/fence/fence.go", "r.committer.disown(n.Leaving())"
	return []Mutation{
		{"no-fence", sim.Durable, "goes on vouching for a copy while it asks to drop it", []Edit{
			{drop, raise, ""},
			{drop, "c.drop(gone)", "c.drop(gone)\nr.committer.disown(gone)"},
			{"replica/check.go", "r.cache.parked.Union(r.fence.Leaving()))}", "r.cache.parked)}"}}},
		{"remembered-answers", sim.Durable, "drops a copy on what the peers last reported", []Edit{
			{drop, raise, raise + "\ndefer c.dropGranted()"},
			{fence, "return p.yes.Intersect(p.Report.Content)", "return p.Report.Content"}}},
		{"one-yes", sim.Durable, "drops a copy on one member's word", []Edit{
			{fence, "two.Union(one.Intersect(has))", "two.Union(has)"}}},
	}
}
