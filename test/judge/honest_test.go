package judge

import (
	"fmt"
	"slices"
	"time"

	"lockbox/test/trace"
)

var (
	note   = trace.Item{Path: "note", Sum: "n"}
	junk   = trace.Item{Path: "junk", Sum: "j"}
	base   = trace.Item{Path: "doc", Sum: "0"}
	left   = trace.Item{Path: "doc", Sum: "0a"}
	right  = trace.Item{Path: "doc", Sum: "0b"}
	secret = trace.Item{Path: "secret", Sum: "s"}
	ransom = trace.Item{Path: "ransom", Sum: "r"}
	none   = trace.Item{}

	pair, three = []string{"a", "b"}, []string{"a", "b", "c"}
	hubs        = []string{"hub1", "hub2"}
)

// Times are in seconds. A round has 1,000, and each node's key has the node's name.
const second = time.Second

func span(at time.Duration) trace.Span {
	return trace.Span{Round: int(at / 1000), Start: at * second, End: (at + 1) * second}
}

func call(at time.Duration, node string, outcome trace.Outcome) trace.Call {
	return trace.Call{Span: span(at), Node: node, Via: "api", Outcome: outcome}
}

func sighting(at time.Duration, node string, members []string) trace.Sighting {
	s := trace.Sighting{Span: span(at), Node: node, Log: fmt.Sprint(members), Members: map[string]string{}}
	for _, key := range members {
		s.Members[key] = key
	}
	if !slices.Contains(members, "c") {
		s.Evicted = map[string]string{"c": "c"}
	}
	return s
}

func audit(at time.Duration, members []string, items ...trace.Item) trace.Audit {
	a := trace.Audit{Span: span(at), Roster: map[string]string{}}
	for _, node := range members {
		a.Roster[node] = "member"
		said := &trace.Answers{FoundWrap: true, Status: trace.Status{State: "member", Files: len(items)}, Inspected: map[string]trace.Envelope{}}
		v := trace.View{Sighting: sighting(at, node, members), Wraps: [][]string{members}, Envelopes: len(items), Answers: said}
		for _, item := range items {
			f := trace.File{Item: item, Name: item.Path}
			if slices.ContainsFunc(v.Files, func(other trace.File) bool { return other.Name == f.Name }) {
				f.Name += " copy " + f.Sum
				said.Status.Conflicts++
			}
			v.Files, said.Inspected[f.Name] = append(v.Files, f), trace.Envelope{Copies: 2}
		}
		a.Views = append(a.Views, v)
	}
	return a
}

// honest has a conflict, a deletion, and the eviction of c.
func honest() *trace.Trace {
	return &trace.Trace{
		Hubs: hubs,
		Memberships: []trace.Membership{
			{Span: span(0), Kind: trace.Join, Node: "a", Device: "a", By: "a"},
			{Span: span(1), Kind: trace.Join, Node: "b", Device: "b", By: "a"},
			{Span: span(2), Kind: trace.Join, Node: "c", Device: "c", By: "a"},
			{Span: span(1500), Kind: trace.Evict, Node: "c", Device: "c", By: "a"},
		},
		Sightings: []trace.Sighting{sighting(1500, "a", pair), sighting(1510, "b", pair)},
		Changes: []trace.Change{
			{Call: call(10, "a", trace.Synced), New: base},
			{Call: call(12, "a", trace.Synced), New: junk},
			{Call: call(1100, "a", trace.Synced), New: note},
			{Call: call(1200, "a", trace.Saved), Old: base, New: left},
			{Call: call(1200, "b", trace.Saved), Old: base, New: right},
			{Call: call(1300, "b", trace.Synced), Old: junk},
			{Call: call(1600, "a", trace.Synced), New: secret},
		},
		Audits: []trace.Audit{
			audit(900, three, base, junk),
			audit(1900, pair, note, left, right, secret),
			audit(2900, pair, note, left, right, secret),
		},
	}
}

// A doctor alters a record.
type doctor func(*trace.Trace)

func all(doctors ...doctor) doctor {
	return func(t *trace.Trace) {
		for _, d := range doctors {
			d(t)
		}
	}
}

func ends(items ...trace.Item) doctor {
	return func(t *trace.Trace) {
		t.Audits[1], t.Audits[2] = audit(1900, pair, items...), audit(2900, pair, items...)
	}
}

