package judge

import (
	"time"

	"lockbox/test/trace"
)

var (
	film = trace.Item{Path: "note", Sum: "film"}

	slowCrossing = crosses(note, note, note, note, note, film)
	// In round 1, a deposits a draft, and b does not find it after a sync.
	displaced = all(withDepots, sees(1000, "a", three), cut(1000, 1400, "a", "b", "c"), changes(1310, "a", trace.Saved, none, draft), deposited,
		collects(1350, "hub1"), reads(1360, "b", missing, draft))
	refusedRoom = fits(trace.Saved)
)

// crosses has b read a file of twice the quota, once in each of its turns.
func crosses(shown ...trace.Item) doctor {
	return func(t *trace.Trace) {
		c := trace.Crossing{Old: note, New: film, Size: 200, Quota: 100}
		for i, item := range shown {
			c.Turns = append(c.Turns, trace.Read{Call: call(2100+10*time.Duration(i), "b", ok), Item: item})
		}
		t.Crossings = []trace.Crossing{c}
	}
}

func fits(outcome trace.Outcome) doctor {
	return func(t *trace.Trace) { t.Fits = []trace.Fit{{Call: call(2100, "a", outcome), Size: 1}} }
}

func tight(t *trace.Trace) { t.Tight = []int{1} }

var roomFaults = []fault{
	{"a deposit gives way that nobody has collected", stale, all(displaced, tight, paused(1300, 1400, "c"))},
	{"a large file keeps a small one out", keptOut, refusedRoom},
	{"two quotas take six turns", notCrossed, slowCrossing},
	{"they never cross", notCrossed, crosses(note, note, note, note, note)},
	{"a part is given as the file", halfCrossed, crosses(note, trace.Item{Path: "note", Sum: "fi"}, film)},
	{"the earlier version goes first", halfCrossed, crosses(note, trace.Item{Path: "note"}, film)},
}

var roomExcuses = []excuse{
	{"it had two copies, and the quota was tight", stale, displaced, tight},
	{"it was deposited", keptOut, refusedRoom, fits(ok)},
	{"they took five", notCrossed, slowCrossing, crosses(note, note, note, note, film)},
}
