package mutate

import "lockbox/test/sim"

// retiring returns the mutations of the rule that only a synced save retires another.
func retiring() []Mutation {
	const facts, state = "replica/firm.go", "rules/firm/state.go"
	// History's floor would keep the version too, but only while the disk has room.
	noFloor := Edit{"replica/history.go", "floor := h.floor(due)", "floor := causal.Set(nil)"}
	return []Mutation{
		{"hide-before-content", sim.Honest, "lets a save take effect as soon as its header comes", []Edit{
			{facts, "x.Firm || r.book.Synced(d)", "true"}}},
		{"firm-on-one-copy", sim.Durable, "marks a save as synced when one member has it", []Edit{
			{"replica/marks.go", "dots.Minus(r.book.Thin(dots))", "dots"}}},
		{"unordered", sim.Honest, "shows a program's changes as they come", []Edit{
			{facts, "f.Needs = v.Needs; ", ""}}},
		{"no-groups", sim.Durable, "never settles saves that wait for each other's victims", []Edit{
			{"rules/firm/group.go", "if m.out {\n\t\t\t\tcontinue\n\t\t\t} else if", "if true {\ncontinue\n} else if"}}},
		{"marks-not-passed-on", sim.Same, "takes nobody's word that a version was synced", []Edit{
			{"replica/marks.go", "if dots = dots.Minus(a.r.book.Firm); len(dots) == 0 {", "if true {"},
			{facts, "x.Firm || r.book.Synced(d)", "len(r.book.Holders(d)) > 1"}}},
		{"change-without-fetching", sim.Kept, "saves bytes that are not on its disk", []Edit{
			{"replica/whole.go", "if absent == nil {", "if true {"}}},
		{"reader-asks-nobody", sim.Honest, "calls content not here while a member in reach has it", []Edit{
			{"replica/demand.go", "return l.demand(id, lane.Urgent).Done", "done := make(chan struct{})\nclose(done)\nreturn done"}}},
		{"retire-when-here", sim.Kept, "lets an unsynced save retire the one before", []Edit{
			{state, "at == inEffect && (s.here.Has(d) ||", "s.here.Has(d) || at == inEffect && ("}, noFloor}},
		{"hidden-is-history", sim.Kept, "lets a synced version expire while only an unsynced one hides it", []Edit{
			{facts, "a.firm.Spared().Minus(a.firm.Pending()).Intersect(a.tree.Past).Union(a.r.earlier.Dots())", "a.r.earlier.Dots()"},
			{facts, "a.firm.Spared().Has(d) && !a.firm.Pending().Has(d) || a.r.earlier", "a.r.earlier"}, noFloor}},
		{"no-last-whole-version", sim.Kept, "lets a file go before its successor is here", []Edit{
			{"rules/fallback/fallback.go", "if len(edits) == 0 {", "if true {"}}},
	}
}