func reads(at time.Duration, node string, outcome trace.Outcome, item trace.Item) doctor {
	return func(t *trace.Trace) {
		if outcome != trace.OK {
			item.Sum = ""
		}
		t.Reads = append(t.Reads, trace.Read{Call: call(at, node, outcome), Item: item})
	}
}

func changes(at time.Duration, node string, outcome trace.Outcome, from, to trace.Item) doctor {
	return func(t *trace.Trace) {
		t.Changes = append(t.Changes, trace.Change{Call: call(at, node, outcome), Old: from, New: to})
	}
}

func marked(t *trace.Trace) {
	t.Marks = append(t.Marks, trace.Change{Call: call(1400, "b", trace.Saved), New: trace.Item{Path: "blind", Sum: "m"}})
}

// renames adds a rename of an unread file, or with no old name a link.
func renames(from, to string) doctor {
	return func(t *trace.Trace) {
		t.Namings = append(t.Namings, trace.Change{Call: call(1400, "b", trace.Saved), Old: trace.Item{Path: from}, New: trace.Item{Path: to}})
	}
}

// alters changes the change that made an item.
func alters(item trace.Item, how func(*trace.Change)) doctor {
	return func(t *trace.Trace) {
		how(&t.Changes[slices.IndexFunc(t.Changes, func(c trace.Change) bool { return c.New == item })])
	}
}

func answered(item trace.Item, outcome trace.Outcome) doctor {
	return alters(item, func(c *trace.Change) { c.Outcome = outcome })
}

func heldBy(item trace.Item, holders ...string) doctor {
	return alters(item, func(c *trace.Change) { c.Holders = holders })
}

func last(how func(*trace.Change)) doctor {
	return func(t *trace.Trace) { how(&t.Changes[len(t.Changes)-1]) }
}

func loses(l trace.Loss) doctor { return func(t *trace.Trace) { t.Losses = append(t.Losses, l) } }

func emptied(at time.Duration, node string) doctor {
	return loses(trace.Loss{Span: span(at), Node: node})
}

func restored(at time.Duration, node string) doctor {
	return loses(trace.Loss{Span: span(at), Node: node, Old: true})
}

func rots(at time.Duration, node string) doctor {
	return loses(trace.Loss{Span: span(at), Node: node, Rot: true})
}

func outage(from, to time.Duration, kind string, nodes, others []string) doctor {
	s := trace.Span{Round: int(from / 1000), Start: from * second, End: to * second}
	return func(t *trace.Trace) {
		t.Outages = append(t.Outages, trace.Outage{Span: s, From: s.Start, To: s.End, Kind: kind, Nodes: nodes, Others: others})
	}
}

func killed(from, to time.Duration, nodes ...string) doctor {
	return outage(from, to, "kill", nodes, nil)
}

func paused(from, to time.Duration, nodes ...string) doctor {
	return outage(from, to, "pause", nodes, nil)
}

func cut(from, to time.Duration, node string, others ...string) doctor {
	return outage(from, to, "cut", []string{node}, others)
}

func walls(round int, nodes []string) doctor {
	return func(t *trace.Trace) { t.Walls = []trace.Wall{{Round: round, Nodes: nodes}} }
}

func step(at time.Duration, kind, node, by string) doctor {
	return func(t *trace.Trace) {
		t.Memberships = append(t.Memberships, trace.Membership{Span: span(at), Kind: kind, Node: node, Device: node, By: by})
	}
}

func sees(at time.Duration, node string, members []string) doctor {
	return func(t *trace.Trace) { t.Sightings = append(t.Sightings, sighting(at, node, members)) }
}

// blankUntil has b start with no log at 2,100 s.
func blankUntil(at time.Duration) doctor {
	return func(t *trace.Trace) {
		t.Sightings = []trace.Sighting{{Span: span(2100), Node: "b", Log: "none", Until: at * second}}
	}
}

// acceptedAfter has the admin evict c again at 1,700 s.
func acceptedAfter(took time.Duration) doctor {
	return all(step(1700, trace.Evict, "c", trace.Admin), func(t *trace.Trace) { t.Memberships[len(t.Memberships)-1].End += took * second })
}

// inThreeSites has two hubs in each, of which the first keeps the circle at the last eviction.
func inThreeSites(t *trace.Trace) {
	t.Hubs = []string{"hub1", "hub2", "hub3", "hub4", "hub5", "hub6"}
	t.Sites = map[string]string{"hub1": "west", "hub2": "east", "hub3": "north", "hub4": "west", "hub5": "east", "hub6": "north"}
	t.Memberships[len(t.Memberships)-1].Keepers = t.Hubs[:3]
}

