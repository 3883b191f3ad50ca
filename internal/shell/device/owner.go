package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/invite"
	"lockbox/internal/shell/signer"
)

const (
	// spreadWait bounds how long a change of membership waits to learn who else
	// has it. The change stands either way.
	spreadWait = 2 * time.Second
	// stragglerWait is what is left of that once one other member has it.
	stragglerWait = 200 * time.Millisecond
	// returnWait is how long a member whose link was reset has to come back: as long as a silent one stays online.
	returnWait = 24 * time.Second
)

// A Change is a change of membership that is durable on this device.
type Change struct {
	Epoch string
	// Holders are the other members known to have it on disk.
	Holders []circle.DeviceID
	// Hub says that a hub has it on disk.
	Hub bool
	// Already says that the log had the change, so that nothing was signed.
	Already bool
	// Also has the keys that were evicted along with a lost device, and PhraseKnown says that they were admitted with today's phrase.
	Also        []circle.Device
	PhraseKnown bool
	// NoStandby says why a new phrase has left the circle without the standby that it had.
	NoStandby error
}

// Owner signs the changes of membership that a device's owner asks for, and sees them
// spread. It is safe for concurrent use.
type Owner struct {
	fetched atomic.Bool // FetchLog has had the hubs' log

	d *Device
	// keyDestroyed is closed once a device that left has erased its signing key.
	// From then on, leave says who had its leave.
	keyDestroyed chan struct{}
	leave        Change
	signers      signer.Pool
	pending      atomic.Pointer[pendingPhrase]
	company      atomic.Pointer[company]
	writers      atomic.Pointer[Writers]
}

// A company is the members that were online as a record was signed. An eviction resets
// busy links, so until a time they count as online even with no session.
type company struct {
	members []circle.DeviceID
	until   time.Time
}

// reconnecting reports whether one of the last record's company has yet to come back.
func (o *Owner) reconnecting(s Status) bool {
	c := o.company.Load()
	return c != nil && time.Now().Before(c.until) && slices.ContainsFunc(c.members, func(id circle.DeviceID) bool {
		return s.Log.Live(id) && s.Log.Live(o.d.id) && !slices.ContainsFunc(s.Peers, func(p replica.PeerStatus) bool { return p.ID == id })
	})
}

// unheard names the members whose records may be missing here, going by who has a change.
// A hub answers for them all.
func (o *Owner) unheard(c Change) (names []string) {
	log := o.d.Log()
	for _, m := range log.Members() {
		if m.ID != o.d.id && !c.Hub && !slices.Contains(c.Holders, m.ID) {
			names = append(names, log.Label(m.ID))
		}
	}
	return names
}

// Owner returns the device's.
func (d *Device) Owner() *Owner { return &d.owner }

// signingKey returns the device's key, if it may sign as a member.
func (o *Owner) signingKey(log *circle.Log) (ed25519.PrivateKey, error) {
	key := o.d.keys.Load().Sign
	switch _, known := log.Device(o.d.id); {
	case !known:
		return nil, errors.New("this device has lost its membership log: let it reach another member, and try again")
	case key == nil || !log.Live(o.d.id):
		return nil, fmt.Errorf("%w: run this on a member, or return with `lockbox join`", circle.ErrNotMember)
	}
	return key, nil
}

// authority returns the two keys behind an owner's record.
func (o *Owner) authority(log *circle.Log, by signer.Authority) (member ed25519.PrivateKey, owner org.Key, err error) {
	if member, err = o.signingKey(log); err == nil {
		owner, err = by.Key()
	}
	if err == nil && !log.IsOwner(owner) {
		err = circle.ErrWrongPhrase
	}
	return member, owner, err
}

// StartSigner returns a key to which one phrase can be sealed. An Owner takes that in place of the phrase,
// which then never enters this process.
func (o *Owner) StartSigner() ([]byte, error) {
	key, err := o.signers.Start(o.d.home.Signer)
	if err != nil { // A machine that is out of processes must still be able to evict.
		o.d.home.Logger.Warn("the owner phrase may stay in this device's memory until it restarts", "error", err)
		return o.signers.Start(nil)
	}
	return key, nil
}

// Invite returns a code that admits one device within invite.Lifetime.
func (o *Owner) Invite(phrase string) (string, error) {
	ctx, cancel := context.WithTimeout(o.d.ctx, gatherWait)
	defer cancel()
	_ = o.d.replica.FinishCollecting(ctx) // The newcomer has no slips. What comes later is deposited again for it.
	log := o.d.Log()
	by, err := o.signers.Authority(phrase, o.d.home.Rand)
	if err != nil {
		return "", err
	}
	_, owner, err := o.authority(log, by)
	if err != nil {
		by.Close()
		return "", err
	}
	var code invite.Code
	n := o.d.net.Load()
	if n == nil {
		err = errOffline
	} else if err = log.RoomFor(circle.DeviceID{}); err == nil {
		code, err = n.desk.Open(owner, by) // which takes over the signer
	}
	if err != nil {
		by.Close()
		return "", err
	}
	code.Addrs = n.mesh.Addrs()
	if n.hub != nil {
		// The circle's devices fail over in this order, so three cover two hubs down.
		code.Hubs = n.hub.HubAddrs()
		code.Hubs = code.Hubs[:min(len(code.Hubs), 3)]
		n.hub.Invite(code.Ticket(), time.Now().Add(invite.Lifetime))
	}
	return code.String(), nil
}

// sign dates a draft and signs it. by is nil if it needs no owner.
func (h *home) sign(draft *circle.Draft, member ed25519.PrivateKey, by signer.Authority) error {
	draft.Stamp(h.Now())
	if err := draft.Sign(member); err != nil || by == nil {
		return err
	}
	return by.Sign(draft)
}

// record signs a draft, and returns once this device has seen it.
func (o *Owner) record(draft *circle.Draft, member ed25519.PrivateKey, by signer.Authority) error {
	if err := o.d.home.sign(draft, member, by); err != nil {
		return err
	}
	return o.store([][]byte{draft.Marshal()})
}

// store returns once this device has seen some records.
func (o *Owner) store(records [][]byte) error {
	o.company.Store(&company{o.d.connected(), time.Now().Add(returnWait)})
	return o.d.replica.Merge(records)
}

// spread waits a moment for the log to reach those who are online, and reports
// who has it.
func (o *Owner) spread(ctx context.Context) Change {
	c := Change{Epoch: o.d.Log().EpochString()}
	ctx, cancel := context.WithTimeout(ctx, spreadWait)
	defer cancel()
	onHub := make(chan bool)
	go func() {
		client := o.d.Hub()
		onHub <- client != nil && (client.Flushed() || client.Connected() && client.Flush(ctx) == nil)
	}()
	_ = o.d.await(ctx, func() bool { // running out of time only shortens the list
		s := o.d.Status()
		waiting := o.reconnecting(s)
		for _, p := range s.Peers {
			switch {
			case !s.Log.Live(p.ID) || slices.Contains(c.Holders, p.ID):
			case p.Epoch != s.Epoch:
				waiting = true
			default:
				if c.Holders = append(c.Holders, p.ID); len(c.Holders) == 1 {
					time.AfterFunc(stragglerWait, cancel)
				}
			}
		}
		return !waiting
	})
	c.Hub = <-onHub
	o.d.observe(o.d.standing())
	return c
}

// InviteOutcome is invite.Desk.Outcome, for a code that Invite made.
func (o *Owner) InviteOutcome(code invite.Code) (usedBy *circle.DeviceID, err error) {
	n := o.d.net.Load()
	if n == nil {
		return nil, errOffline
	}
	return n.desk.Outcome(code)
}
