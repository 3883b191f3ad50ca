// Package dossier is what hubs and admins keep about one circle: its log, and
// the statements that travel with it.
//
// Every part merges by union or by maximum, so dossiers that have taken the
// same updates, in any order and any number of times, have the same digest.
// The package does no I/O.
package dossier

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// contactGrain is how finely, in seconds, the digest covers last contacts.
const contactGrain = 600

// ErrForeign means that a circle is not enrolled in the organisation.
var ErrForeign = errors.New("the circle is not enrolled in this organisation")

// Digest stands for the contents of a dossier, or of many.
type Digest [16]byte

// An Update is any part of a dossier.
type Update struct {
	_             struct{} `cbor:",toarray"`
	Circle        circle.ID
	Records       [][]byte
	Confirmations []Confirmation
	Requests      [][]byte // drafts that ask an admin to approve a new phrase
	Contacts      []Contact
}

// Empty reports whether u says nothing.
func (u *Update) Empty() bool {
	return len(u.Records)+len(u.Confirmations)+len(u.Requests)+len(u.Contacts) == 0
}

// Size returns roughly how many bytes u takes to send.
func (u *Update) Size() int {
	size := 48 + 144*len(u.Confirmations) + 112*len(u.Contacts)
	for _, data := range slices.Concat(u.Records, u.Requests) {
		size += len(data)
	}
	return size
}

// A Dossier is immutable and safe to share.
type Dossier struct {
	Log       *circle.Log
	Evictions []circle.RecordID // in the log's order
	Requests  []*circle.Draft   // awaiting an admin; at most one for each member
	Digest    Digest

	confirmations []Confirmation // sorted by eviction, then device
	contacts      []Contact      // sorted by device
	arrivals      []Contact      // sorted by record
}

// New returns the dossier of a circle of which nothing is known.
func New(id circle.ID) *Dossier { return &Dossier{Log: circle.Empty(id)} }

// User returns the name of the circle's owner, or "" if the log is empty.
func (d *Dossier) User() string {
	if cert := d.Log.Enrolment(); cert != nil {
		return cert.Name
	}
	return ""
}

// Merge takes all that is valid in an update from a hub or an admin, and also
// returns the part of it that was new. The error describes what was left out.
func (d *Dossier) Merge(root org.Key, u Update) (*Dossier, Update, error) {
	log, err := d.Log.Merge(u.Records)
	return d.with(root, log, err, u, false)
}

// Hear is Merge for what a device says, which counts only while it is a member.
// log and err are what d.Log.Hear made of u's records.
func (d *Dossier) Hear(root org.Key, device circle.DeviceID, u Update, log *circle.Log, err error) (*Dossier, Update, error) {
	if !log.Live(device) {
		u.Confirmations, u.Requests = nil, nil
	}
	return d.with(root, log, err, u, false)
}

// Restore is Merge without the signature checks, for this machine's own disk.
func (d *Dossier) Restore(root org.Key, u Update) (*Dossier, Update, error) {
	log, err := d.Log.Restore(u.Records)
	return d.with(root, log, err, u, true)
}

func (d *Dossier) with(root org.Key, log *circle.Log, logErr error, u Update, trusted bool) (*Dossier, Update, error) {
	next, news := *d, Update{Circle: log.ID()}
	if log != d.Log {
		if cert := log.Enrolment(); cert == nil && root != org.Nobody || cert != nil && cert.Root != root {
			return d, news, ErrForeign
		}
		next.Log, next.Evictions = log, slices.Clip(d.Evictions)
		for _, r := range log.Records()[d.Log.Len():] {
			news.Records = append(news.Records, r.Marshal())
			if r.Kind == circle.Evict {
				next.Evictions = append(next.Evictions, r.ID)
			}
		}
		next.Requests = slices.DeleteFunc(slices.Clone(d.Requests), func(r *circle.Draft) bool { return !pending(log, r) })
	}
	err := cmp.Or(logErr, next.takeConfirmations(u.Confirmations, trusted, &news), next.takeRequests(u.Requests, &news))
	next.takeContacts(u.Contacts, &news)
	if news.Empty() {
		return d, news, err
	}
	next.Digest = next.digest()
	return &next, news, err
}

func (d *Dossier) takeContacts(contacts []Contact, news *Update) {
	for _, c := range contacts {
		if _, known := d.Log.Device(c.Device); !known {
			d.takeArrival(c, news)
			continue
		}
		old := d.Contact(c.Device)
		merged := Contact{c.Device, max(c.Time, old.Time), old.Condition}
		if c.Condition.Follows(old.Condition) && c.Condition.Valid() {
			merged.Condition = c.Condition
		}
		merged.Condition = merged.Condition.withClaims(old.Condition, c.Condition)
		if merged != old {
			d.contacts = put(d.contacts, merged, compareContacts)
			news.Contacts = append(news.Contacts, c)
		}
	}
}

// Contact returns what the hubs have noted of a device, which may be nothing.
func (d *Dossier) Contact(device circle.DeviceID) Contact {
	none := Contact{Device: device}
	if i, ok := slices.BinarySearchFunc(d.contacts, none, compareContacts); ok {
		return d.contacts[i]
	}
	return none
}

// LastContact returns when a hub last noted the device, in Unix seconds, or 0.
func (d *Dossier) LastContact(device circle.DeviceID) int64 { return d.Contact(device).Time }

// Since returns all of the dossier but the records that heads cover.
func (d *Dossier) Since(heads []circle.RecordID) Update {
	u := Update{Circle: d.Log.ID(), Records: d.Log.Since(heads), Confirmations: d.confirmations, Contacts: slices.Concat(d.contacts, d.arrivals)}
	for _, r := range d.Requests {
		u.Requests = append(u.Requests, r.Marshal())
	}
	return u
}

func (d *Dossier) digest() Digest {
	epoch := d.Log.Epoch()
	b := append(make([]byte, 0, 1024), epoch[:]...)
	for _, c := range d.confirmations {
		b = append(append(append(b, 'c', byte(c.Stage)), c.Eviction[:]...), c.Device[:]...)
	}
	for _, r := range d.Requests {
		id := r.ID()
		b = append(append(b, 'r'), id[:]...)
	}
	for _, c := range d.contacts {
		b = binary.BigEndian.AppendUint64(append(append(b, 't'), c.Device[:]...), uint64(c.Time/contactGrain))
		if c.Condition != nil {
			b = binary.BigEndian.AppendUint64(append(b, 's'), uint64(c.Condition.Stamp))
		}
		for _, claim := range c.Condition.AllClaims() { // A hub of 0.2.1 keeps the stamp without them.
			b = append(binary.BigEndian.AppendUint64(append(b, 'n', byte(len(claim.Serial))), uint64(claim.Last)), claim.Serial...)
		}
	}
	return Sum(b)
}

// Sum returns the digest of some bytes.
func Sum(b []byte) Digest {
	sum := sha256.Sum256(b)
	return Digest(sum[:])
}

func compareContacts(a, b Contact) int { return circle.Compare(a.Device, b.Device) }

// put returns a copy of a sorted slice with v in it, in place of any equal.
func put[T any](sorted []T, v T, compare func(a, b T) int) []T {
	i, found := slices.BinarySearchFunc(sorted, v, compare)
	rest := sorted[i:]
	if found {
		rest = rest[1:]
	}
	return slices.Concat(sorted[:i], []T{v}, rest)
}

// Signed reports whether the update has more than contacts.
func (u *Update) Signed() bool { return len(u.Records)+len(u.Confirmations)+len(u.Requests) > 0 }
