package share

import (
	"crypto/rand"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

const (
	// ReleaseLasts is how long a removed home has to use the root key's release.
	ReleaseLasts = 24 * time.Hour
)

// A Time is Unix milliseconds, or 0 for never.
type Time int64

// At converts a time.
func At(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixMilli())
}

// Time converts it back.
func (t Time) Time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// A Spell is the time from one unlock to the next lock. Its value is random, and
// is lost at the lock, so no later unlock can pass for the same one.
type Spell [16]byte

// NewSpell begins a spell.
func NewSpell() (s Spell) {
	_, _ = rand.Read(s[:]) // It never fails.
	return s
}

// A SpellName is what may be stored of a spell.
type SpellName [32]byte

// Name returns the spell's name.
func (s Spell) Name() SpellName { return sha256.Sum256(append([]byte("lockbox/1 spell"), s[:]...)) }

// An Opening is a keeper's note that a home was being unlocked, or was running.
type Opening struct {
	_     struct{} `cbor:",toarray"`
	Spell SpellName
	Time  Time
}

// Locked is a device's word that a spell has ended. Only its sealed key can sign it.
type Locked struct {
	Home    Home
	Spell   SpellName
	Offline Time // the end of the allowance that is on its disk, if one is
	Seal    Seal
	Ended   []Run // this run, and earlier ones whose end a keeper may have missed
}

func (Locked) domain() string     { return "lockbox share locked\x00" }
func (l Locked) signer() [32]byte { return l.Home.Device }

// An Account is all that one hub says of one home. Its times are the hub's.
type Account struct {
	Hub  org.Key
	Home Home
	// Since is when the hub began this account. It may have lost an earlier one.
	Since   Time
	Keepers []org.Key // as of the last deposit
	Holds   bool      // it has a piece

	Released Opening // when it last gave the piece out
	Running  Opening // when the device last deposited it
	Offline  Time    // the end of the allowance that came with the last release
	Refused  Time    // when the home last asked and got nothing
	Locked   Signed[Locked]
	Heard    Time // when Locked first arrived
	Seal     Seal
	// Open are the runs of which it has heard the start, and not the end.
	Open []OpenRun
	// Paused is when the hub stopped, if it noted the last opening just after a pause.
	Paused Time
}

func (Account) domain() string     { return "lockbox share account\x00" }
func (a Account) signer() [32]byte { return a.Hub }

// Last returns the later of the account's openings.
func (a Account) Last() Opening {
	if a.Running.Time > a.Released.Time {
		return a.Running
	}
	return a.Released
}

// ActiveSince reports whether the home has been opened, refused or locked at some time or later.
func (a Account) ActiveSince(t time.Time) bool {
	return max(a.Last().Time, a.Refused, a.Heard) >= At(t)
}

// A Finding is what the hubs' accounts of one home add up to.
type Finding struct {
	Released Time // the last release of a piece
	Opened   Time // that, or a later sign that it was running
	Refused  Time
	Offline  Time // the end of an allowance that it has not said is gone
	Locked   Time // when a hub heard that its last spell had ended
	// Covered is the time from which no unlock can be missing from the accounts.
	// It is 0 if there is none.
	Covered Time
	Pieces  int // hubs that hold one
	Absent  int // hubs that may have an account, and did not answer
	Seal    Seal
	Seen    Time // when it was last connected to a hub, and so unlocked
	// Ran is the latest time at which that shows it to have been running, since a hub may read a frame late.
	Ran Time
	// Certain is the latest time that some opening is known not to precede.
	Certain  Time
	Unended  Time // when the first run began that has not said that it ended
	Misdated bool // an account has a time that has yet to come
}

// Judge weighs accounts whose signatures are good. Each keeper, and each of the
// listed hubs that an account names, must be among those that answered.
func Judge(list *org.HubList, id circle.ID, answered func(org.Key) bool, accounts []Account) Finding {
	return JudgeAt(math.MaxInt64-clockSlack, list, id, answered, accounts)
}

