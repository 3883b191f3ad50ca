package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// ErrUnrotated means that a new root key is saved, and that no hub is known to have heard of it.
var ErrUnrotated = errors.New("the new root key is saved here, but no hub has heard of it: run `lockbox admin root rotate` again, which finishes this rotation")

// A Handover is what a new root key takes on from the last.
type Handover struct {
	Admins    []string // besides the first
	Strangers []string // the admins whom this home has no record of appointing, and so revokes
	Hubs      []string
}

// A Rotation is the outcome of RotateRoot.
type Rotation struct {
	Root    string   `json:"root"`
	Resumed bool     `json:"resumed"` // an earlier run had made the key
	Revoked []string `json:"revoked,omitempty"`
	Unheard []string `json:"unheard,omitempty"`
	// Unclosed are the admins whose former keys' grants are still taken from any hub or admin that brings them, until Revoke.
	Unclosed []string `json:"unclosed,omitempty"`
}

// RotateRoot gives the organisation a new root key, and a new key to the admin whose home holds it.
// One write of the keys decides it all, and no hub hears of it before that. If an earlier call got
// so far and no further, this one only finishes that. The error may be a *Partial.
func RotateRoot(ctx context.Context, cfg Config, confirm func(Handover) error) (*Rotation, error) {
	before, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	r := &Rotation{}
	if err := errors.Join(before.beginRotation(ctx, r, confirm), before.Close()); err != nil {
		return nil, err
	}
	after, err := Open(cfg)
	if err != nil {
		return nil, errors.Join(ErrUnrotated, err)
	}
	defer after.Close()
	err = after.finishRotation(ctx, r)
	if _, failure := SplitPartial(err); failure == nil {
		_ = after.logs.inherit(ctx, nil) // RestoreShares names an admin whom it leaves unsettled.
	}
	return r, err
}

func (b base) beginRotation(ctx context.Context, r *Rotation, confirm func(Handover) error) error {
	k, err := b.self.rootKeys()
	if err != nil {
		return err
	} else if r.Resumed = k.Rotation != nil; r.Resumed {
		return nil
	}
	// What the old key has signed stands only if this home knows of it, and this may be a restored one.
	if _, err := each(ctx, b.pool, everyHub, b.lists.tell); err != nil {
		_, replaced := b.self.rootKeys()
		return cmp.Or(replaced, err)
	}
	hubs, err := b.pool.recall(ctx)
	if err != nil {
		return err
	}
	if err := confirm(b.carryOver(b.lists.draftAfter(b.lists.Hubs()), k)); err != nil {
		return err
	}
	return b.self.home.locked(func() error {
		k, err := b.self.rootKeys()
		if err != nil {
			return err
		}
		d, err := b.lists.newDraft(k)
		if err != nil {
			return err
		}
		r.Revoked = b.carryOver(d, k).Strangers
		d.closing = slices.DeleteFunc(d.closing, func(key org.Key) bool { return b.mayLackGrantsOf(key, d, hubs) })
		if err := b.handOver(d, k); err != nil {
			return err
		} else if err := b.self.ledger.markInherited(b.self.cert.Key); err != nil { // The ledger stays in this home.
			return err
		}
		return b.self.home.saveKeys(k)
	})
}

// carryOver names in a draft the admins who outlast the old key, and revokes the rest. A thief may have
// appointed those, and has the first admin's key, which shares a home with the root key.
func (b base) carryOver(d *draft, k *keys) (h Handover) {
	known := map[org.Key]bool{b.self.cert.Key: true}
	d.Admins, d.Revoked = nil, append(d.Revoked, b.self.cert.Key)
	d.closing = []org.Key{b.self.cert.Key}
	for _, data := range k.Certified {
		if c, err := org.DecodeCert(data); err == nil && !known[c.Key] && b.self.register.IsAdmin(c) {
			known[c.Key], d.Admins, h.Admins = true, append(d.Admins, c.ID()), append(h.Admins, c.Name)
		}
	}
	for _, c := range b.self.register.Admins() {
		if !known[c.Key] && b.self.register.IsAdmin(c) {
			d.Revoked, h.Strangers = append(d.Revoked, c.Key), append(h.Strangers, c.Name)
			d.closing = append(d.closing, c.Key)
		}
	}
	for _, hub := range d.Hubs {
		h.Hubs = append(h.Hubs, hub.Addr)
	}
	return h
}

// mayLackGrantsOf reports whether the hubs have lost their disks since an admin was appointed, and one whom a draft keeps has yet to
// refill them. This home's own refill proves nothing, since it may be a restored one.
func (b base) mayLackGrantsOf(key org.Key, d *draft, hubs memory) bool {
	if slices.ContainsFunc(hubs.told, func(m *wire.Memory) bool { return b.remembersAllOf(key, m) }) {
		return false
	}
	return slices.ContainsFunc(b.self.register.Admins(), func(c *org.Cert) bool {
		return slices.Contains(d.Admins, c.ID()) && !slices.ContainsFunc(hubs.told, func(m *wire.Memory) bool { return slices.Contains(m.Refilled, c.Key) })
	})
}

