package judge

// The checks. Each sums up some rules.
const (
	Kept      = "kept"
	Honest    = "honest"
	Same      = "same"
	Agreed    = "agreed"
	Sealed    = "sealed"
	Rewrapped = "rewrapped"
)

// Checks lists the checks in order.
var Checks = []string{Kept, Honest, Same, Agreed, Sealed, Rewrapped}

// A Rule is one way to fail a check. A test requires a doctored record for each.
type Rule string

// Check returns the check that the rule belongs to.
func (r Rule) Check() string { return checkOf[r] }

var checkOf = map[Rule]string{}

func rule(check, name string) Rule {
	checkOf[Rule(name)] = check
	return Rule(name)
}

var (
	writeLost    = rule(Kept, "a write is lost")
	depositLost  = rule(Kept, "a deposited write is lost")
	notRecovered = rule(Kept, "a deposit waits in a depot that no recovery reached")
	markLost     = rule(Kept, "an edit of an unread file is lost")
	auditedLost  = rule(Kept, "what every member had is lost")
	shownLost    = rule(Kept, "what a survivor had shown is lost")
	historyLost  = rule(Kept, "a deleted file is not in history")
	ignoredLost  = rule(Kept, "an ignored file is lost")
	pinLost      = rule(Kept, "a pinned file is not on its device")
	undoLost     = rule(Kept, "an undo does not bring a file back")
	keptOut      = rule(Kept, "a save that fits is not deposited")
	notCrossed   = rule(Kept, "a large file does not cross in its turns")
	rescueFailed = rule(Kept, "a rescue that was promised fails")
	notRescued   = rule(Kept, "a rescue lacks a name or a kept file")
	oneCopy      = rule(Kept, "a file lacks two copies after a sync")

	syncedAlone   = rule(Honest, "synced with nobody in reach")
	acceptedAlone = rule(Honest, "accepted with too few hubs in reach")
	invented      = rule(Honest, "bytes that nobody had written to the file")
	stale         = rule(Honest, "an answer older than the device knew")
	halfCrossed   = rule(Honest, "a file that is crossing is neither version")
	codeChanged   = rule(Honest, "a repeated rescue shows another code")
	needlessError = rule(Honest, "an error with no cause")
	unlocked      = rule(Honest, "a removed device answers again")
	whileLocked   = rule(Honest, "a locked device answers")
	miscounted    = rule(Honest, "status and the folder differ")
	staleRoster   = rule(Honest, "hubs forget a change")
	guessedRoster = rule(Honest, "emptied hubs list the fleet")
	homeErased    = rule(Honest, "a removed home yields nothing")
	falseUnlock   = rule(Honest, "hubs say falsely whether a device was unlocked")
	stopped       = rule(Honest, "a device or the run stops")

	foldersDiffer = rule(Same, "members show different folders")
	cameBack      = rule(Same, "what was replaced is back")
	rescuedOld    = rule(Same, "a rescue shows what had been replaced")
	namingUndone  = rule(Same, "a rename or a link is undone")
	linkSpread    = rule(Same, "a write has followed another device's hard link")
	undoLeft      = rule(Same, "an undo leaves a thief's change")
	notAsLeft     = rule(Same, "a file is not as its only writer left it")

	slowAgreement  = rule(Agreed, "logs differ for over a minute")
	noLog          = rule(Agreed, "a device waits a minute for any log")
	slowEviction   = rule(Agreed, "an admin's eviction takes over a minute to be accepted")
	logsDiffer     = rule(Agreed, "members end with different logs")
	wrongMembers   = rule(Agreed, "the members are not those expected")
	evictionUndid  = rule(Agreed, "an eviction is undone")
	rescuedUnasked = rule(Agreed, "a rescue without the phrase or an approval")
	usurped        = rule(Agreed, "an eviction without the phrase")

	plaintext    = rule(Sealed, "plaintext is on a disk")
	bannedWrap   = rule(Sealed, "a wrap for a key seen evicted")
	sentUnasked  = rule(Sealed, "a restored device sends before it asks")
	leaked       = rule(Sealed, "an evicted device gets a later write")
	ignoredLeft  = rule(Sealed, "an ignored file leaves its device")
	seizedOpen   = rule(Sealed, "a home that was off until its eviction opens")
	handedOut    = rule(Sealed, "a depot answers an evicted device")
	takenUnasked = rule(Sealed, "a removed device's change is taken unasked")
	theftRescued = rule(Sealed, "a rescue takes a thief's change")
	intruded     = rule(Sealed, "a thief's change gets in")

	slowRewrap    = rule(Rewrapped, "a rewrap takes over ten minutes")
	wrongWraps    = rule(Rewrapped, "a file is not wrapped for exactly the members")
	slipKept      = rule(Rewrapped, "a depot keeps a slip for an evicted device")
	falseClaim    = rule(Rewrapped, "a device says falsely that it has rewrapped")
	falseComplete = rule(Rewrapped, "an eviction is complete without a member")
)
