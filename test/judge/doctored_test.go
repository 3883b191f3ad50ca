package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

const (
	ok      = trace.OK
	missing = trace.Missing
	failed  = trace.Failed
)

var (
	noteGone     = ends(left, right, secret)
	rightGone    = ends(note, left, secret)
	junkBack     = ends(note, left, right, secret, junk)
	cutOff       = cut(2000, 2500, "b", "a")
	hubDown      = paused(1400, 2500, "hub1")
	theft        = changes(1700, "c", trace.Saved, none, ransom)
	ransomIn     = all(theft, ends(note, left, right, secret, ransom))
	forgetful    = lists(map[string]string{"a": "member", "b": "member", "c": "member"})
	sendsStale   = all(restored(1700, "b"), wraps(1710, "b", trace.Sent))
	moved        = trace.Item{Path: "moved", Sum: note.Sum}
	redrafted    = trace.Item{Path: "note", Sum: "n2"}
	build        = trace.Item{Path: "build", Sum: "i"}
	noSpace      = changes(2100, "b", trace.NoSpace, none, ransom)
	noHistory    = says(func(r *trace.Answers) { r.History = map[string][]string{"junk": {}} })
	droppedAlone = all(cutOff, reads(2100, "b", trace.NotHere, note))
	// A cache has dropped an old file, and one of the two other members is out of its reach.
	oneAway  = all(changes(20, "a", trace.Synced, none, ransom), cachedIn(1, "b"), cut(1000, 1090, "b", "a"), reads(1050, "b", trace.NotHere, ransom))
	unpinned = all(cachedIn(1, "b"), pins(note), holding(left, right, secret))
	liedTo   = all(noteGone, lies, cachedIn(1, "a"), cachedIn(1, "b"))
	// Both holders of the note lose their disks, 80 s apart.
	lostInTurn = all(noteGone, heldBy(note, "a", "b"), emptied(1110, "a"), emptied(1190, "b"))
	// The note is on a and c alone when a loses its disk.
	onlyOnC = all(noteGone, heldBy(note, "a", "c"), emptied(1490, "a"))
)

// A fault is a doctored record, and a rule that it has to break.
type fault struct {
	name   string
	rule   Rule
	doctor doctor
}

