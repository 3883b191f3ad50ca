package invite

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

// Lifetime is how long a code is good for.
const Lifetime = 10 * time.Minute

// maxInvites bounds the invites that a desk remembers. Spent ones are kept only
// to tell a latecomer why its code does not work.
const maxInvites = 64

// A Desk is a sponsor's side of its invites. It keeps them in memory alone.
// Set the exported fields before use; after that it is safe for concurrent use.
type Desk struct {
	Key  ed25519.PrivateKey
	Rand io.Reader
	Now  func() time.Time
	Log  func() *circle.Log
	// Merge returns once the records are durable and in Log.
	Merge   func(records [][]byte) error
	Welcome func() Welcome
	// Admitted, if set, is called once for each join, and not when a newcomer comes back for its welcome.
	Admitted func(circle.DeviceID)
	// Terms, if set, returns what a newcomer to an organisation is told before it signs.
	Terms func(newcomer circle.DeviceID) Terms

	mu      sync.Mutex
	invites []*invite
}

// A Signer has the private half of an owner key.
type Signer interface {
	Sign(*circle.Draft) error
	Close()
}

type invite struct {
	secret  [16]byte
	expires time.Time
	timer   *time.Timer
	owner   org.Key
	signer  Signer // nil once used or expired
	usedBy  *circle.DeviceID
}

func (v *invite) forgetOwner() {
	v.timer.Stop()
	if v.signer != nil {
		v.signer.Close()
	}
	v.signer = nil
}

// Open starts an invite, and returns its code, which has no addresses yet. The
// desk takes over the signer, and closes it after one use or Lifetime.
func (d *Desk) Open(owner org.Key, signer Signer) (Code, error) {
	log, self := d.Log(), circle.IDOf(d.Key)
	id := log.ID()
	code := Code{circle: fingerprintOf("circle", id[:]), sponsor: fingerprintOf("sponsor", self[:])}
	if _, err := io.ReadFull(d.Rand, code.secret[:]); err != nil {
		return Code{}, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.invites) == maxInvites {
		d.invites[0].forgetOwner()
		d.invites = d.invites[1:]
	}
	// A timer stands still while a laptop sleeps, and the wall clock can be set
	// back. The invite ends with whichever runs out first.
	v := &invite{secret: code.secret, expires: d.Now().Round(0).Add(Lifetime), owner: owner, signer: signer}
	v.timer = time.AfterFunc(Lifetime, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		v.forgetOwner()
	})
	d.invites = append(d.invites, v)
	return code, nil
}

// Close ends every invite.
func (d *Desk) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, v := range d.invites {
		v.forgetOwner()
	}
}

// Serve answers one newcomer, whose key is peer. It returns nil if it admitted it.
func (d *Desk) Serve(ctx context.Context, c *tls.Conn, peer circle.DeviceID) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { link.Reset(c) })()

	var h hello
	bound, err := binding(c)
	if err = errors.Join(err, receive(c, &h, maxRequest)); err != nil {
		return err
	}
	v, draft, err := d.draft(h, bound, peer)
	o := offer{Refusal: refusalOf(err)}
	if err == nil {
		w := d.Welcome()
		o.Ruled, o.Adoption, o.Arrivals = w.Ruled, w.Adoption, w.Arrivals
	}
	if draft != nil {
		if o.Draft = draft.Marshal(); d.Terms != nil {
			o.Terms = d.Terms(peer)
			o.Pass = o.Terms.Pass
		}
		if d.Log().HasStandby() {
			o.Refusal, o.Draft, o.StandbyDraft = refusalOf(errFailed), nil, o.Draft
		} else if d.Log().HasRivalPhrase() {
			o.Draft, o.NewDraft = []byte(tooNew), o.Draft
		}
	}
	if err = errors.Join(err, send(c, o)); err != nil {
		return err
	}
	var signed consent
	if err := receive(c, &signed, maxRequest); err != nil && o.StandbyDraft != nil {
		return fmt.Errorf("if the new device runs Lockbox 0.3.1 or earlier, upgrade it, since this circle has a standby: %w", err)
	} else if err != nil {
		return err
	}
	if err := d.admit(v, draft, signed, peer); err != nil {
		return errors.Join(err, send(c, admission{Refusal: refusalOf(err)}))
	}
	return send(c, admission{Log: d.Log().Marshal(), Welcome: d.Welcome()})
}

// draft finds the invite that h proves, and writes the record for it. There is
// no record if the peer is back because its first admission never reached it.
func (d *Desk) draft(h hello, bound []byte, peer circle.DeviceID) (*invite, *circle.Draft, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, v := range d.invites {
		if !hmac.Equal(h.Proof, proof(v.secret, bound)) {
			continue
		}
		log := d.Log()
		switch err := d.check(v, log, peer); {
		case err != nil:
			return nil, nil, err
		case log.Live(h.Former):
			return nil, nil, ErrMember
		case log.Live(peer):
			return v, nil, nil
		}
		draft, err := log.Join(peer, h.Name, h.KEM, circle.IDOf(d.Key), v.owner)
		if err != nil {
			return nil, nil, err
		}
		draft.Stamp(d.Now())
		return v, draft, nil
	}
	return nil, nil, ErrUnknown
}

// check says whether the invite can admit peer now.
func (d *Desk) check(v *invite, log *circle.Log, peer circle.DeviceID) error {
	switch {
	case v.usedBy != nil && *v.usedBy == peer && log.Live(peer):
		return nil
	case v.usedBy != nil:
		return ErrUsed
	case v.signer == nil || !d.Now().Before(v.expires):
		v.forgetOwner()
		return ErrExpired
	case !log.Live(circle.IDOf(d.Key)) || !log.IsOwner(v.owner):
		return ErrVoid
	}
	return nil
}

// admit spends the invite. The lock is held throughout, so that of two
// newcomers with one code only the first gets in.
func (d *Desk) admit(v *invite, offered *circle.Draft, c consent, peer circle.DeviceID) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.check(v, d.Log(), peer); err != nil {
		return err
	}
	if offered != nil && v.usedBy == nil {
		record, err := circle.ParseDraft(c.Draft)
		if err != nil || record.ID() != offered.ID() {
			return errors.New("the newcomer signed another record than the one offered")
		}
		if err := errors.Join(record.Sign(d.Key), v.signer.Sign(record)); err != nil {
			return err
		}
		if err := d.Merge([][]byte{record.Marshal()}); err != nil {
			return fmt.Errorf("record the join: %w", err)
		}
		if d.Admitted != nil {
			d.Admitted(peer)
		}
	}
	v.usedBy = &peer
	v.forgetOwner()
	if !d.Log().Live(peer) {
		return ErrVoid
	}
	return nil
}
