package judge

import (
	"time"

	"lockbox/test/trace"
)

var (
	draft = trace.Item{Path: "draft", Sum: "d"}

	// c has deposited a draft shortly before it is evicted.
	lastWork = all(withDepots, sees(1000, "c", three), changes(1490, "c", trace.Saved, none, draft), deposited)
	// It is asked for, and never turns up.
	unrecovered = all(lastWork, recovers(1700, "a", 1500))
	// b has deposited one, and loses its disk.
	authorEmptied = all(withDepots, changes(2100, "b", trace.Saved, none, draft), deposited, emptied(2200, "b"))
	// a and b never meet between a's save and its being called synced.
	neverMet = all(cut(2000, 2800, "a", "b", "c"), changes(2100, "a", trace.Synced, none, draft), last(func(c *trace.Change) { c.SyncedAt = 2700 * second }))
	// a has deposited a draft. b syncs, and does not find it.
	uncollected = all(withDepots, cut(2000, 2800, "a", "b", "c"), changes(2100, "a", trace.Saved, none, draft), deposited,
		collects(2200, "hub1"), reads(2300, "b", missing, draft))
	hubsInTurn = all(unrecovered, emptied(1560, "hub1"), emptied(1620, "hub2"))
	stray      = all(lastWork, admits(1600, "b"))
)

func withDepots(t *trace.Trace) { t.Depots = true }

func inTwoSites(t *trace.Trace) {
	t.Hubs, t.Sites = []string{"hub1", "hub2", "hub3"}, map[string]string{"hub1": "west", "hub2": "west", "hub3": "east"}
}

var deposited = last(func(c *trace.Change) { c.DepositedAt = c.End })

func recovers(at time.Duration, node string, before time.Duration) doctor {
	return func(t *trace.Trace) {
		t.Recoveries = []trace.Recovery{{Call: call(at, node, ok), Of: "c", Before: before * second}}
	}
}

func collects(at time.Duration, from ...string) doctor {
	return func(t *trace.Trace) { t.Collections = []trace.Collection{{Call: call(at, "b", ok), Hubs: from}} }
}

func admits(at time.Duration, node string) doctor {
	return func(t *trace.Trace) {
		t.Admissions = append(t.Admissions, trace.Arrival{At: at * second, Node: node, Change: len(t.Changes) - 1})
	}
}

func keepsSlip(at time.Duration, key string) doctor {
	return func(t *trace.Trace) { t.Slips = []trace.Slip{{Span: span(at), Hub: "hub1", Key: key}} }
}

func handsOut(at time.Duration) doctor {
	return func(t *trace.Trace) { t.Handouts = []trace.Handout{{Span: span(at), Hub: "hub1", Node: "c"}} }
}

var depotFaults = []fault{
	{"a lost laptop's last work cannot be recovered", depositLost, unrecovered},
	{"no depot answered, and one still has it", notRecovered, all(unrecovered, func(t *trace.Trace) { t.Recoveries[0].StillHeld = true })},
	{"a deposit goes with its author's disk", depositLost, authorEmptied},
	{"and with one hub's, a minute after it was made", depositLost, all(authorEmptied, emptied(2160, "hub1"))},
	{"or with one site's", depositLost, all(authorEmptied, inTwoSites, emptied(2160, "hub1"), emptied(2160, "hub2"))},
	{"or with every hub's, a minute apart", depositLost, hubsInTurn},
	{"a sync has not brought a deposit", stale, uncollected},
	{"a depot counts as the second member", syncedAlone, all(neverMet, withDepots, paused(2000, 2800, "b"))},
	{"the second member came before the deposit", syncedAlone, all(neverMet, withDepots, cut(2000, 2400, "a", hubs...), paused(2300, 2800, "b"))},
	{"each reached only the hub on its own side", syncedAlone, all(neverMet, withDepots, cut(2000, 2800, "a", "hub2"), cut(2000, 2800, "hub1", "hub2", "b", "c"))},
	{"a deposit goes with a member that had none of it", depositLost, all(unrecovered, paused(0, 1600, "b"), emptied(1600, "b"))},
	{"its word cannot have come back", syncedAlone, all(neverMet, withDepots, paused(2000, 2400, "b"), cut(2300, 2800, "a", hubs...))},
	{"a slip outlasts an eviction by 11 minutes", slipKept, keepsSlip(2160, "c")},
	{"a depot answers an evicted device", handedOut, handsOut(1520)},
	{"an emptied one does so before it has asked", handedOut, all(emptied(1510, "hub1"), handsOut(1520))},
	{"a parcel from before the eviction gets in after it", takenUnasked, stray},
	{"and is then passed on", takenUnasked, all(stray, admits(1601, "a"))},
	{"it was asked for only later", takenUnasked, all(stray, recovers(1700, "b", 1500))},
	{"only older work was asked for", takenUnasked, all(stray, recovers(1599, "b", 1400))},
}

var depotExcuses = []excuse{
	{"it was recovered", depositLost, unrecovered, ends(note, left, right, secret, draft)},
	{"nobody asked for it", depositLost, unrecovered, recovers(1700, "a", 1400)},
	{"it was never called deposited", depositLost, unrecovered, last(func(c *trace.Change) { c.DepositedAt = 0 })},
	{"its depot was emptied at once", depositLost, unrecovered, emptied(1493, "hub1")},
	{"its depot had been cut off", depositLost, all(unrecovered, emptied(1600, "hub1")), cut(1400, 1650, "hub1", "hub2")},
	{"every depot was emptied", depositLost, all(unrecovered, emptied(1600, "hub1")), emptied(1600, "hub2")},
	{"the first had not refilled", depositLost, hubsInTurn, cut(1550, 1650, "hub1", "hub2")},
	{"it said that no depot had answered", stale, uncollected, collects(2200)},
	{"that depot had not been passed it", stale, uncollected, cut(2000, 2800, "hub1", "hub2")},
	{"the other member was lost too", depositLost, authorEmptied, emptied(2200, "a")},
	{"a depot went between them", syncedAlone, neverMet, all(withDepots, paused(2000, 2400, "b"), paused(2200, 2600, "a"))},
	{"its ten minutes are not over", slipKept, keepsSlip(2160, "c"), keepsSlip(2090, "c")},
	{"it is a member's", slipKept, keepsSlip(2160, "c"), keepsSlip(2160, "b")},
	{"the hub heard late", slipKept, keepsSlip(2160, "c"), paused(1400, 1700, "hub1")},
	{"the hub had not heard", handedOut, handsOut(1520), cut(1400, 1700, "hub1", "a")},
	{"every hub had forgotten", handedOut, all(emptied(1510, "hub1"), handsOut(1520)), emptied(1510, "hub2")},
	{"its owner asked", takenUnasked, stray, recovers(1599, "b", 1500)},
	{"a member had taken it in time", takenUnasked, stray, admits(1495, "a")},
	{"the device had not heard", takenUnasked, stray, hearsAt(1650)},
}