var faults = slices.Concat(sceneFaults, depotFaults, roomFaults, rescueFaults, []fault{
	{"a synced file is gone", writeLost, noteGone},
	{"so too with its writer's disk", writeLost, all(noteGone, emptied(1400, "a"))},
	{"so too with two others' disks", writeLost, all(noteGone, emptied(1150, "b"), emptied(1150, "c"))},
	{"its holders are emptied 80 s apart", writeLost, lostInTurn},
	{"and only the first of them can take a copy", writeLost, all(lostInTurn, killed(1105, 1400, "c"))},
	{"and nobody named them", writeLost, all(lostInTurn, heldBy(note))},
	{"its last holder comes back with its disk", writeLost, all(onlyOnC, step(1800, trace.Join, "c", "a"))},
	{"the last writer wins", writeLost, rightGone},
	{"a saved edit is gone, with a kill just after", writeLost, all(rightGone, killed(1202, 1203, "b"))},
	{"an edit is gone, with a kill 135 s later", writeLost, all(rightGone, answered(right, ok), killed(1335, 1340, "b"))},
	{"a save replaces what its client never read", writeLost, all(changes(1250, "a", trace.Saved, left, trace.Item{Path: "doc", Sum: "0c"}), ends(note, secret, trace.Item{Path: "doc", Sum: "0c"}))},
	{"a blind deletion takes an edit that had yet to arrive", writeLost, all(rightGone, changes(1201, "a", trace.Saved, left, none),
		last(func(c *trace.Change) { c.Blind = true }), alters(right, func(c *trace.Change) { c.Unshared = 1210 * second }))},
	{"a refused deletion takes effect", writeLost, all(noteGone, changes(1400, "b", trace.CatchingUp, note, none))},
	{"a deletion that found no space takes effect", writeLost, all(noteGone, changes(1400, "b", trace.NoSpace, note, none))},
	{"an append to an unread file is gone", markLost, marked},
	{"so too on a cache", markLost, all(marked, cachedIn(1, "b"))},
	{"a renamed file is back under its old name", namingUndone, renames(note.Path, left.Path)},
	{"a link is gone", namingUndone, renames("", "link")},
	{"so too though another file was renamed", namingUndone, all(renames("", "link"), renames("other", left.Path))},
	{"a device hands over and leaves", writeLost, all(rightGone, step(1400, trace.Leave, "b", "b"), func(t *trace.Trace) { t.Memberships[4].HandedOver = true })},
	{"a setup file is gone", writeLost, all(changes(0, "", trace.Synced, none, ransom), heldBy(ransom, three...))},
	{"a file goes between audits", auditedLost, func(t *trace.Trace) { t.Audits[2] = audit(2900, pair, note, left, secret) }},
	{"a survivor had shown it", shownLost, all(noteGone, emptied(1150, "a"), emptied(1150, "c"), reads(1120, "b", ok, note))},
	{"a deleted file is not in history", historyLost, says(func(r *trace.Answers) { r.History = map[string][]string{"junk": {}} })},
	{"an evicted holder is counted", oneCopy, inspects(trace.Envelope{Copies: 2, Holders: three})},
	{"an ignored file is gone", ignoredLost, savesIgnored},
	{"so too with its device's store", ignoredLost, all(savesIgnored, emptied(1400, "b"))},
	{"one liar costs a file", writeLost, liedTo},
	{"a liar and a lost disk cost a whole device's file", writeLost, all(noteGone, lies, cachedIn(1, "b"), emptied(1150, "b"))},
	{"a file is on one disk", oneCopy, holding(left, right, secret)},
	{"a pinned file is dropped", pinLost, unpinned},
	{"one copy after sync", oneCopy, inspects(trace.Envelope{Copies: 1})},
	{"unsynced after sync", oneCopy, says(func(r *trace.Answers) { r.Status.Unsynced = 1 })},

	{"synced with the others down", syncedAlone, all(killed(1050, 1150, "b"), paused(1050, 1150, "c"))},
	{"synced while cut off", syncedAlone, cut(1050, 1150, "a", "b", "c")},
	{"synced during two faults in a row", syncedAlone, all(alters(note, func(c *trace.Change) { c.SyncedAt = 1140 * second }), cut(1050, 1120, "a", "b", "c"), killed(1110, 1150, "b", "c"))},
	{"synced on a holder out of reach", syncedAlone, all(heldBy(note, "a", "b"), killed(1050, 1150, "b"))},
	{"synced on its writer alone", syncedAlone, heldBy(note, "a")},
	{"synced with no relay", syncedAlone, all(walls(1, three), killed(1050, 1150, hubs...))},
	{"accepted by one hub", acceptedAlone, all(hubDown, accepted)},
	{"a file nobody wrote", invented, ends(note, left, right, secret, trace.Item{Path: "ghost", Sum: "g"})},
	{"wrong bytes", invented, reads(1150, "b", ok, trace.Item{Path: "note", Sum: "x"})},
	{"a read from the future", invented, reads(1085, "b", ok, note)},
	{"another file's bytes", invented, reads(1150, "b", ok, trace.Item{Path: "doc", Sum: note.Sum})},
	{"another file's bytes, written 15 s later", invented, reads(1085, "b", ok, trace.Item{Path: "doc", Sum: note.Sum})},
	{"a file is read before its move", invented, all(changes(1400, "a", trace.Saved, note, moved), reads(1300, "a", ok, moved))},
	{"its own write is missing", stale, reads(1150, "a", missing, note)},
	{"its own edit is not shown", stale, reads(1250, "a", ok, base)},
	{"reads go backwards", stale, all(reads(1250, "c", ok, left), reads(1270, "c", ok, base))},
	{"so too over a kill", stale, all(reads(1250, "c", ok, left), killed(1255, 1260, "c"), reads(1270, "c", ok, base))},
	{"an old file is missing", stale, reads(2100, "b", missing, note)},
	{"an old file cannot be deleted", stale, changes(2100, "b", missing, note, none)},
	{"a file goes with its conflict copy", stale, all(changes(2050, "a", trace.Saved, right, none), last(func(c *trace.Change) { c.Copy = true }), reads(2100, "b", missing, left))},
	{"an empty disk answers", stale, all(emptied(2050, "b"), cutOff, reads(2100, "b", missing, note))},
	{"an old disk answers", stale, all(restored(2050, "b"), reads(2100, "b", ok, base))},
	{"an old disk ignores the relay", stale, all(walls(2, pair), restored(2050, "b"), reads(2100, "b", ok, base))},
	{"a refill misses a recent file", stale, all(emptied(1150, "b"), reads(1180, "b", missing, note))},
	{"a rotten disk lacks a file", stale, all(rots(2050, "b"), reads(2100, "b", missing, note))},
	{"an error in a short pause", needlessError, all(reads(2100, "b", failed, note), paused(2090, 2110, "b"))},
	{"an error with no fault", needlessError, reads(2100, "b", failed, note)},
	{"a member thinks it is out", needlessError, reads(2100, "b", trace.Removed, note)},
	{"damage on an empty disk", needlessError, all(emptied(2050, "b"), reads(2100, "b", trace.Damaged, note))},
	{"content is absent with all in reach", needlessError, all(cachedIn(2, "b"), reads(2100, "b", trace.NotHere, note))},
	{"a device with no cache has dropped a file", needlessError, droppedAlone},
	{"so too with its own save", needlessError, all(cut(1100, 1190, "a", "b"), reads(1150, "a", trace.NotHere, note))},
	{"a pinned file is not here", needlessError, all(droppedAlone, cachedIn(2, "b"), pins(note))},
	{"a file is out of reach with one member", needlessError, oneAway},
	{"so too, after an edit that was never synced", needlessError, all(oneAway, changes(1030, "a", trace.Saved, ransom, trace.Item{Path: ransom.Path, Sum: "r2"}))},
	{"a locked device answers", whileLocked, all(outage(2050, 2150, trace.Lock, []string{"b"}, nil), reads(2100, "b", ok, note))},
	{"no space long after the disk was full", needlessError, all(noSpace, filled(2050, "b"))},
	{"nowhere to put a file", needlessError, changes(2100, "b", missing, none, ransom)},
	{"a removed device answers again", unlocked, all(reads(1700, "c", trace.Removed, note), reads(1750, "c", ok, note))},
	{"status counts other files", miscounted, says(func(r *trace.Answers) { r.Status.Files++ })},
	{"damage after a sync", miscounted, says(func(r *trace.Answers) { r.Damaged = 1 })},
	{"a hub forgets an eviction", staleRoster, forgetful},
	{"emptied hubs vouch for each other", guessedRoster, listsAfterEmptying(2120, 2300)},
	{"a removed home is erased", homeErased, loot()},
	{"a daemon crashes", stopped, func(t *trace.Trace) { t.Crashes = []trace.Call{call(1400, "b", failed)} }},
	{"the run is stuck", stopped, func(t *trace.Trace) { t.Stuck = "sync timed out" }},
	{"an empty run", stopped, func(t *trace.Trace) { *t = trace.Trace{} }},

	{"two names for a copy", foldersDiffer, shows(func(v *trace.View) { v.Files[2].Name += "!" })},
	{"a member cannot list", foldersDiffer, shows(func(v *trace.View) { v.Err = "it is not running" })},
	{"a deleted file returns", cameBack, junkBack},
	{"a replaced version returns", cameBack, ends(note, left, right, secret, base)},
	{"a moved file stays", cameBack, all(changes(1400, "b", trace.Synced, note, moved), ends(note, moved, left, right, secret))},
	{"a device that never stopped has not seen a file from before the run", notAsLeft,
		all(changes(1400, "a", trace.Saved, none, redrafted), ends(redrafted, note, left, right, secret), alters(note, func(c *trace.Change) { c.Node = "" }))},
	{"its writer was killed once the file was durable", notAsLeft, all(noteGone, killed(1400, 1410, "a"))},
	{"its writer had lost a disk in an earlier round", notAsLeft, all(noteGone, emptied(500, "a"))},
	{"a conflict with oneself", notAsLeft, all(changes(1400, "a", trace.Saved, none, redrafted), ends(redrafted, note, left, right, secret))},

	{"slow agreement", slowAgreement, func(t *trace.Trace) { t.Audits[1].Agreed = 61 * second }},
	{"a member hears after 70 s", slowAgreement, hearsAt(1570)},
	{"a member has no log for 70 s", noLog, blankUntil(2170)},
	{"an eviction is accepted after 70 s", slowEviction, acceptedAfter(70)},
	{"so it is with one of three hubs down", slowEviction, all(inTwoSites, acceptedAfter(70), paused(1600, 1900, "hub3"))},
	{"or one of three sites", slowEviction, all(acceptedAfter(70), inThreeSites, paused(1600, 1900, "hub1", "hub4"))},
	{"or a keeper and others elsewhere", slowEviction, all(acceptedAfter(70), inThreeSites, paused(1600, 1900, "hub1", "hub5", "hub6"))},
	{"two logs", logsDiffer, says(func(r *trace.Answers) { r.Records = []string{"fork"} })},
	{"two digests", logsDiffer, shows(func(v *trace.View) { v.Log = "other" })},
	{"the evicted stays", wrongMembers, shows(func(v *trace.View) { v.Members["c"] = "c" })},
	{"a member has an old key", wrongMembers, func(t *trace.Trace) { t.Memberships[1].Device = "new" }},
	{"a member is still catching up", wrongMembers, says(func(r *trace.Answers) { r.Status.State = "catching-up" })},
	{"a member is not audited", wrongMembers, func(t *trace.Trace) { t.Audits[1].Views = t.Audits[1].Views[:1] }},
	{"the hubs list the evicted", wrongMembers, func(t *trace.Trace) { t.Audits[1].Roster["c"] = "member" }},
	{"a thief's join counts", wrongMembers, all(step(1700, trace.Void, "x", "c"), shows(func(v *trace.View) { v.Members["x"] = "x" }))},
	{"an eviction is undone", evictionUndid, sees(1700, "a", three)},
	{"an old phrase evicts", usurped, says(func(r *trace.Answers) { r.Usurped = true })},

	{"plaintext", plaintext, func(t *trace.Trace) { t.Audits[1].Plaintext = []string{"a/store/x"} }},
	{"an ignored file is synced", ignoredLeft, all(savesIgnored, ends(note, left, right, secret, build))},
	{"an ignored file is on another device", ignoredLeft, all(savesIgnored, func(t *trace.Trace) { t.Audits[1].Views[0].Ignored = []trace.Item{build} })},
	{"a wrap for the evicted", bannedWrap, wraps(1700, "a", "stored")},
	{"so too after a restart", bannedWrap, all(killed(1650, 1660, "a"), sees(1670, "a", three), wraps(1700, "a", trace.Sent))},
	{"a restored device sends a wrap for the evicted", sentUnasked, sendsStale},
	{"so too with one hub down", sentUnasked, all(sendsStale, hubDown)},
	{"the thief reads a new file", leaked, reads(1700, "c", ok, secret)},
	{"the thief holds a new file", leaked, loot(secret.Sum)},
	{"the thief holds a new file's key", leaked, all(alters(secret, func(c *trace.Change) { c.Keys = []string{"k"} }), loot("k"))},
	{"the thief's push is called synced", intruded, changes(2100, "c", trace.Synced, none, ransom)},
	{"a member is named as its holder", intruded, all(theft, answered(ransom, trace.Synced), heldBy(ransom, "c", "b"))},
	{"the thief's save is in the folder", intruded, ransomIn},
	{"a member reads it", intruded, all(theft, reads(1710, "b", ok, ransom))},
	{"a device is emptied later", intruded, all(ransomIn, emptied(1800, "b"))},
	{"it is emptied after it took the save, with no hub", intruded, all(ransomIn, arrives(1710, "b"), emptied(1800, "b"), killed(1750, 1850, hubs...))},
	{"an accomplice's save gets in", intruded, all(step(1650, trace.Void, "x", "c"), changes(1700, "x", trace.Saved, none, ransom), arrives(1710, "a"))},

	{"a slow rewrap", slowRewrap, func(t *trace.Trace) { t.Audits[1].Rewrapped = 11 * time.Minute }},
	{"a stale envelope", wrongWraps, shows(func(v *trace.View) { v.Wraps = [][]string{three} })},
	{"an envelope of an old epoch", wrongWraps, inspects(trace.Envelope{Copies: 2, Epoch: "old"})},
	{"a file with no envelope", wrongWraps, shows(func(v *trace.View) { v.Envelopes-- })},
	{"an old wrap on disk", wrongWraps, says(func(r *trace.Answers) { r.OldWraps = 1 })},
	{"a search that finds nothing", wrongWraps, says(func(r *trace.Answers) { r.FoundWrap = false })},
	{"a false claim", falseClaim, claims(1520, "b")},
	{"complete without a member", falseComplete, all(killed(1450, 1580, "b"), completes)},
	{"so too if its hub was cut off with it", falseComplete, all(outage(1450, 1580, "cut", []string{"b", "hub1"}, []string{"a", "hub2", trace.Admin}), completes)},
})