// JudgeAt is Judge, but believes no time that is later than now.
func JudgeAt(now Time, list *org.HubList, id circle.ID, answered func(org.Key) bool, accounts []Account) (f Finding) {
	accounts, f.Misdated = withoutFuture(accounts, now)
	f.Certain, f.Unended = certain(accounts), unended(accounts)
	holders, last := map[org.Key]Time{}, Opening{}
	for _, hub := range keepers.Of(list, id) {
		holders[hub.Key] = 0
	}
	needed := Needed(list)
	for _, a := range accounts {
		for _, hub := range a.Keepers {
			holders[hub] = 0
		}
		if n := len(a.Keepers); n > 0 && n < keepers.Count {
			needed = 1
		}
		if a.Last().Time > last.Time {
			last = a.Last()
		}
		if a.Released.Time > f.Released {
			f.Released, f.Offline = a.Released.Time, a.Offline
		}
		f.Seal = f.Seal.Merge(a.Seal)
		if f.Refused = max(f.Refused, a.Refused); a.Holds {
			f.Pieces++
		}
	}
	f.Opened = last.Time
	for _, a := range accounts {
		holders[a.Hub] = a.Since
		if l, err := a.Locked.Open(); err == nil && l.Home == a.Home && l.Spell == last.Spell && (f.Locked == 0 || a.Heard < f.Locked) {
			f.Locked, f.Offline = a.Heard, l.Offline
		}
	}
	var starts []Time
	for hub, since := range holders {
		if list.IsHub(hub) && !answered(hub) {
			f.Absent++
		} else if since != 0 {
			starts = append(starts, since)
		}
	}
	// Any group of hubs that could unlock it must have one with an unbroken account.
	if enough := max(1, len(holders)-needed+1); f.Absent == 0 && len(starts) >= enough {
		slices.Sort(starts)
		f.Covered = starts[enough-1]
	}
	return f
}

// contactLag is how long after a device has stopped a hub may still count it as connected.
const contactLag = Time(30_000)

// frameLag is how long a hub waits for a silent device, and so how late it can date the last frame.
const frameLag = Time(8_500)

// WithContact adds that the device was connected to a hub at some time, which takes its keys.
func (f Finding) WithContact(t Time) Finding {
	if f.Locked != 0 && t <= f.Locked+contactLag {
		f.Seen = min(t, f.Locked)
	} else if f.Seen = t; f.Opened != 0 {
		f.Opened, f.Locked = max(f.Opened, t), 0
	}
	f.Ran = max(f.Ran, min(f.Seen, t-frameLag))
	return f
}

// WithPresence adds that a hub still counts the device as connected. That rules out a lock as a contact would.
// But it may have gone to sleep with no word, so it is known to have been running only contactLag ago.
func (f Finding) WithPresence(now Time) Finding {
	g := f.WithContact(now)
	g.Seen, g.Opened = min(g.Seen, max(f.Seen, now-contactLag)), min(g.Opened, max(f.Opened, now-contactLag))
	g.Ran = min(g.Ran, max(f.Ran, now-contactLag))
	return g
}

// LockedSince returns the time from which the home is known to have stayed
// locked, or 0.
func (f Finding) LockedSince() Time {
	if f.Locked == 0 || f.Covered == 0 || f.Offline != 0 || f.Unended != 0 || f.Misdated {
		return 0
	}
	return max(f.Locked, f.Opened, f.Covered)
}

// The answers to "has it been unlocked since?".
const (
	Yes     = "yes"
	No      = "no"
	Unknown = "unknown"
)

// UnlockedSince answers for a time.
func (f Finding) UnlockedSince(t Time) string {
	switch since := f.LockedSince(); {
	case max(f.Certain, f.Ran) >= t:
		return Yes
	case since != 0 && since <= t && f.Seen < t && f.Seal.Intact():
		return No
	}
	return Unknown
}

// HomeOf returns a device's Home.
func HomeOf(id circle.ID, device circle.DeviceID) Home { return Home{Circle: id, Device: device} }
