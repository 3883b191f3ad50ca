package admin

// Every sentence that tells an admin what becomes of a device's files is here or in package stakes, so that
// the commands and the console cannot disagree.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

// NotCovered says what no answer about locking can show.
const NotCovered = "This does not cover a laptop that was taken while unlocked, or a copy of its home from before the policy or from an offline allowance."

const (
	reopens       = "Only `lockbox admin release`, in the root key's home, lets it open them again."
	stillUnlocked = "It is online, and so unlocked, unless it has only just gone to sleep: whoever has it can read its files until it hears."
	leftUnknown   = "Not every hub could say whether a removed device has left work there. Work that only this device can open would be lost with it."
	// Uncounted goes wherever the want of a warning could be read as "nothing would be lost".
	Uncounted = "Files that a device ignores, or has saved since a minute before its last contact, may be on no other device, and yet not be counted here."
	// OffboardingMany is what follows from offboarding a list, whose rows have their own warnings.
	OffboardingMany = "No hub has a copy of their files. A device that follows the hub policy is sealed, and any other keeps its files."
)

func spell(t time.Time) string { return t.Local().Format("2 Jan 2006, 15:04 MST") }

// SealLabel is the device's Sealing in a few words, for a listing. It is empty if there has been no policy.
func (d Device) SealLabel() string {
	verb := "eviction seals it"
	if d.removed() {
		verb = "sealed"
	}
	switch d.Seal {
	case Sealed:
		return verb
	case Allowed:
		return "not sealed: offline allowance until " + spell(d.OfflineUntil)
	case Unsealed, NotYetSealed:
		return "not sealed"
	case MaybeSealed:
		return "not known to be sealed"
	}
	return ""
}

func (d Device) removed() bool {
	return d.State == circle.Evicted.String() || d.State == circle.Left.String()
}

// Exposed reports whether the device is a member whose eviction might not seal it.
func (d Device) Exposed() bool {
	return d.State == circle.Member.String() && d.Seal != Sealed
}

// whyUnsealed is empty for a device that is sealed, or under no policy.
func (s Sealing) whyUnsealed() string {
	switch s.Seal {
	case Allowed:
		return "it has had an offline allowance, until " + spell(s.OfflineUntil)
	case Unsealed:
		return "it does not follow the hub policy, or its keys have been on its disk without their share"
	case NotYetSealed:
		return "its keepers can still give back its share, because its eviction has not reached them or it has been released"
	case MaybeSealed:
		return "too few of its keepers can say whether it follows the hub policy"
	}
	return ""
}

// sealWarnings say how an eviction would fall short of sealing a device's files.
func (d Device) sealWarnings() (warnings []string) {
	switch why := d.whyUnsealed(); {
	case d.Seal == MaybeSealed:
		warnings = append(warnings, "Evicting it may not seal its files: "+why+".")
	case why != "":
		warnings = append(warnings, "Evicting it does not seal its files: "+why+".")
	case d.Seal == Sealed && d.Online:
		warnings = append(warnings, stillUnlocked)
	}
	return warnings
}

// fate says what an eviction does to the files that a device holds.
func (s Sealing) fate() []string {
	switch s.Seal {
	case Sealed:
		return append([]string{"The files on it are sealed: its passphrase no longer opens them. " + reopens}, s.remnants()...)
	case MaybeSealed:
		return []string{"It may keep the files that it has, or they may be sealed."}
	}
	return []string{"It keeps the files that it has, and whoever can unlock it can still get them out."}
}

func (s Sealing) remnants() []string {
	if s.SealedFrom.IsZero() {
		return nil
	}
	return []string{"Files that it held before " + spell(s.SealedFrom) + ", when it got its present keys, may be left in its disk's free blocks."}
}

// evictionConsequences lists what follows from evicting a device, which may be the last member.
func evictionConsequences(d Device, last, rescuable bool) []string {
	if last && rescuable {
		return slices.Concat([]string{"No member is left, but the circle stays: its owner can run `lockbox rescue` on a new machine, with their owner phrase and your approval."}, d.fate(), []string{
			"A rescue brings back only the files that the hubs keep for it. Any others come back only from a backup.",
			"You cannot undo this.",
		})
	} else if last {
		return slices.Concat([]string{"The circle ends. No member is left to confirm the eviction, or to invite a replacement."}, d.fate(), []string{
			"No hub has a copy of the files. If the device is gone, they come back only from a backup or from a device that was removed earlier.",
			"You cannot undo this. Once it opens, `lockbox init --new-circle` starts a new circle with its files.",
		})
	}
	return slices.Concat([]string{"Each other device stops sending to it on hearing of this, and rewraps its keys."}, d.fate(), []string{
		Uncounted,
		"Any device that it admits without having heard is held out of the circle.",
		"You cannot undo this. Only its owner can bring it back, with a new invite.",
	})
}

