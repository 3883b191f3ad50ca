package hubtest

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// A Device is a real hub client with a log in memory, and no files.
type Device struct {
	*client.Client
	Name    string
	Key     ed25519.PrivateKey
	ID      circle.DeviceID
	Owner   ed25519.PrivateKey
	Streams chan net.Conn // relayed to it

	Welcomed  func()                   // if set before Start, is called when a hub takes the device
	Condition func() dossier.Condition // if set before Start, is what the device reports
	Serial    string                   // likewise, if it has a Condition
	Gate      *pace.Gate               // if set before Start, holds back its connections

	Offboarded atomic.Bool // a hub has proved that its circle is closed
	Answered   atomic.Bool
	Rewrapping atomic.Bool // set to hold back its confirmations at "seen"
	Guarded    atomic.Bool // set to have it say that its keys need its share
	Advice     atomic.Pointer[wire.Policy]

	stop func()

	mu      sync.Mutex
	log     *circle.Log
	changed time.Time
	hubs    *org.HubList
	met     map[circle.DeviceID][]string
}

// kem is every device's encryption key, since nothing here is encrypted.
var kem = sync.OnceValue(func() []byte {
	key, _ := hpke.MLKEM768X25519().NewPrivateKey(make([]byte, 32)) // Any 32 bytes are a key.
	return key.PublicKey().Bytes()
})

func newDevice(name string, owner ed25519.PrivateKey, hubs *org.HubList) *Device {
	key := org.NewKey()
	return &Device{Name: name, Key: key, ID: circle.IDOf(key), Owner: owner, hubs: hubs, Streams: make(chan net.Conn, 4)}
}

// Found makes the first device of a circle.
func Found(name string, enrolment []byte) (*Device, error) { return FoundAt(0, name, enrolment) }

// FoundAt is Found with a date, which the circle's joins then have too.
func FoundAt(unix int64, name string, enrolment []byte) (*Device, error) {
	e, err := org.ParseEnrolment(enrolment)
	if err != nil {
		return nil, err
	}
	d := newDevice(name, org.NewKey(), e.Hubs)
	d.log, err = circle.NewAt(unix, d.Key, name, kem(), d.Owner, e)
	return d, err
}

// Admit returns a new member that d sponsors.
func (d *Device) Admit(name string) (*Device, error) {
	n := newDevice(name, d.Owner, d.SavedHubs())
	return n, d.Sponsor(n)
}

// Sponsor admits a stopped device, which may have been a member before.
func (d *Device) Sponsor(n *Device) error {
	draft, err := d.Log().Join(n.ID, n.Name, kem(), d.ID, org.KeyOf(d.Owner))
	if err != nil {
		return err
	}
	draft.Time = d.Log().Records()[0].Time
	err = d.Sign(draft, n.Key, d.Key, d.Owner)
	n.log = d.Log()
	return err
}

// Evict evicts another member, as the owner.
func (d *Device) Evict(other *Device) error {
	draft, err := d.Log().Evict(other.ID, d.ID, org.KeyOf(d.Owner))
	if err != nil {
		return err
	}
	return d.Sign(draft, d.Key, d.Owner)
}

// Sign signs a draft and adds it to the device's log.
func (d *Device) Sign(draft *circle.Draft, keys ...ed25519.PrivateKey) error {
	return errors.Join(draft.Sign(keys...), d.Merge([][]byte{draft.Marshal()}))
}

// Log returns the device's log.
func (d *Device) Log() *circle.Log {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.log
}

// ChangedAt returns when the log last grew.
func (d *Device) ChangedAt() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changed
}

// LoseLog empties the log of a device that is stopped.
func (d *Device) LoseLog() { d.log = circle.Empty(d.log.ID()) }

// ShareLog gives a stopped device another's log, without checking it again.
func (d *Device) ShareLog(other *Device) { d.log = other.Log() }

// Merge adds records to the log.
func (d *Device) Merge(records [][]byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	log, err := d.log.Merge(records)
	if log != d.log {
		if d.log, d.changed = log, time.Now(); d.Client != nil {
			d.Changed()
		}
	}
	return err
}

// SavedHubs returns the list that the device would start with.
func (d *Device) SavedHubs() *org.HubList {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.hubs
}

// Met returns the addresses with which each member was last introduced.
func (d *Device) Met() map[circle.DeviceID][]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.met)
}

// Start runs the device's client until Stop, or until ctx ends.
func (d *Device) Start(ctx context.Context, network link.Network) {
	locked := func(f func()) { d.mu.Lock(); defer d.mu.Unlock(); f() }
	d.met = map[circle.DeviceID][]string{}
	d.Client = client.New(client.Config{
		Key: d.Key, Circle: d.log.ID(), Hubs: d.hubs, Network: network,
		Log: d.Log, Merge: d.Merge, Condition: d.Condition, Serial: d.Serial, Gate: d.Gate,
		Answered: func(answered bool) {
			if d.Answered.Store(answered); answered && d.Welcomed != nil {
				d.Welcomed()
			}
		},
		Offboarded: func(string) { d.Offboarded.Store(true) },
		Guarded:    d.Guarded.Load,
		Policy:     d.Advice.Store,
		Rewrapped:  func(circle.Epoch) bool { return !d.Rewrapping.Load() },
		SaveHubs:   func(list *org.HubList) { locked(func() { d.hubs = list }) },
		Addrs:      func() []string { return []string{d.Name + ":7000"} },
		Introduce:  func(peer circle.DeviceID, addrs []string, _ bool) { locked(func() { d.met[peer] = addrs }) },
		Relayed:    func(c net.Conn) { d.Streams <- c },
	})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { d.Run(ctx) })
	d.stop = func() { cancel(); running.Wait() }
}

// Stop disconnects the device.
func (d *Device) Stop() { d.stop() }