// unclosedBy names the admins with a key that a rotation has revoked, and has not closed.
func (b base) unclosedBy(rotation []byte) (names []string) {
	n, err := org.ParseNotice(rotation)
	if err != nil {
		return nil // Open has checked it.
	}
	changes := b.self.register.Changes()
	for _, c := range b.self.register.Admins() {
		first := slices.IndexFunc(changes, func(n *org.Notice) bool { return slices.Contains(n.List.RevokedAdmins(), c.Key) })
		if first >= 0 && changes[first].ID == n.ID && b.self.register.ClosedAt(c.Key) == 0 {
			names = append(names, c.Name)
		}
	}
	return names
}

// handOver puts new keys in k, with the notices that announce them.
func (b base) handOver(d *draft, k *keys) error {
	root, policy := org.NewKey(), b.self.register.Policy()
	at := d.change.Time
	if policy != nil {
		at = max(at, policy.Time+1)
	}
	rescuing := b.self.register.Rescuing()
	if rescuing != nil {
		at = max(at, rescuing.Time+1)
	}
	d.Rotate(k.current(), org.KeyOf(root), at)
	k.Later, k.Admin = append(k.Later, root), org.NewKey()
	cert, err := org.CertifyAdmin(k.First, b.self.cert.Name, org.KeyOf(k.Admin))
	if err != nil {
		return err
	}
	k.Cert, k.Certified, d.Admins = cert.Marshal(), append(k.Certified, cert.Marshal()), append(d.Admins, cert.ID())
	list, err := d.Sign(k.roots()...)
	if err != nil {
		return err
	}
	d.change.Rotation, d.change.Upheld = true, b.self.register.ByRoot()
	k.Rotation = [][]byte{d.change.SignAsRoot(list, k.roots()...)}
	if _, err := org.ParseNotice(k.Rotation[0]); err != nil {
		return fmt.Errorf("the root key has signed %d notices, which is more than a rotation can carry over", len(d.change.Upheld))
	}
	for _, rule := range []*org.Notice{policy, rescuing} { // Devices have no register, and so take only the current key's.
		if rule == nil {
			continue
		}
		again := rule.Statement
		if again.Time = at; len(again.Escrow) > 0 {
			again.Escrow = share.EscrowKey(root)
		}
		k.Rotation = append(k.Rotation, again.SignAsRoot(list, k.roots()...))
	}
	if bounded := b.self.register.Bounded(); bounded != nil {
		again := bounded.Statement
		again.Time = max(at, bounded.Time+1)
		k.Rotation = append(k.Rotation, again.SignAsRoot(list, k.roots()...))
	}
	k.Rotation = append(k.Rotation, b.lists.closings(d, list, k)...)
	return nil
}

// resumeRotation enters the notices of an unfinished rotation, and returns the newer of its list and the home's.
func (me *credentials) resumeRotation(k *keys, list *org.HubList) (*org.HubList, error) {
	if len(k.Rotation) == 0 {
		return list, nil
	}
	n, err := org.ParseNotice(k.Rotation[0])
	if err != nil || !n.Rotates() {
		return nil, errors.New("these are not an admin's keys")
	}
	_ = me.register.Take(k.Rotation...) // The keys hold them until finishRotation has saved them.
	if n.List.Replaces(list) {
		list = n.List
		_ = me.home.saveHubs(list) // Likewise.
	}
	return list, nil
}

// finishRotation gives the rotation to the hubs in reach. They pass it on to the rest, and to the devices.
func (b base) finishRotation(ctx context.Context, r *Rotation) error {
	partial, err := b.pool.consult(ctx)
	if wire.Refused(err, wire.Denied) {
		return fmt.Errorf("the hubs refuse the new root key, as they do if another copy of this home has rotated the old one: %w", err)
	} else if err != nil {
		return errors.Join(ErrUnrotated, err)
	}
	if r.Root = b.lists.Hubs().CurrentRoot().String(); partial != nil {
		r.Unheard = partial.Absent
	}
	if err := errors.Join(b.self.register.Save(), b.self.home.saveHubs(b.lists.Hubs())); err != nil {
		return err
	}
	return cmp.Or(b.self.home.locked(func() error {
		k, err := b.self.rootKeys()
		if err != nil {
			return err
		}
		if len(k.Rotation) > 0 {
			r.Unclosed = b.unclosedBy(k.Rotation[0])
		}
		k.Rotation = nil
		return b.self.home.saveKeys(k)
	}), partial.Err())
}
