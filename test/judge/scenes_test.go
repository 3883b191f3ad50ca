package judge

import (
	"time"

	"lockbox/test/trace"
)

var (
	tax      = trace.Item{Path: "papers/tax", Sum: "t"}
	taxEdit  = trace.Item{Path: tax.Path, Sum: "t2"}
	taxSpoil = trace.Item{Path: tax.Path, Sum: "x"}
	demand   = trace.Item{Path: "papers/pay", Sum: "p"}
	alias    = trace.Item{Path: "alias", Sum: note.Sum}
	aliasOld = trace.Item{Path: alias.Path, Sum: "n0"}
	noteCopy = trace.Item{Path: note.Path, Sum: "n1"}

	undoLeaves = func(items ...trace.Item) doctor { return all(raided, adds(1, items...), adds(2, items...)) }
	undoLacks  = all(undoLeaves(tax), func(t *trace.Trace) { t.Undos[0].Calls = []trace.Call{call(1550, "a", trace.NotHere)} })
	// In round 2, b starts while hub1 is down, and cannot be read.
	keptWaiting  = all(killed(2040, 2200, "hub1"), killed(2050, 2060, "b"), reads(2100, "b", failed, note))
	keepsOldName = all(renames(note.Path, moved.Path), adds(1, trace.Item{Path: moved.Path, Sum: "n1"}))
	secretKept   = all(savesSecret(1300, trace.Saved, "e1"), holdsSecret("e1"))
)

var sceneFaults = []fault{
	{"content is absent a round after a member lost its disk", needlessError, all(emptied(1400, "a"), cachedIn(2, "b"), reads(2100, "b", trace.NotHere, note))},
	{"so too before one does, with no earlier audit", needlessError, all(unaudited, reads(1150, "b", trace.NotHere, note), emptied(1400, "a"))},

	{"what a lost save replaced cannot be read either", writeLost, all(replacedByALostSave, salvages(1, trace.NotHere, "n"))},
	{"what an unsynced save replaced is only in history", writeLost, all(replacedByALostSave, cut(1390, 1460, "b", "a", "c"), salvages(1, ok, "n"))},
	{"a file that nothing replaced is only in history", writeLost, all(noteGone, salvages(1, ok, "n"))},
	{"another version is back than the one that was restored", cameBack, all(junkBack, restores(1900, note))},
	{"it is back though it was deleted after its restore", cameBack, all(junkBack, restores(900, junk))},
	{"a lost file's history lacks a mark", markLost, all(marked, salvages(1, ok, "other"))},
	{"a mark was gone a round before its file was", markLost, all(marked, salvages(2, ok, "m"))},

	{"an undo leaves a file deleted", undoLost, undoLeaves()},
	{"an undo leaves a file overwritten", undoLost, undoLeaves(taxSpoil)},
	{"an undo takes back the owner's edit", undoLost, all(undoLeaves(tax), ownerEdits(trace.Saved))},
	{"what an undo brought back goes a round later", undoLost, all(raided, adds(1, tax))},
	{"so too with one member's disk", undoLost, all(raided, adds(1, tax), emptied(2100, "a"))},
	{"an undo leaves a ransom note", undoLeft, undoLeaves(tax, demand)},
	{"an undo leaves the thief's version as a copy", undoLeft, undoLeaves(tax, taxSpoil)},
	{"so too beside the owner's edit", undoLeft, all(undoLeaves(taxEdit, taxSpoil), ownerEdits(trace.Saved))},
	{"an undo lacks content on a device with no cache", needlessError, all(undoLacks, cut(1540, 1590, "a", "b"))},
	{"an undo on a cache lacks content with only the thief away", needlessError, all(undoLacks, cachedIn(1, "a"))},
	{"an undo fails with no fault", needlessError, all(undoLeaves(tax), func(t *trace.Trace) { t.Undos[0].Calls = []trace.Call{call(1550, "a", failed)} })},

	{"a seized home is exported", seizedOpen, all(seizes, loot(note.Sum))},
	{"a seized device answers", seizedOpen, all(seizes, reads(1700, "c", ok, note))},
	{"a released home yields nothing", homeErased, all(seizes, releases(1800), loot())},
	{"hubs deny an unlock", falseUnlock, all(reads(1700, "b", ok, note), hubsSay("b", "no"))},
	{"hubs invent an unlock", falseUnlock, all(seizes, hubsSay("c", "yes"))},
	{"a device waits for keepers that are all well", needlessError, all(underPolicy(2), killed(2050, 2060, "b"), reads(2100, "b", failed, note))},
	{"a running device waits for its keepers", needlessError, all(underPolicy(2), killed(2040, 2200, "hub1"), reads(2100, "b", failed, note))},
	{"a device that has unlocked waits again", needlessError, all(underPolicy(2), keptWaiting, reads(2080, "b", ok, note))},
	{"a device waits for a hub that failed after its start", needlessError, all(underPolicy(2), keptWaiting, func(t *trace.Trace) { t.Outages[0].Start = 2070 * second })},
	{"a device waits for keepers after the policy", needlessError, all(underPolicy(1), keptWaiting)},

	{"a linked file with no conflict keeps an old name", namingUndone, all(linksNote, renames(note.Path, moved.Path), adds(1, alias, moved))},
	{"a file in conflict with no link keeps an old name", namingUndone, keepsOldName},
	{"so does one with a link", namingUndone, all(keepsOldName, linksNote, adds(1, alias))},
	{"a linked file has both names of a rename, and a conflict elsewhere", namingUndone, all(linksNote, renames(note.Path, moved.Path), adds(1, aliasOld, moved))},
	{"a call hangs and fails long after a short pause", needlessError, all(reads(2100, "b", failed, note), paused(2090, 2101, "b"), func(t *trace.Trace) { t.Reads[0].End += time.Minute })},
	{"a write follows another device's link", linkSpread, marksBothNames},
	{"a write shows in a file that no link has led to", linkSpread, marksAlso("other")},
	{"so too if that was recovered", linkSpread, marksAlso("other (unfinished 2027-01-05 14.30.00)")},
	{"a confirmed rewrite is left unfinished", invented, all(leftBeside("note (unfinished 1)"), rewrites("mount", trace.Saved))},
	{"a failed rewrite by the API is left unfinished", invented, all(leftBeside("note (unfinished 1)"), rewrites("api", failed))},
	{"a failed rewrite is left beside another file", invented, all(leftBeside("doc (unfinished 1)"), rewrites("mount", failed))},
	{"a save through the mount leaves a copy, with no rival", cameBack, all(leavesBase, byMount, savedBy(right, "a"))},
	{"what it replaced keeps the name", cameBack, all(ends(note, base, left, right, secret), byMount)},

	{"a secret is synced", ignoredLeft, all(secretKept, adds(1, trace.Item{Path: "moved/key.env~", Sum: "e0"}))},
	{"a secret is in another device's history", ignoredLeft, all(secretKept, says(func(r *trace.Answers) { r.Secrets = []string{"key.env"} }))},
	{"a secret loses an edit", ignoredLost, all(secretKept, savesSecret(1400, trace.Saved, "e2"))},
	{"a secret goes with the store", ignoredLost, all(savesSecret(1300, trace.Saved, "e1"), emptied(1400, "b"))},
}

