package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

const accountBatch = 4096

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
	// Answered and Silent are the addresses of the hubs that were asked.
	Answered []string `json:"answered"`
	Silent   []string `json:"silent,omitempty"`
	// UnlockedSince is yes, no or unknown, if a time was asked about.
	UnlockedSince string `json:"unlocked_since,omitempty"`
	Answer        string `json:"answer,omitempty"` // the same, as a sentence

	finding share.Finding
	online  bool
	// hidden is the latest time since which enough hubs have been removed to have unlocked it by themselves.
	hidden time.Time
}

// Since returns the lock with its answer for the time at which the device was lost.
func (l Lock) Since(lost time.Time) (Lock, error) {
	if lost.After(time.Now()) {
		return l, fmt.Errorf("%s has yet to come: give the time at which the owner last had the device", text.Time(lost))
	}
	l.UnlockedSince = l.finding.UnlockedSince(share.At(lost))
	if l.UnlockedSince == share.No && !lost.After(l.hidden) {
		l.UnlockedSince = share.Unknown
	}
	l.Answer = answers[l.UnlockedSince]
	if l.online && l.UnlockedSince == share.Unknown {
		l.Answer += " A hub lists it as online, but would for half a minute after a sleep: ask again then."
	}
	return l, nil
}

// testimony is the hubs' signed accounts of some homes.
type testimony struct {
	list     *org.HubList
	at       time.Time // when they were taken
	absent   []string  // addresses
	accounts map[share.Home][]share.Signed[share.Account]
}

func (t *testimony) partial() *Partial {
	if t.absent == nil {
		return nil
	}
	return &Partial{Absent: t.absent, Hubs: len(t.list.Hubs)}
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
	replies, err := each(ctx, lk.pool, everyHub, listAccounts(homes))
	return testimonyOf(lk.lists.Hubs(), replies), err
}

func listAccounts(homes []share.Home) func(context.Context, *wire.Caller) (*wire.Shares, error) {
	return func(ctx context.Context, hub *wire.Caller) (*wire.Shares, error) {
		all := &wire.Shares{}
		for batch := range slices.Chunk(homes, accountBatch) {
			page, err := wire.Call[wire.Shares](ctx, hub, &wire.ListShares{Homes: batch})
			if err != nil {
				return nil, err
			}
			all.Held = append(all.Held, page.Held...)
		}
		return all, nil
	}
}

func testimonyOf(list *org.HubList, replies []reply[wire.Shares]) *testimony {
	t := &testimony{list: list, at: time.Now(), accounts: map[share.Home][]share.Signed[share.Account]{}}
	for _, r := range replies {
		for _, held := range r.value.Held {
			t.add(held.Account)
		}
	}
	if partial := absent(t.list, replies); partial != nil {
		t.absent = partial.Absent
	}
	return t
}

// A presence is the hubs' unsigned word on a device. The zero presence leaves only signed evidence.
type presence struct {
	contact time.Time // its last
	online  bool
}

// lock words its findings as a report of some format does, with its times in a zone.
func (t *testimony) lock(user string, id circle.ID, device circle.Device, seen presence, format int, zone *time.Location) Lock {
	var accounts []share.Account
	for _, signed := range t.accounts[share.HomeOf(id, device.ID)] {
		account, _ := signed.Peek() // add has checked it.
		accounts = append(accounts, account)
	}
	answered := func(key org.Key) bool {
		return !slices.ContainsFunc(t.list.Hubs, func(h org.Hub) bool { return h.Key == key && slices.Contains(t.absent, h.Addr) })
	}
	var f share.Finding
	if format < datesFormat {
		f = share.Judge(t.list, id, answered, accounts)
		f.Unended = 0
	} else {
		f = share.JudgeAt(share.At(t.at), t.list, id, answered, accounts)
	}
	f = f.WithContact(share.At(seen.contact))
	if seen.online {
		f = f.WithPresence(share.At(t.at))
	}
	l := Lock{
		User: user, Circle: id.String(), Device: device.Name, DeviceID: device.ID.String(), Pieces: f.Pieces, finding: f, online: seen.online,
		LockedSince: f.LockedSince().Time(), LastRelease: f.Released.Time(), Confirmed: f.Locked.Time(),
		OfflineUntil: f.Offline.Time(), LastRefused: f.Refused.Time(),
	}
	state, sentences := summarise(f, format, func(t share.Time) string { return t.Time().In(zone).Format("2 Jan 2006, 15:04:05 MST") })
	l.State, l.Summary, l.Silent = state, strings.Join(sentences, " "), t.absent
	for _, hub := range t.list.Hubs {
		if !slices.Contains(t.absent, hub.Addr) {
			l.Answered = append(l.Answered, hub.Addr)
		}
	}
	return l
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
		for _, device := range v.Log.Machines() {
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
	if _, err := lk.pool.consult(ctx); err != nil { // Another admin may have just set the policy.
		return nil, err
	}
	heard, err := lk.testify(ctx, homes)
	if err != nil || heard == nil {
		return []Lock{}, err
	}
	var locks []Lock
	hidden := lk.hiddenUntil(heard.list)
	for _, t := range targets {
		seen := presence{when(t.LastContact(t.device.ID)), t.device.State == circle.Member && slices.Contains(t.online, t.device.ID)}
		l := heard.lock(t.User(), t.Log.ID(), t.device, seen, auditFormat, time.Local)
		l.hidden = hidden
		locks = append(locks, l)
	}
	return locks, cmp.Or(partial, heard.partial()).Err()
}

// hiddenUntil returns a Lock's hidden. A removed hub's records go with it, and any hub may have been a keeper once.
func (lk *Locking) hiddenUntil(list *org.HubList) time.Time {
	removed := 0
	for _, change := range slices.Backward(lk.self.register.Changes()) {
		removed += len(change.Retired)
		if removed >= share.Needed(list) {
			return when(change.Time)
		}
	}
	return time.Time{}
}