// hearsAt has b keep its old log until some time.
func hearsAt(at time.Duration) doctor {
	return func(t *trace.Trace) {
		t.Sightings = []trace.Sighting{sighting(1500, "a", pair), sighting(900, "b", three), sighting(at, "b", pair)}
		t.Sightings[0].Until, t.Sightings[1].Until = trace.Forever/2, at*second
	}
}

func wraps(at time.Duration, node, way string) doctor {
	return func(t *trace.Trace) {
		t.Wraps = append(t.Wraps, trace.Wrap{Span: span(at), Node: node, Way: way, Recipients: three})
	}
}

func claims(at time.Duration, node string) doctor {
	return func(t *trace.Trace) {
		t.Claims = []trace.Claim{{Sighting: sighting(at, node, pair), Recipients: three}}
	}
}

func loot(sums ...string) doctor {
	return func(t *trace.Trace) { t.Loot = []trace.Loot{{Span: span(1900), Node: "c", Sums: sums}} }
}

func arrives(at time.Duration, node string) doctor {
	return func(t *trace.Trace) {
		t.Arrivals = []trace.Arrival{{At: at * second, Node: node, Change: len(t.Changes) - 1}}
	}
}

func shows(change func(*trace.View)) doctor {
	return func(t *trace.Trace) { change(&t.Audits[1].Views[1]) }
}

func says(change func(*trace.Answers)) doctor {
	return shows(func(v *trace.View) { change(v.Answers) })
}

func inspects(e trace.Envelope) doctor {
	return says(func(r *trace.Answers) { r.Inspected["note"] = e })
}

func unrecorded(path string) doctor { return func(t *trace.Trace) { t.Unrecorded = []string{path} } }

func completes(t *trace.Trace) {
	t.Progress = []trace.Progress{{Span: span(1550), States: map[string]string{"c": "complete"}}}
}

func accepted(t *trace.Trace) { t.Memberships[3].Accepted = true }

func lists(states map[string]string) doctor {
	return func(t *trace.Trace) { t.Rosters = []trace.Roster{{Span: span(2200), States: states}} }
}

// listsAfterEmptying has the fleet listed rightly, after two of three hubs were
// emptied. The first is back at one time, and the third hub at another.
func listsAfterEmptying(firstBack, thirdBack time.Duration) doctor {
	return all(
		func(t *trace.Trace) { t.Hubs, t.Outages, t.Losses = []string{"hub1", "hub2", "hub3"}, nil, nil },
		emptied(2050, "hub1"), emptied(2100, "hub2"),
		killed(2040, firstBack, "hub1"), killed(2090, 2130, "hub2"), killed(2020, thirdBack, "hub3"),
		lists(map[string]string{"a": "member", "b": "member", "c": "evicted"}),
	)
}

func savesIgnored(t *trace.Trace) {
	t.Ignored = append(t.Ignored, trace.Change{Call: call(1300, "b", trace.Saved), New: build})
}

func filled(at time.Duration, node string) doctor {
	return func(t *trace.Trace) { t.Full = append(t.Full, trace.Shortage{Span: span(at), Node: node}) }
}

// holding has a census find the whole folder on a, and some of it on b.
func holding(onB ...trace.Item) doctor {
	return func(t *trace.Trace) {
		held := map[string][]string{"a": {note.Sum, left.Sum, right.Sum, secret.Sum}, "b": nil}
		for _, item := range onB {
			held["b"] = append(held["b"], item.Sum)
		}
		t.Audits[1].Held = held
	}
}

// pins has the last cache pin a file.
func pins(item trace.Item) doctor {
	return func(t *trace.Trace) { t.Cached[len(t.Cached)-1].Pinned = item.Path }
}

// lies has c lie about its copies until it is evicted.
func lies(t *trace.Trace) {
	t.Memberships = slices.Insert(t.Memberships, 3, trace.Membership{Span: span(1010), Kind: trace.Lie, Node: "c", Device: "c", By: "c"})
}

func cachedIn(round int, node string) doctor {
	return func(t *trace.Trace) {
		t.Cached = append(t.Cached, trace.Shortage{Span: trace.Span{Round: round}, Node: node})
	}
}