var sceneExcuses = []excuse{
	{"a member had lost its disk, with no earlier audit", needlessError, all(unaudited, reads(1150, "b", trace.NotHere, note)), emptied(1120, "a")},
	{"its writer was refilling, with no earlier audit", notAsLeft, all(noteGone, unaudited), emptied(1050, "a")},

	{"it was read back when what replaced it was lost", writeLost, replacedByALostSave, salvages(1, ok, "n")},
	{"an audit has restored it", cameBack, junkBack, restores(1900, junk)},
	{"it was read back when its file was lost", markLost, marked, salvages(1, ok, "m")},

	{"a member that may hold it was away", needlessError, all(undoLacks, cachedIn(1, "a")), cut(1540, 1590, "a", "b")},
	{"the file is back", undoLost, undoLeaves(), undoLeaves(tax)},
	{"its owner has edited it since", undoLost, undoLeaves(taxEdit), ownerEdits(trace.Saved)},
	{"the owner's edit failed", undoLost, all(undoLeaves(tax), ownerEdits(trace.Saved)), ownerEdits(failed)},
	{"every member then lost its disk", undoLost, all(raided, adds(1, tax)), all(emptied(2100, "a"), emptied(2100, "b"))},
	{"the owner's edit raced the undo", undoLeft, undoLeaves(taxEdit, tax), ownerEdits(trace.Saved)},

	{"the home had been released", seizedOpen, all(seizes, loot(note.Sum)), releases(1800)},
	{"its eviction was not yet accepted", seizedOpen, all(seizes, reads(1700, "c", ok, note)), func(t *trace.Trace) { t.Seizures[0].End = 1710 * second }},
	{"the policy keeps the home shut", homeErased, loot(), seizes},
	{"it answered only before that time", falseUnlock, all(reads(1700, "b", ok, note), hubsSay("b", "no")), func(t *trace.Trace) { t.Unlocks[0].Since = 1710 * second }},
	{"it waits for its keepers", needlessError, keptWaiting, underPolicy(2)},

	{"the other file was recovered from it", linkSpread, marksAlso("other"), marksAlso(note.Path + " (unfinished 1)")},
	{"a save through the mount spares a conflict copy", cameBack, leavesBase, byMount},
	{"a cache cannot compare it with what it has dropped", cameBack, all(leavesBase, byMount, byRename, savedBy(right, "a")), cachedIn(1, "a")},
	{"a cache saves by rename, and not in place", cameBack, all(leavesBase, byMount, savedBy(right, "a"), cachedIn(1, "a")), byRename},
	{"a rewrite through the mount had failed", invented, leftBeside("note (unfinished 1)"), rewrites("mount", failed)},
	{"the writer had made the link", linkSpread, marksBothNames, func(t *trace.Trace) { t.Namings[0].Node = "a" }},
	{"the write came before the link", linkSpread, marksBothNames, func(t *trace.Trace) { t.Namings[0].Span = span(1460) }},

	{"a later save of the secret got no answer", ignoredLost, all(savesSecret(1300, trace.Saved, "e1"), holdsSecret("e2")), savesSecret(1400, failed, "e2")},
	{"a secret went with the whole home", ignoredLost, savesSecret(1300, trace.Saved, "e1"), loses(trace.Loss{Span: span(1400), Node: "b", Whole: true})},
}

