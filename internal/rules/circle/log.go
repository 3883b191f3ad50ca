package circle

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/org"
)

// State is where a device stands in its circle.
type State uint8

// The states of a device that the log knows.
const (
	Member State = 1 + iota
	Left
	Evicted
	Held    // its join is void; a new invite admits it
	Standby // a live key that runs nowhere, and is no member
)

func (s State) String() string {
	if s < Member || s > Standby {
		return "unknown"
	}
	return [...]string{"member", "left", "evicted", "held", "standby"}[s-Member]
}

// Device is what the log says of one device.
type Device struct {
	ID      DeviceID
	Name    string
	KEM     []byte // an hpke.MLKEM768X25519 public key
	State   State
	Sponsor DeviceID // zero for the founder
	Reason  string   // why it is not a member
	Standby bool     // it is a standby's key, in whatever State
}

// A Log is a set of valid records, closed under ancestry. It is immutable and
// safe to share. Callers must not change the slices that its methods return.
type Log struct {
	id         ID
	nodes      []*node // parents first, otherwise in order of arrival
	heads      []RecordID
	devices    []Device
	members    []Device
	serving    []DeviceID
	owners     []org.Key
	epoch      Epoch
	recipients [32]byte
}

// Empty returns the log of a device that knows only which circle it is in.
func Empty(id ID) *Log {
	l := &Log{id: id}
	l.summarise()
	return l
}

// summarise fills in what follows from the nodes and devices.
func (l *Log) summarise() {
	cited := newSet(len(l.nodes))
	for i, n := range slices.Backward(l.nodes) {
		if !cited.has(i) {
			l.heads = append(l.heads, n.ID)
		}
		for _, p := range n.parents {
			cited.add(p)
		}
	}
	slices.SortFunc(l.heads, Compare)
	h := sha256.New()
	h.Write([]byte("lockbox epoch\x00"))
	for _, id := range l.heads {
		h.Write(id[:])
	}
	l.epoch = Epoch(h.Sum(nil))

	l.members = l.devices
	if gone := func(d Device) bool { return d.State != Member }; slices.ContainsFunc(l.devices, gone) {
		l.members = slices.DeleteFunc(slices.Clone(l.devices), gone)
	}
	h.Reset()
	h.Write([]byte("lockbox recipients\x00"))
	for _, d := range l.members {
		h.Write(d.ID[:])
		h.Write(d.KEM)
	}
	l.recipients = [32]byte(h.Sum(nil))
}

// ID returns the circle's id.
func (l *Log) ID() ID { return l.id }

// Len returns the number of records.
func (l *Log) Len() int { return len(l.nodes) }

// Size returns the bytes in all the records.
func (l *Log) Size() (size int64) {
	for _, n := range l.nodes {
		size += int64(len(n.raw))
	}
	return size
}

// Epoch returns the digest of the heads.
func (l *Log) Epoch() Epoch { return l.epoch }

// EpochString returns the epoch as people see it, after the record count.
func (l *Log) EpochString() string { return fmt.Sprintf("%d-%x", l.Len(), l.epoch[:16]) }

// RecipientDigest returns the digest of both keys of every member.
func (l *Log) RecipientDigest() [32]byte { return l.recipients }

// Heads returns the records that no other cites, in ascending order.
func (l *Log) Heads() []RecordID { return slices.Clip(l.heads) }

// Records returns every record, each after its parents.
func (l *Log) Records() []*Record {
	records := make([]*Record, len(l.nodes))
	for i, n := range l.nodes {
		records[i] = n.Record
	}
	return records
}

// Has reports whether the log holds a record.
func (l *Log) Has(id RecordID) bool {
	return slices.ContainsFunc(l.nodes, func(n *node) bool { return n.ID == id })
}

// Members returns the live devices, sorted by ID.
func (l *Log) Members() []Device { return slices.Clip(l.members) }

// Devices returns every device and standby that the log knows, sorted by ID.
func (l *Log) Devices() []Device { return slices.Clip(l.devices) }

// Device looks up a device in any state.
func (l *Log) Device(id DeviceID) (Device, bool) {
	i, ok := slices.BinarySearchFunc(l.devices, id, func(d Device, id DeviceID) int { return Compare(d.ID, id) })
	if !ok {
		return Device{}, false
	}
	return l.devices[i], true
}

// Live reports whether a device is a member.
func (l *Log) Live(id DeviceID) bool {
	d, _ := l.Device(id)
	return d.State == Member
}

// IsOwner reports whether key is a live owner key.
func (l *Log) IsOwner(key org.Key) bool { return slices.Contains(l.owners, key) }

// HasOwner reports whether any phrase works. Changes that were made apart can void them all.
func (l *Log) HasOwner() bool { return len(l.owners) > 0 }

// Enrolment returns the certificate that names the circle's user and
// organisation, or nil if it has none.
func (l *Log) Enrolment() *org.Cert {
	if len(l.nodes) == 0 {
		return nil
	}
	return l.nodes[0].Cert
}

// EvictedAt returns the date of an evicted device's last eviction, or the zero time.
func (l *Log) EvictedAt(id DeviceID) (at time.Time) {
	if d, _ := l.Device(id); d.State != Evicted {
		return at
	}
	for _, r := range l.Records() {
		if r.Kind == Evict && r.Subject == id && r.Date().After(at) {
			at = r.Date()
		}
	}
	return at
}
