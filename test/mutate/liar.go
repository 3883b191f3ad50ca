package mutate

// Liar is the program of a thief who lies about copies. Run with a tiny cache, it
// keeps only what is pinned, reports that it holds every version, and says yes to
// whoever asks whether they may drop theirs.
func Liar() Mutation {
	const exchange, fence = "rules/copies/exchange.go", "replica/fence/fence.go"
	return Mutation{Name: "liar", Edits: []Edit{
		{exchange, "contentDigest(b.Content, b.Blocked, i)", "contentDigest(b.Frontier.Dots(), nil, i)"},
		{exchange, "setBucket(&p.Content, i, spansIn(b.Content, i))", "setBucket(&p.Content, i, spansIn(b.Frontier.Dots(), i))"},
		{exchange, "if u.chains, u.dots = nil,", "n.Gained, n.Lost = b.Frontier.Dots(), nil\nif u.chains, u.dots = nil,"},
		{"replica/drop.go", "return r.stock.ReadBack(r.archive.tree.Each(held), &r.moved)", "return asked.Union(held)"},
		{fence, "a.Versions = a.Versions.Intersect(held)", ""},
		{fence, "two.Union(one.Intersect(has))", "among"},
		{"replica/cache.go", "others := copies.Book{Peers: c.r.firstHand()}\n\tvar handed", "among = nil\nothers := copies.Book{Peers: c.r.firstHand()}\nvar handed"},
	}}
}