// An excuse is a record that breaks a rule, and an addition after which it does not.
type excuse struct {
	name          string
	rule          Rule
	fault, excuse doctor
}

var excuses = slices.Concat(sceneExcuses, depotExcuses, roomExcuses, rescueExcuses, []excuse{
	{"it was deleted", writeLost, noteGone, changes(1400, "b", trace.Saved, note, none)},
	{"a deletion got no answer", writeLost, noteGone, changes(1400, "b", failed, note, none)},
	{"the mark is there", markLost, marked, func(t *trace.Trace) { t.Audits[1].Marks, t.Audits[2].Marks = []string{"m"}, []string{"m"} }},
	{"unsynced, the mark went with its disk", markLost, marked, emptied(1450, "b")},
	{"the link was renamed", namingUndone, renames("", "link"), renames("link", note.Path)},
	{"unsynced, the link went with its disk", namingUndone, renames("", "link"), emptied(1450, "b")},
	{"it was replaced", writeLost, noteGone, all(changes(1400, "b", trace.Saved, note, redrafted), ends(redrafted, left, right, secret))},
	{"it has another name", writeLost, noteGone, ends(moved, left, right, secret)},
	{"the save failed", writeLost, rightGone, answered(right, failed)},
	{"unsynced, it went with its disk", writeLost, rightGone, emptied(1250, "b")},
	{"unsynced, it left with its device", writeLost, rightGone, step(1400, trace.Leave, "b", "b")},
	{"its device was killed before it was durable", writeLost, all(rightGone, answered(right, ok)), killed(1203, 1210, "b")},
	{"its device was frozen until it was killed", writeLost, all(rightGone, answered(right, ok), killed(1300, 1310, "b")), paused(1202, 1300, "b")},
	{"it is a thief's", writeLost, changes(1700, "a", trace.Saved, none, ransom), last(func(c *trace.Change) { c.Node = "c" })},
	{"both holders went together", writeLost, all(noteGone, heldBy(note, "a", "b"), emptied(1150, "a")), emptied(1170, "b")},
	{"two that may have held it went together", writeLost, all(noteGone, emptied(1150, "a")), emptied(1150, "c")},
	{"nobody was in reach between the losses", writeLost, lostInTurn, cut(1120, 1170, "b", "a", "c")},
	{"the transfer took too long", writeLost, lostInTurn, all(func(t *trace.Trace) { t.Mbit = 1 }, alters(note, func(c *trace.Change) { c.Size = 10 << 20 }))},
	{"the new holders were lost too", writeLost, lostInTurn, all(emptied(1190, "a"), emptied(1190, "c"))},
	{"its other holder was evicted", writeLost, all(onlyOnC, heldBy(note, "a", "b")), heldBy(note, "a", "c")},
	{"it came before a blind deletion", writeLost, all(rightGone, changes(1201, "a", trace.Saved, left, none)), last(func(c *trace.Change) { c.Blind = true })},
	{"a destroyed machine may have changed it", writeLost, noteGone, unrecorded("note")},
	{"every member lost its disk", auditedLost, func(t *trace.Trace) { t.Audits[2] = audit(2900, pair) }, all(emptied(2100, "a"), emptied(2100, "b"))},
	{"the one that showed it lost its disk", shownLost, all(noteGone, reads(1120, "b", ok, note)), emptied(1150, "b")},
	{"an ignored file is on its device", ignoredLost, savesIgnored, func(t *trace.Trace) {
		t.Audits[1].Views[1].Ignored, t.Audits[2].Views[1].Ignored = []trace.Item{build}, []trace.Item{build}
	}},
	{"an ignored file went with the whole home", ignoredLost, savesIgnored, loses(trace.Loss{Span: span(1400), Node: "b", Whole: true})},
	{"a liar's fellow lost its disk", writeLost, liedTo, emptied(1150, "b")},
	{"its second holder lied", writeLost, all(noteGone, emptied(1110, "a")), lies},
	{"each file is on two disks", oneCopy, holding(left, right, secret), holding(note, left, right, secret)},
	{"the pin went with the disk", pinLost, unpinned, emptied(1400, "b")},
	{"a cache keeps no history", historyLost, noHistory, cachedIn(1, "b")},
	{"it was deleted on a full disk", historyLost, all(noHistory, alters(none, func(c *trace.Change) { c.Span = span(1300) })), filled(1300, "b")},
	{"the survivor had only listed it", shownLost, all(noteGone, reads(1120, "b", ok, note)), func(t *trace.Trace) { t.Reads[0].Listed = true }},
	{"history went with the disk", historyLost, says(func(r *trace.Answers) { r.History = map[string][]string{"junk": {}} }), emptied(1400, "b")},

	{"it was called synced after the heal", syncedAlone, cut(1050, 1150, "a", "b", "c"), alters(note, func(c *trace.Change) { c.SyncedAt = 1151 * second })},
	{"a hub relays", syncedAlone, all(walls(1, three), killed(1050, 1150, hubs...)), func(t *trace.Trace) { t.Outages[0].Nodes = hubs[:1] }},
	{"there is one hub", acceptedAlone, all(hubDown, accepted), func(t *trace.Trace) { t.Hubs = hubs[1:] }},
	{"the writer's clock is ahead", invented, func(t *trace.Trace) {
		reads(1085, "a", ok, note)(t)
		r := &t.Reads[len(t.Reads)-1]
		alters(note, func(c *trace.Change) { r.Start, r.End = c.Start-Slack, c.Start-Slack })(t)
	}, func(t *trace.Trace) { t.Reads[len(t.Reads)-1].Node, t.Skew = "b", Slack }},
	{"they are on two machines", invented, func(t *trace.Trace) {
		reads(1085, "b", ok, note)(t)
		r := &t.Reads[len(t.Reads)-1]
		alters(note, func(c *trace.Change) { r.Start, r.End = c.Start-Slack, c.Start-Slack })(t)
	}, func(t *trace.Trace) { t.Skew = Slack }},
	{"an edit followed a move", invented, all(changes(1400, "a", trace.Saved, note, redrafted), reads(1450, "a", ok, trace.Item{Path: "moved", Sum: redrafted.Sum})), changes(1400, "b", trace.Saved, note, moved)},
	{"a destroyed machine may have written it", invented, reads(1150, "b", ok, trace.Item{Path: "note", Sum: "x"}), unrecorded("note")},
	{"another's write is still on its way", stale, reads(1150, "a", missing, note), func(t *trace.Trace) { t.Reads[0].Node = "b" }},
	{"someone is deleting it", stale, reads(1150, "a", missing, note), changes(1150, "b", failed, note, none)},
	{"another move of it may have won", stale, all(changes(1400, "a", trace.Saved, note, moved), reads(1450, "a", missing, moved)), changes(1400, "b", trace.Saved, note, trace.Item{Path: "there", Sum: note.Sum})},
	{"what it showed went with its disk", stale, all(reads(1250, "c", ok, left), reads(1270, "c", ok, base)), restored(1260, "c")},
	{"its save was not yet durable", stale, all(answered(left, ok), reads(1250, "a", ok, base)), killed(1202, 1210, "a")},
	{"an old disk cannot know", stale, all(restored(2050, "b"), reads(2100, "b", ok, base)), cutOff},
	{"an old disk has no relay", stale, all(walls(2, pair), restored(2050, "b"), reads(2100, "b", ok, base)), hubDown},
	{"an empty disk refills from an old one", stale, all(emptied(2050, "b"), killed(2040, 2070, "a"), reads(2100, "b", missing, note)), restored(2050, "a")},
	{"a refill lacks a member", stale, all(emptied(1150, "b"), reads(1180, "b", missing, note)), killed(1140, 1190, "a")},
	{"it was removed a round before", stale, reads(2100, "b", missing, note), func(t *trace.Trace) { t.Reads[0].Node = "c" }},
	{"its daemon was down", needlessError, reads(2100, "b", failed, note), killed(2090, 2110, "b")},
	{"its client gave up during a pause", needlessError, all(reads(2100, "b", failed, note), paused(2090, 2110, "b")), func(t *trace.Trace) { t.Reads[0].End += 5 * second }},
	{"it was being removed", needlessError, reads(2100, "b", trace.Removed, note), step(2100, trace.Evict, "b", "a")},
	{"it catches up just after a start", needlessError, all(killed(2010, 2020, "b"), reads(2100, "b", trace.CatchingUp, note)), killed(2080, 2090, "b")},
	{"a member has been away since its start", needlessError, all(killed(2010, 2020, "b"), reads(2100, "b", trace.CatchingUp, note)), killed(2010, 2090, "a")},
	{"it catches up after a loss", needlessError, reads(2100, "b", trace.CatchingUp, note), emptied(2050, "b")},
	{"its disk is full", needlessError, noSpace, filled(2098, "b")},
	{"it has a cache, and both holders are away", needlessError, oneAway, paused(1040, 1060, "c")},
	{"one holder is away, and the other lies", needlessError, oneAway, lies},
	{"it has a cache, and the file is being replaced", needlessError, oneAway, changes(1048, "c", trace.Saved, ransom, trace.Item{Path: ransom.Path, Sum: "r2"})},
	{"it has a cache, and a new file's writer is away", needlessError, oneAway, alters(ransom, func(c *trace.Change) { c.Call = call(1001, "a", trace.Saved) })},
	{"a thief's old home had yet to refill", homeErased, loot(), restored(1800, "c")},
	{"its content was erased, and a holder is away", needlessError, all(emptied(2050, "b"), reads(2100, "b", trace.Damaged, note)), cutOff},
	{"a removed device never had a file", homeErased, loot(), func(t *trace.Trace) { t.Loot[0].Node = "x" }},
	{"its disk is rotten", needlessError, reads(2100, "b", trace.Damaged, note), rots(2050, "b")},
	{"it has forgotten its removal", unlocked, all(reads(1700, "c", trace.Removed, note), reads(1750, "c", ok, note)), restored(1720, "c")},
	{"it has rejoined", unlocked, all(reads(1700, "c", trace.Removed, note), reads(1750, "c", ok, note)), step(1720, trace.Join, "c", "a")},
	{"every hub was emptied", staleRoster, forgetful, all(emptied(2100, "hub1"), emptied(2100, "hub2"))},
	{"emptied hubs have met the third", guessedRoster, listsAfterEmptying(2120, 2300), listsAfterEmptying(2120, 2150)},
	{"one hub refills before the next is emptied", guessedRoster, listsAfterEmptying(2120, 2300), listsAfterEmptying(2070, 2300)},

	{"the deletion went with its disk", cameBack, all(junkBack, answered(none, trace.Saved)), emptied(1350, "b")},
	{"the deletion went with an evicted device", cameBack, all(junkBack, answered(none, trace.Saved)), alters(none, func(c *trace.Change) { c.Node = "c" })},
	{"a blind deletion may have met another version", cameBack, all(junkBack, changes(1290, "a", trace.Saved, none, trace.Item{Path: "junk", Sum: "j2"})), alters(none, func(c *trace.Change) { c.Blind = true })},
	{"its writer was killed before it was durable", notAsLeft, all(noteGone, answered(note, ok)), killed(1102, 1110, "a")},
	{"its writer was refilling", notAsLeft, noteGone, emptied(1050, "a")},
	{"its name had been moved away from", notAsLeft, all(changes(1400, "a", trace.Saved, none, redrafted), ends(redrafted, moved, left, right, secret), func(t *trace.Trace) { t.Audits[1].Views[0].Files[0].Name += " copy" }), changes(1350, "a", trace.Saved, note, moved)},
	{"two of its programs edited it at once", notAsLeft,
		all(changes(1400, "a", trace.Saved, note, redrafted), changes(1410, "a", trace.Saved, note, trace.Item{Path: "note", Sum: "n3"}), ends(redrafted, trace.Item{Path: "note", Sum: "n3"}, left, right, secret)),
		last(func(c *trace.Change) { c.Start = 1400 * second })},
	{"it was there before the run, and its writer never saw it", notAsLeft,
		all(changes(1400, "a", trace.Saved, none, redrafted), ends(redrafted, note, left, right, secret)),
		all(alters(note, func(c *trace.Change) { c.Node = "" }), killed(1350, 1360, "a"))},
	{"its writer was lost", notAsLeft, noteGone, emptied(1400, "a")},
	{"another device changed it", notAsLeft, noteGone, changes(1050, "b", trace.Saved, none, redrafted)},

	{"a log comes within a minute", noLog, blankUntil(2170), blankUntil(2155)},
	{"a hub was out of its reach", noLog, blankUntil(2170), cut(2090, 2120, "b", "hub1")},
	{"every hub had been emptied", noLog, blankUntil(2170), all(emptied(2000, "hub1"), emptied(2000, "hub2"))},
	{"the admin was cut off", slowEviction, acceptedAfter(70), cut(1690, 1720, trace.Admin, "hub1")},
	{"two keepers were down", slowEviction, all(acceptedAfter(70), inThreeSites), paused(1600, 1900, "hub1", "hub2")},
	{"it hears within a minute", slowAgreement, hearsAt(1570), hearsAt(1555)},
	{"it was out of reach", slowAgreement, hearsAt(1570), cut(1490, 1520, "b", "a")},
	{"there was another step", slowAgreement, hearsAt(1570), step(1530, trace.Try, "c", "a")},
	{"a step came from afar", slowAgreement, hearsAt(1570), all(step(1400, trace.Try, "c", trace.Admin), cut(1390, 1540, trace.Admin, "a", "b"))},
	{"a join may go either way", wrongMembers, step(1700, trace.Join, "x", "a"), step(1700, trace.Doubt, "x", "a")},
	{"the eviction went with the disk", evictionUndid, sees(1700, "a", three), restored(1650, "a")},
	{"the key has rejoined", evictionUndid, sees(1700, "a", three), step(1690, trace.Join, "c", "a")},

	{"the rules had yet to reach a home from an earlier release", ignoredLeft, all(savesIgnored, ends(note, left, right, secret, build), emptied(1290, "b")), func(t *trace.Trace) { t.Upgraded = true }},
	{"it has yet to hear", bannedWrap, wraps(1520, "b", trace.Sent), hearsAt(1530)},
	{"it has to see the eviction anew", bannedWrap, wraps(1700, "a", "stored"), restored(1650, "a")},
	{"a rejoin lifts the ban", bannedWrap, all(sees(1695, "a", three), wraps(1700, "a", "stored")), step(1690, trace.Join, "c", "a")},
	{"no hub is in reach", sentUnasked, sendsStale, cut(1690, 1705, "b", hubs...)},
	{"the hubs were emptied", sentUnasked, sendsStale, all(emptied(1600, "hub1"), emptied(1600, "hub2"))},
	{"the hubs were never told", sentUnasked, sendsStale, cut(1490, 1800, "a", hubs...)},
	{"nothing left the device", sentUnasked, sendsStale, func(t *trace.Trace) { t.Wraps[0].Way = "stored" }},
	{"the thief keeps an old file", leaked, loot(secret.Sum), loot(note.Sum)},
	{"its writer had lost the eviction", leaked, loot(secret.Sum), restored(1550, "a")},
	{"a member had yet to hear", intruded, ransomIn, hearsAt(1705)},
	{"an emptied member could not ask", intruded, ransomIn, all(emptied(1800, "b"), killed(1750, 1850, hubs...))},
	{"the thief has rejoined", intruded, ransomIn, step(1800, trace.Join, "c", "a")},

	{"a removed device need not rewrap", falseClaim, claims(1520, "b"), claims(1520, "c")},
	{"a hub brought its word", falseComplete, all(cut(1450, 1580, "b", "a", "hub1", "hub2", trace.Admin), completes), func(t *trace.Trace) { t.Outages[0].Others = []string{"a", "hub2", trace.Admin} }},
	{"the member was evicted too", falseComplete, all(killed(1450, 1580, "b"), completes), step(1520, trace.Evict, "b", "a")},
	{"the member was back in time", falseComplete, all(killed(1450, 1580, "b"), completes), func(t *trace.Trace) { t.Outages[0].To = 1540 * second }},
})
