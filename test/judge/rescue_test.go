package judge

import (
	"time"

	"lockbox/test/trace"
)

var (
	// c is lost at 1450, and d is rescued with what it had.
	rescued = func(t *trace.Trace) {
		t.Rescues = []trace.Rescue{{Node: "d", Of: "c", Before: 1450 * second, Had: listing(note), Got: listing(note)}}
		attempts(1600, trace.Attempt{RightPhrase: true, Approved: true, Code: "1"}, ok)(t)
	}
	rescuedEmpty  = all(rescued, gets())
	rescuedName   = all(rescued, gets(trace.Item{Path: note.Path}))
	rescueRefused = all(rescued, attempts(1610, trace.Attempt{RightPhrase: true, Approved: true}, failed))
	rescuedStale  = all(rescued, changes(1400, "c", trace.Saved, junk, none), gets(note, junk))
	rescuedRansom = all(rescued, changes(1460, "c", trace.Saved, none, ransom), gets(note, ransom))
)

func listing(items ...trace.Item) []trace.Listed {
	all := []trace.Listed{}
	for _, item := range items {
		all = append(all, trace.Listed{Item: item, Size: 1})
	}
	return all
}

func rescue(how func(*trace.Rescue)) doctor { return func(t *trace.Trace) { how(&t.Rescues[0]) } }

func gets(items ...trace.Item) doctor {
	return rescue(func(r *trace.Rescue) { r.Got = listing(items...) })
}

func attempts(at time.Duration, a trace.Attempt, outcome trace.Outcome) doctor {
	a.Call = call(at, "d", outcome)
	return rescue(func(r *trace.Rescue) { r.Attempts = append(r.Attempts, a) })
}

var tooLarge = rescue(func(r *trace.Rescue) { r.Had[0].Size = largestKept + 1 })

var alone = rescue(func(r *trace.Rescue) { r.Alone = true })

// c has deposited a large file for a and b, which are off until the rescue.
var strandedFilm = all(rescued, withDepots, outage(1300, 1700, "stop", []string{"a", "b"}, nil), changes(1400, "c", trace.Saved, none, draft), deposited,
	rescue(func(r *trace.Rescue) { r.Had = listing(draft) }), tooLarge, alone, gets(trace.Item{Path: draft.Path}))

var rescueFaults = []fault{
	{"a deposited file goes with the last member", notRescued, strandedFilm},
	{"a small file goes with the last member", notRescued, all(rescuedEmpty, alone)},
	{"the phrase and an approval are refused", rescueFailed, rescueRefused},
	{"an approval is enough", rescuedUnasked, all(rescued, attempts(1590, trace.Attempt{Approved: true}, ok))},
	{"the phrase is enough", rescuedUnasked, all(rescued, attempts(1590, trace.Attempt{RightPhrase: true}, ok))},
	{"a second run needs a second call", codeChanged, all(rescued, attempts(1610, trace.Attempt{RightPhrase: true, Code: "2"}, failed))},
	{"a name is not listed", notRescued, rescuedEmpty},
	{"nor is that of a large file", notRescued, all(rescuedEmpty, tooLarge)},
	{"a small file cannot be read", notRescued, rescuedName},
	{"it has other bytes", notRescued, all(rescued, gets(redrafted))},
	{"the thief's deletion is taken", notRescued, all(rescuedEmpty, changes(1460, "c", trace.Saved, note, none))},
	{"a deleted file is back", rescuedOld, rescuedStale},
	{"the thief's file is taken", theftRescued, rescuedRansom},
	{"so is the thief's edit", theftRescued, all(rescued, changes(1460, "c", trace.Saved, note, redrafted), gets(redrafted))},
}

var rescueExcuses = []excuse{
	{"it was never deposited", notRescued, strandedFilm, last(func(c *trace.Change) { c.DepositedAt = 0 })},
	{"no member is left to supply it", notRescued, all(rescuedEmpty, tooLarge), alone},
	{"it was interrupted", rescueFailed, rescueRefused, rescue(func(r *trace.Rescue) { r.Attempts[1].Interrupted = true })},
	{"another member had deleted it", notRescued, rescuedEmpty, changes(1400, "b", trace.Saved, note, none)},
	{"it is too large to be kept", notRescued, rescuedName, tooLarge},
	{"the lost device lacked its content", notRescued, rescuedName, rescue(func(r *trace.Rescue) { r.Had[0].Sum = "" })},
	{"the lost device showed it too", rescuedOld, rescuedStale, rescue(func(r *trace.Rescue) { r.Had = listing(note, junk) })},
	{"a later time was given", theftRescued, rescuedRansom, rescue(func(r *trace.Rescue) { r.Before = 1470 * second })},
}
