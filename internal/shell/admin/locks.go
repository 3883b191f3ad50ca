package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const accountBatch = 4096

// NotCovered says what no answer about locking can show.
const NotCovered = "This does not cover a laptop that was taken while unlocked, or a copy of its home from before the policy or from an offline allowance."

// The states of a Lock.
const (
	Locked      = "locked"
	Unconfirmed = "unconfirmed" // it was unlocked, and has not said that it locked
	Offline     = "offline-allowance"
	Unknown     = "unknown"
)

// A Lock is what the hubs' records say of one device's unlocking. Times are the hubs'.
type Lock struct {
	User     string `json:"user"`
	Circle   string `json:"circle"`
	Device   string `json:"device"`
	DeviceID string `json:"device_id"`
	State    string `json:"state"`
	// LockedSince is the time from which it is known not to have been unlocked.
	LockedSince  time.Time `json:"locked_since,omitzero"`
	LastRelease  time.Time `json:"last_release,omitzero"`
	Confirmed    time.Time `json:"confirmed_locked,omitzero"`
	OfflineUntil time.Time `json:"offline_until,omitzero"`
	LastRefused  time.Time `json:"last_refused,omitzero"`
	Pieces       int       `json:"pieces"` // hubs that hold one
	Summary      string    `json:"summary"`
	// UnlockedSince is yes, no or unknown, if a time was asked about.
	UnlockedSince string `json:"unlocked_since,omitempty"`

	finding share.Finding
}

// Since returns the lock with its answer for the time at which the device was lost.
func (l Lock) Since(lost time.Time) Lock {
	l.UnlockedSince = l.finding.UnlockedSince(share.At(lost))
	return l
}

// testimony is the hubs' signed accounts of some homes.
type testimony struct {
	list     *org.HubList
	absent   []string // addresses
	accounts map[share.Home][]share.Signed[share.Account]
}

// add keeps one account from each listed hub, if its signature is good.
func (t *testimony) add(signed share.Signed[share.Account]) {
	account, err := signed.Open()
	repeated := slices.ContainsFunc(t.accounts[account.Home], func(other share.Signed[share.Account]) bool {
		known, _ := other.Peek()
		return known.Hub == account.Hub
	})
	if err == nil && t.list.IsHub(account.Hub) && !repeated {
		t.accounts[account.Home] = append(t.accounts[account.Home], signed)
	}
}

// HasPolicy reports whether an unlock policy is known ever to have been set.
func (lk *Locking) HasPolicy() bool { return lk.self.register.Policy() != nil }

// testify asks every hub about some homes. It returns nil if there has never been a policy.
func (lk *Locking) testify(ctx context.Context, homes []share.Home) (*testimony, error) {
	if !lk.HasPolicy() {
		return nil, nil
	}
	replies, err := each(ctx, lk.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Shares, error) {
		all := &wire.Shares{}
		for batch := range slices.Chunk(homes, accountBatch) {
			page, err := wire.Call[wire.Shares](ctx, hub, &wire.ListShares{Homes: batch})
			if err != nil {
				return nil, err
			}
			all.Held = append(all.Held, page.Held...)
		}
		return all, nil
	})
	t := &testimony{list: lk.lists.Hubs(), accounts: map[share.Home][]share.Signed[share.Account]{}}
	for _, r := range replies {
		for _, held := range r.value.Held {
			t.add(held.Account)
		}
	}
	if partial := absent(t.list, replies); partial != nil {
		t.absent = partial.Absent
	}
	return t, err
}

// lock spells its times in a zone.
func (t *testimony) lock(d *dossier.Dossier, device circle.Device, zone *time.Location) Lock {
	var accounts []share.Account
	for _, signed := range t.accounts[share.HomeOf(d.Log.ID(), device.ID)] {
		account, _ := signed.Peek() // add has checked it.
		accounts = append(accounts, account)
	}
	f := share.Judge(t.list, d.Log.ID(), func(key org.Key) bool {
		return !slices.ContainsFunc(t.list.Hubs, func(h org.Hub) bool { return h.Key == key && slices.Contains(t.absent, h.Addr) })
	}, accounts)
	l := Lock{
		User: d.User(), Circle: d.Log.ID().String(), Device: device.Name, DeviceID: device.ID.String(), Pieces: f.Pieces, finding: f,
		LockedSince: f.LockedSince().Time(), LastRelease: f.Released.Time(), Confirmed: f.Locked.Time(),
		OfflineUntil: f.Offline.Time(), LastRefused: f.Refused.Time(),
	}
	l.State, l.Summary = summarise(f, func(t share.Time) string { return t.Time().In(zone).Format("2 Jan 2006, 15:04:05 MST") })
	return l
}

func summarise(f share.Finding, at func(share.Time) string) (state, summary string) {
	var sentences []string
	say := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	switch state = Unknown; {
	case f.LockedSince() != 0:
		state = Locked
		say("It has not been unlocked since %s.", at(f.LockedSince()))
		if f.Covered > max(f.Locked, f.Opened) {
			say("Before that, the hubs' records have a gap.")
		}
	case f.Offline != 0:
		state = Offline
		say("Unknown: it was allowed to unlock without a hub until %s, and has not said that the share is off its disk.", at(f.Offline))
	case f.Opened != 0 && f.Locked == 0:
		state = Unconfirmed
		say("It was running or being unlocked at %s, and has not confirmed that it has locked since.", at(f.Opened))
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
	return state, strings.Join(sentences, " ")
}

// Locks describes each of a user's devices, or the one that is named. There are
// none if the organisation has never had a policy. The error may be a *Partial.
func (lk *Locking) Locks(ctx context.Context, user, nameOrID string) ([]Lock, error) {
	if user == "" {
		return nil, ErrNoUser
	}
	views, partial, err := lk.logs.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	var targets []target
	for _, v := range views {
		for _, device := range v.Log.Devices() {
			targets = append(targets, target{v, device})
		}
	}
	if nameOrID != "" {
		t, err := choose(user, nameOrID, matches(views, nameOrID), partial)
		if err != nil {
			return nil, err
		}
		targets = []target{t}
	}
	var homes []share.Home
	for _, t := range targets {
		homes = append(homes, share.HomeOf(t.Log.ID(), t.device.ID))
	}
	heard, err := lk.testify(ctx, homes)
	if err != nil || heard == nil {
		return []Lock{}, err
	}
	var locks []Lock
	for _, t := range targets {
		locks = append(locks, heard.lock(t.Dossier, t.device, time.Local))
	}
	return locks, partial.Err()
}