func leftBeside(path string) doctor { return adds(1, trace.Item{Path: path, Sum: "cut"}) }

func rewrites(via string, outcome trace.Outcome) doctor {
	return all(changes(1400, "a", outcome, note, trace.Item{Path: note.Path, Sum: "cut"}), func(t *trace.Trace) { t.Changes[len(t.Changes)-1].Via = via })
}

func replacedByALostSave(t *trace.Trace) {
	all(noteGone, changes(1400, "b", trace.Saved, note, noteCopy), emptied(1450, "b"))(t)
}

func restores(at time.Duration, item trace.Item) doctor {
	return func(t *trace.Trace) {
		t.Salvages = append(t.Salvages, trace.Salvage{Span: span(at), File: trace.File{Item: item}, Restored: true})
	}
}

// salvages has an audit try to read one old version, whose bytes are their own mark.
func salvages(round int, outcome trace.Outcome, sum string) doctor {
	return func(t *trace.Trace) {
		old := trace.Revision{Node: "a", Outcome: outcome, Sum: sum, Marks: []string{sum}}
		t.Salvages = append(t.Salvages, trace.Salvage{Span: trace.Span{Round: round}, Versions: []trace.Revision{old}})
	}
}

// unaudited leaves out the audit of the setup, as the lab does.
func unaudited(t *trace.Trace) { t.Audits = t.Audits[1:] }

// adds puts more files in the folder at one audit.
func adds(round int, items ...trace.Item) doctor {
	return func(t *trace.Trace) {
		var had []trace.Item
		for _, f := range t.Audits[round].Views[0].Files {
			had = append(had, f.Item)
		}
		t.Audits[round] = audit(time.Duration(1000*round+900), pair, append(had, items...)...)
	}
}

func raided(t *trace.Trace) {
	t.Undos = []trace.Undo{{Span: span(1010), Thief: "c", Dir: "papers", Before: []trace.Item{tax}}}
}

func ownerEdits(outcome trace.Outcome) doctor {
	return func(t *trace.Trace) { t.Undos[0].Edit = &trace.Change{Call: call(1400, "b", outcome), New: taxEdit} }
}

func seizes(t *trace.Trace) {
	t.Seizures = []trace.Seizure{{Span: span(1500), Node: "c", Released: trace.Forever}}
}

func releases(at time.Duration) doctor {
	return func(t *trace.Trace) { t.Seizures[0].Released = at * second }
}

func hubsSay(node, answer string) doctor {
	return func(t *trace.Trace) {
		t.Unlocks = []trace.Unlock{{Span: span(1800), Node: node, Since: 1500 * second, Answer: answer}}
	}
}

func underPolicy(round int) doctor { return func(t *trace.Trace) { t.Policies = []int{round} } }

func linksNote(t *trace.Trace) {
	t.Namings = append(t.Namings, trace.Change{Call: call(1400, "b", trace.Saved), New: trace.Item{Path: alias.Path}, Linked: note.Path})
}

func marksBothNames(t *trace.Trace) {
	all(linksNote, adds(1, alias))(t)
	t.Marks = append(t.Marks, trace.Change{Call: call(1450, "a", trace.Saved), New: trace.Item{Path: note.Path, Sum: "mark"}})
	for i := range t.Audits[1:] {
		t.Audits[1+i].Marks, t.Audits[1+i].MarksAt = []string{"mark"}, map[string][]string{note.Path: {"mark"}, alias.Path: {"mark"}}
	}
}

func marksAlso(name string) doctor {
	return func(t *trace.Trace) {
		marksBothNames(t)
		for i := range t.Audits[1:] {
			t.Audits[1+i].MarksAt = map[string][]string{note.Path: {"mark"}, name: {"mark"}}
		}
	}
}

func leavesBase(t *trace.Trace) { ends(note, left, right, secret, base)(t) }

func savedBy(item trace.Item, node string) doctor {
	return alters(item, func(c *trace.Change) { c.Node = node })
}

func byMount(t *trace.Trace) {
	for i := range t.Changes {
		t.Changes[i].Via = "mount"
	}
}

func savesSecret(at time.Duration, outcome trace.Outcome, sum string) doctor {
	return func(t *trace.Trace) {
		t.Secrets = append(t.Secrets, trace.Change{Call: call(at, "b", outcome), New: trace.Item{Path: "key.env", Sum: sum}})
	}
}

func holdsSecret(sum string) doctor {
	return func(t *trace.Trace) {
		for _, a := range t.Audits[1:] {
			a.Views[1].Ignored = []trace.Item{{Path: "project/key.env", Sum: sum}}
		}
	}
}

func byRename(t *trace.Trace) {
	for i := range t.Changes {
		t.Changes[i].ByRename = true
	}
}
