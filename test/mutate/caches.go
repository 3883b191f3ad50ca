package mutate

import "lockbox/test/sim"

// dropping returns the mutations of how a cache drops copies.
func dropping() []Mutation {
	const fence, raise = "replica/fence.go", "r.committer.disown(n.leaving)"
	return []Mutation{
		{"no-fence", sim.Durable, "goes on vouching for a copy while it asks to drop it", []Edit{
			{fence, raise, ""},
			{fence, "r.cache.drop(gone)", "r.cache.drop(gone)\nr.committer.disown(gone)"},
			{"replica/check.go", "r.cache.parked.Union(r.fence.leaving))}", "r.cache.parked)}"}}},
		{"remembered-answers", sim.Durable, "drops a copy on what the peers last reported", []Edit{
			{fence, raise, raise + "\ndefer n.settle()"},
			{fence, "return f.yes", "return f.report.Content"}}},
		{"one-yes", sim.Durable, "drops a copy on one member's word", []Edit{
			{fence, "two.Union(one.Intersect(has))", "two.Union(has)"}}},
	}
}
