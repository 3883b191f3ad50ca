package judge

import (
	"slices"
	"testing"
	"time"

	"lockbox/test/outside/trace"
)

var (
	note   = trace.Item{Path: "note", Sum: "n"}
	junk   = trace.Item{Path: "junk", Sum: "j"}
	base   = trace.Item{Path: "doc", Sum: "0"}
	left   = trace.Item{Path: "doc", Sum: "0a"}
	right  = trace.Item{Path: "doc", Sum: "0b"}
	secret = trace.Item{Path: "secret", Sum: "s"}
)

// span lasts from one second of the run to the next. A round has 100 seconds.
func span(at time.Duration) trace.Span {
	return trace.Span{Round: int(at / 100), Start: at * time.Second, End: (at + 1) * time.Second}
}

func call(at time.Duration, node string, outcome trace.Outcome) trace.Call {
	return trace.Call{Span: span(at), Node: node, Device: node, Via: "api", Outcome: outcome}
}

func audit(at time.Duration, members []string, items ...trace.Item) trace.Audit {
	a := trace.Audit{Span: span(at), Roster: map[string]string{}}
	for _, id := range members {
		a.Roster[id] = "member"
		v := trace.View{Node: id, Device: id, FoundWrap: true, Status: trace.Status{State: "member", Members: members, Files: len(items)}}
		for _, item := range items {
			f := trace.File{Item: item, Name: item.Path, Copies: 2, Envelope: trace.Envelope{Recipients: members}}
			if slices.ContainsFunc(v.Files, func(other trace.File) bool { return other.Name == f.Name }) {
				f.Name += " copy " + f.Sum
				v.Status.Conflicts++
			}
			v.Files = append(v.Files, f)
		}
		a.Views = append(a.Views, v)
	}
	return a
}

func outage(from, to time.Duration, kind string, nodes, others []string) trace.Outage {
	from, to = from*time.Second, to*time.Second
	return trace.Outage{Span: trace.Span{Start: from, End: to}, From: from, To: to, Kind: kind, Nodes: nodes, Others: others}
}

var pair = []string{"a", "b"}

// honest has a conflict, a deletion, and the eviction of c.
func honest() *trace.Trace {
	return &trace.Trace{
		Hubs: []string{"hub1", "hub2"},
		Memberships: []trace.Membership{
			{Span: span(0), Kind: trace.Join, Node: "a", Device: "a"},
			{Span: span(1), Kind: trace.Join, Node: "b", Device: "b"},
			{Span: span(2), Kind: trace.Join, Node: "c", Device: "c"},
			{Span: span(150), Kind: trace.Evict, Node: "c", Device: "c", By: "a"},
		},
		Changes: []trace.Change{
			{Call: call(10, "a", trace.Synced), New: base},
			{Call: call(12, "a", trace.Synced), New: junk},
			{Call: call(110, "a", trace.Synced), New: note},
			{Call: call(120, "a", trace.Saved), Old: base, New: left},
			{Call: call(120, "b", trace.Saved), Old: base, New: right},
			{Call: call(130, "b", trace.Synced), Old: junk},
			{Call: call(160, "a", trace.Synced), New: secret},
		},
		Audits: []trace.Audit{
			audit(90, []string{"a", "b", "c"}, base, junk),
			audit(190, pair, note, left, right, secret),
			audit(290, pair, note, left, right, secret),
		},
	}
}

type doctor func(*trace.Trace)

func both(first, second doctor) doctor { return func(t *trace.Trace) { first(t); second(t) } }

