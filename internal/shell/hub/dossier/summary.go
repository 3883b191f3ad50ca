package dossier

import (
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/rules/circle"
)

// A Summary is what a hub works out when a dossier's records or statements change, so
// that no question has to read them. Its times are the signers' own, in Unix seconds.
type Summary struct {
	Sum     Digest  // of all but the contacts
	Name    uint64  // see NamePrint
	Waiting []int64 // the evictions that wait for a member to rewrap
	Joined  int64   // when the newest device first joined
	Changed int64   // the latest record, confirmation or request; the end of time if one has no date
}

// Summary reads the whole dossier.
func (d *Dossier) Summary() Summary {
	s := Summary{Name: NamePrint(d.User()), Sum: (&Dossier{Log: d.Log, Requests: d.Requests, confirmations: d.confirmations}).digest()}
	changed := func(unix int64) {
		if s.Changed = max(s.Changed, unix); unix <= 0 {
			s.Changed = math.MaxInt64
		}
	}
	for _, r := range d.Requests {
		changed(r.Time)
	}
	awaited := d.Log.NotAfter()
	for _, r := range d.Log.Records() {
		if changed(r.Date().Unix()); r.Kind == circle.Evict {
			if d.waitsFor(awaited(r.ID), r.ID) {
				s.Waiting = append(s.Waiting, r.Time)
			}
		}
	}
	for _, c := range d.confirmations {
		changed(c.Time)
	}
	for _, device := range d.Log.Devices() {
		s.Joined = max(s.Joined, d.Log.Joined(device.ID).Unix())
	}
	return s
}

// Waits reports whether a member has yet to confirm rewrapping after an eviction.
func (d *Dossier) Waits(eviction circle.RecordID) bool {
	return d.waitsFor(Awaited(d.Log, eviction), eviction)
}

func (d *Dossier) waitsFor(members []circle.Device, eviction circle.RecordID) bool {
	return slices.ContainsFunc(members, func(m circle.Device) bool { return d.Confirmation(eviction, m.ID).Stage != Rewrapped })
}

// NamePrint stands for a user's name where only equality matters.
func NamePrint(name string) uint64 {
	sum := Sum([]byte(Fold(name)))
	return binary.BigEndian.Uint64(sum[:])
}

// A Sieve chooses members by what hubs have noted of them. They must pass each test that is set.
type Sieve struct {
	_           struct{} `cbor:",toarray"`
	Version     *string  // empty for those that have given none
	Unsynced    bool     // it has files that are in no depot either
	UnseenSince *int64   // Unix seconds
	// ByAge chooses nothing, but puts the circles with the oldest work at risk first. It travels beside the sieve.
	ByAge bool `cbor:"-"`
}

// Passes reports whether the sieve chooses a device.
func (s Sieve) Passes(d Listed) bool {
	seen := d.LastContact
	if seen <= 0 {
		seen = d.Joined
	}
	return d.State == circle.Member && (s.Version == nil || *s.Version == d.Version()) &&
		(!s.Unsynced || d.Condition.OnlyCopies() > 0) && (s.UnseenSince == nil || !d.Online && seen <= *s.UnseenSince)
}

// Version returns the one that the device has reported, or "".
func (d Listed) Version() string {
	if d.Condition == nil {
		return ""
	}
	return d.Condition.Version
}