// offboardingConsequences lists what follows from evicting all of someone's devices.
func offboardingConsequences(devices []Device) []string {
	const enrolments, final = "No enrolment file that they have been given can found a circle.", "You cannot undo this. If they return, enrol them again."
	if len(devices) == 0 {
		return []string{"They have no device to evict.", enrolments, final}
	}
	files := "The devices keep the files that they hold, and whoever can unlock one can still get them out."
	switch sealed := len(slices.DeleteFunc(slices.Clone(devices), func(d Device) bool { return d.Seal != Sealed })); {
	case sealed == len(devices):
		files = "The files on every device are sealed. Only `lockbox admin release`, in the root key's home, lets one open them again."
	case sealed > 0:
		files = fmt.Sprintf("The files on %d of the %d devices are sealed, until `lockbox admin release` in the root key's home. The rest may keep theirs.", sealed, len(devices))
	case slices.ContainsFunc(devices, func(d Device) bool { return d.Seal == MaybeSealed }):
		files = "The devices may keep the files that they hold, or those may be sealed."
	}
	return []string{
		"Each of their devices is evicted, and stops serving the folder when it hears.", enrolments, files,
		"No hub has a copy of the files. Get what the organisation needs off the devices first.", Uncounted, final,
	}
}

// aftermath says how an evicted device's files stand. An eviction that is not accepted has sealed nothing.
func (s Sealing) aftermath(accepted bool) string {
	switch why := s.whyUnsealed(); {
	case s.Seal == "":
		return ""
	case s.Seal == MaybeSealed:
		return "Its files may not be sealed: " + why + "."
	case why != "":
		return "Its files are not sealed: " + why + "."
	case !accepted:
		return "Its files are not sealed until the eviction is accepted."
	}
	sealed := "Its disk is sealed whenever it is locked or off, which does not take back what was read from it before."
	return strings.Join(append([]string{sealed, reopens}, s.remnants()...), " ")
}

// Shortfall says which devices an eviction will never be confirmed by, or is empty.
func (e Eviction) Shortfall() string {
	if len(e.NeverHeard) == 0 {
		return ""
	}
	return "Removed too, and not known to have heard: " + strings.Join(e.NeverHeard, "; ") + "."
}

// The sentence for each answer to "has it been unlocked since?".
var answers = map[string]string{
	share.No:      "It was locked by then, and no hub has released its share since.",
	share.Yes:     "It was running, or a hub released its share, after that time.",
	share.Unknown: "The records do not show that it was locked, with nothing on its disk to open it, from then on.",
}

// Sources says whose records the lock rests on.
func (l Lock) Sources() string {
	sentence := "This is from the records of " + strings.Join(l.Answered, ", ") + "."
	if l.Silent != nil {
		sentence += " No answer came from " + strings.Join(l.Silent, ", ") + "."
	}
	return sentence
}

// summarise puts a finding into sentences, as a report of some format has them.
func summarise(f share.Finding, format int, at func(share.Time) string) (state string, sentences []string) {
	say := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	switch state = Unknown; {
	case f.LockedSince() != 0 && format >= sealsFormat && !f.Seal.Intact():
		say("Unknown: its keys have been on its disk without their share, so it can be opened with no record.")
	case f.LockedSince() != 0:
		if state = Locked; format < sealsFormat {
			say("It has not been unlocked since %s.", at(f.LockedSince()))
		} else {
			say("It may have been unlocked until %s, and has been locked from then on.", at(f.LockedSince()))
		}
		if f.Covered > max(f.Locked, f.Opened) {
			say("Before that, the hubs' records have a gap.")
		}
	case f.Offline != 0:
		state = Offline
		say("Unknown: it was allowed to unlock without a hub until %s, and has not said that the share is off its disk.", at(f.Offline))
	case f.Misdated:
		say("Unknown: a hub has dated an unlock in the future, so its clock has been wrong.")
	case f.Opened != 0 && f.Locked == 0:
		state = Unconfirmed
		say("It was running or being unlocked at %s, and has not confirmed that it has locked since.", at(f.Opened))
	case f.Unended != 0:
		say("Unknown: it was running at %s, and that run never said that it ended. "+
			"It may have crashed or lost power, or the later runs may be those of an image of its disk.", at(f.Unended))
	case f.Absent > 0:
		say("Unknown: %s that may have records of it did not answer.", text.Count(f.Absent, "hub"))
	case f.Opened == 0:
		say("Unknown: no hub has a record of it. It may never have run under the hub policy.")
	default:
		say("Unknown: the hubs' records have a gap.")
	}
	if f.Released != 0 {
		say("The hubs last released its share at %s.", at(f.Released))
	}
	if f.Locked != 0 {
		say("It confirmed that it was locked at %s.", at(f.Locked))
	}
	if f.Refused > f.Released {
		say("Someone with its unlock secret was refused at %s.", at(f.Refused))
	}
	return state, sentences
}