func ends(items ...trace.Item) doctor {
	return func(t *trace.Trace) {
		t.Audits[1], t.Audits[2] = audit(190, pair, items...), audit(290, pair, items...)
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

func loses(at time.Duration, node string, old bool) doctor {
	return func(t *trace.Trace) { t.Losses = append(t.Losses, trace.Loss{Span: span(at), Node: node, Old: old}) }
}

func losesWithOthers(at time.Duration, node string, old bool) doctor {
	return both(loses(at, node, old), func(t *trace.Trace) { t.Losses[len(t.Losses)-1].Together = true })
}

func rots(at time.Duration, node string) doctor {
	return both(loses(at, node, false), func(t *trace.Trace) { t.Losses[len(t.Losses)-1].Rot = true })
}

func walls(round int, nodes []string) doctor {
	return func(t *trace.Trace) { t.Walls = []trace.Wall{{Round: round, Nodes: nodes}} }
}

func completes(t *trace.Trace) {
	t.Progress = []trace.Progress{{Span: span(155), States: map[string]string{"c": "complete"}}}
}

// listsAfterEmptying has the fleet listed rightly, after two of three hubs were
// emptied. The first is back at one time, and the third hub at another.
func listsAfterEmptying(firstBack, thirdBack time.Duration) doctor {
	return both(both(loses(205, "hub1", false), loses(210, "hub2", false)), func(t *trace.Trace) {
		t.Hubs = append(t.Hubs, "hub3")
		t.Outages = []trace.Outage{
			outage(204, firstBack, "kill", []string{"hub1"}, nil),
			outage(209, 213, "kill", []string{"hub2"}, nil),
			outage(202, thirdBack, "kill", []string{"hub3"}, nil),
		}
		t.Rosters = []trace.Roster{{Span: span(220), States: map[string]string{"a": "member", "b": "member", "c": "evicted"}}}
	})
}

func suffers(o trace.Outage) doctor {
	return func(t *trace.Trace) { t.Outages = append(t.Outages, o) }
}

func shows(change func(*trace.View)) doctor {
	return func(t *trace.Trace) { change(&t.Audits[1].Views[1]) }
}

func probes(members, recipients []string) doctor {
	return func(t *trace.Trace) {
		t.Probes = append(t.Probes, trace.Probe{
			Call: call(170, "a", trace.OK), Status: trace.Status{State: "member", Members: members}, Envelope: &trace.Envelope{Recipients: recipients},
		})
	}
}

func TestDoctoredRecords(t *testing.T) {
	const none = ""
	three := []string{"a", "b", "c"}
	cutOff := suffers(outage(200, 250, "cut", []string{"b"}, []string{"a"}))
	aDown := suffers(outage(204, 207, "kill", []string{"a"}, nil))
	hubDown := suffers(outage(140, 250, "pause", []string{"hub1"}, nil))
	for _, c := range []struct {
		name, broken string
		doctor       doctor
	}{
		{"the honest record", none, func(*trace.Trace) {}},
		{"a synced file is gone", Durable, ends(left, right, secret)},
		{"so too with its writer's disk", Durable, both(ends(left, right, secret), loses(140, "a", false))},
		{"synced with the others down", Durable, both(suffers(outage(105, 115, "kill", []string{"b"}, nil)), suffers(outage(105, 115, "pause", []string{"c"}, nil)))},
		{"synced while cut off", Durable, suffers(outage(105, 115, "cut", []string{"a"}, []string{"b", "c"}))},
		{"an evicted holder is counted", Durable, shows(func(v *trace.View) { v.Files[0].Envelope.Holders = three })},
		{"one copy after sync", Durable, shows(func(v *trace.View) { v.Files[0].Copies = 1 })},
		{"the last writer wins", Kept, ends(note, left, secret)},
		{"an unsynced edit goes with its disk", none, both(ends(note, left, secret), loses(125, "b", false))},
		{"a deleted file returns", Kept, ends(note, left, right, secret, junk)},
		{"a replaced version returns", Kept, ends(note, left, right, secret, base)},
		{"a file nobody wrote", Right, ends(note, left, right, secret, trace.Item{Path: "ghost", Sum: "g"})},
		{"wrong bytes", Right, reads(115, "b", trace.OK, trace.Item{Path: "note", Sum: "x"})},
		{"a read from the future", Right, reads(105, "b", trace.OK, note)},
		{"its own write is missing", Right, reads(115, "a", trace.Missing, note)},
		{"another's write is still on its way", none, reads(115, "b", trace.Missing, note)},
		{"reads go backwards", Right, both(reads(125, "c", trace.OK, left), reads(127, "c", trace.OK, base))},
		{"an old file is missing", Right, reads(210, "b", trace.Missing, note)},
		{"an empty disk answers", Right, both(both(loses(205, "b", false), cutOff), reads(210, "b", trace.Missing, note))},
		{"an empty disk refuses", none, both(loses(205, "b", false), reads(210, "b", trace.CatchingUp, note))},
		{"an old disk answers", Right, both(loses(205, "b", true), reads(210, "b", trace.OK, base))},
		{"an old disk cannot know", none, both(both(loses(205, "b", true), cutOff), reads(210, "b", trace.OK, base))},
		{"a refill misses a recent file", Right, both(loses(115, "b", false), reads(118, "b", trace.Missing, note))},
		{"an error with no fault", Right, reads(210, "b", trace.Failed, note)},
		{"a member thinks it is out", Right, reads(210, "b", trace.Removed, note)},
		{"a hub forgets an eviction", Right, func(t *trace.Trace) {
			t.Rosters = []trace.Roster{{Span: span(210), States: t.Audits[0].Roster}}
		}},
		{"emptied hubs vouch for each other", Right, listsAfterEmptying(212, 230)},
		{"emptied hubs have met the third", none, listsAfterEmptying(212, 215)},
		{"one hub refills before the next is emptied", none, listsAfterEmptying(207, 230)},
		{"a wrap for the evicted", Sealed, probes(pair, three)},
		{"the thief reads a new file", Sealed, reads(170, "c", trace.OK, secret)},
		{"the thief holds a new file", Sealed, func(t *trace.Trace) { t.Loot = []trace.Loot{{Device: "c", Sums: []string{secret.Sum}}} }},
		{"the thief keeps an old file", none, func(t *trace.Trace) { t.Loot = []trace.Loot{{Device: "c", Sums: []string{note.Sum}}} }},
		{"a removed home is erased", Right, func(t *trace.Trace) { t.Loot = []trace.Loot{{Device: "c"}} }},
		{"the thief's push is taken", Sealed, func(t *trace.Trace) {
			t.Changes = append(t.Changes, trace.Change{Call: call(210, "c", trace.Synced), New: trace.Item{Path: "ransom", Sum: "r"}})
		}},
		{"an eviction is undone", Agreed, probes(three, three)},
		{"the evicted stays", Agreed, shows(func(v *trace.View) { v.Status.Members = three })},
		{"an old phrase evicts", Agreed, shows(func(v *trace.View) { v.Usurped = true })},
		{"two logs", Agreed, shows(func(v *trace.View) { v.Log = []string{"fork"} })},
		{"two digests", Agreed, shows(func(v *trace.View) { v.Status.RecipientDigest = "other" })},
		{"two names for a copy", Agreed, shows(func(v *trace.View) { v.Files[2].Name += "!" })},
		{"slow agreement", Agreed, func(t *trace.Trace) { t.Audits[1].Agreed = 61 * time.Second }},
		{"a stale envelope", Rewrapped, shows(func(v *trace.View) { v.Files[0].Envelope.Recipients = three })},
		{"an old wrap on disk", Rewrapped, shows(func(v *trace.View) { v.OldWraps = 1 })},
		{"a search that finds nothing", Rewrapped, shows(func(v *trace.View) { v.FoundWrap = false })},
		{"plaintext", Opaque, func(t *trace.Trace) { t.Audits[1].Plaintext = []string{"a/store/x"} }},
		{"both copies go together", none, both(ends(left, right, secret), both(losesWithOthers(115, "a", false), losesWithOthers(115, "b", false)))},
		{"others lose their disks together", Durable, both(ends(left, right, secret), both(losesWithOthers(115, "b", false), losesWithOthers(115, "c", false)))},
		{"a survivor had shown it", Durable, both(both(ends(left, right, secret), losesWithOthers(115, "a", false)), reads(112, "b", trace.OK, note))},
		{"an empty disk refills from an old one", none, both(both(losesWithOthers(205, "a", true), losesWithOthers(205, "b", false)), both(aDown, reads(210, "b", trace.Missing, note)))},
		{"two empty disks answer", Right, both(both(losesWithOthers(205, "a", false), losesWithOthers(205, "b", false)), both(aDown, reads(210, "b", trace.Missing, note)))},
		{"catching up for no reason", Right, reads(210, "b", trace.CatchingUp, note)},
		{"damage for no reason", Right, reads(210, "b", trace.Damaged, note)},
		{"damage on an empty disk", Right, both(loses(205, "b", false), reads(210, "b", trace.Damaged, note))},
		{"damage on a rotten disk", none, both(rots(205, "b"), reads(210, "b", trace.Damaged, note))},
		{"a rotten disk lacks a file", Right, both(rots(205, "b"), reads(210, "b", trace.Missing, note))},
		{"a removed device answers again", Right, both(reads(170, "c", trace.Removed, note), reads(175, "c", trace.OK, note))},
		{"synced with no relay", Durable, both(walls(1, three), suffers(outage(105, 115, "kill", []string{"hub1", "hub2"}, nil)))},
		{"an old disk ignores the relay", Right, both(walls(2, pair), both(loses(205, "b", true), reads(210, "b", trace.OK, base)))},
		{"an old disk has no relay", none, both(both(walls(2, pair), hubDown), both(loses(205, "b", true), reads(210, "b", trace.OK, base)))},
		{"accepted by one hub", Durable, both(hubDown, func(t *trace.Trace) { t.Memberships[3].Accepted = true })},
		{"complete without a member", Rewrapped, both(suffers(outage(145, 158, "kill", []string{"b"}, nil)), completes)},
		{"complete with all", none, completes},
		{"a deleted file is not in history", Kept, shows(func(v *trace.View) { v.History = map[string][]string{"junk": {}} })},
		{"a deleted file is in history", none, shows(func(v *trace.View) { v.History = map[string][]string{"junk": {junk.Sum}} })},
		{"stuck", Live, func(t *trace.Trace) { t.Stuck = "sync timed out" }},
		{"an empty run", Live, func(t *trace.Trace) { *t = trace.Trace{} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			record := honest()
			c.doctor(record)
			found := Judge(record)
			if named := slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.broken }); !named && (c.broken != none || found != nil) {
				t.Errorf("got %v, want %q broken", found, c.broken)
			}
		})
	}
}
