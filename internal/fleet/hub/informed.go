package hub

// A hub that has lost its disk cannot tell a revoked admin from one who serves. It is informed again by the
// root key's home, or by a hub that is informed. Until then it takes back what hubs had taken, and nothing new.

import (
	"cmp"
	"context"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

var errUninformed = wire.Refuse(wire.Refilling, "it has a new disk, and has yet to hear from another hub or the root key's home which admins are revoked: "+
	"have `lockbox admin refill` run in that home")

// hasRoot reports whether an admin is the one whose home has the root key.
func (s *server) hasRoot(admin *org.Cert) bool {
	return admin.Name == s.list.get().Org && !admin.Limited()
}

// inform notes that the hub's list names every revoked admin, and has the other hubs ask again.
func (p *peers) inform() {
	if p.memory.Informed() {
		return
	}
	p.change(p.memory.Inform)
	p.toAll(&wire.CompareNotices{Sum: p.register.Sum()})
	p.running.Go(func() { _ = p.memory.Save() }) // The regular save reports a failure.
}

// askInformed informs this hub if another is informed. That sends its list before it answers.
func (p *peers) askInformed(ctx context.Context, peer *wire.Caller) error {
	if p.memory.Informed() {
		return nil
	}
	findings, err := wire.Call[wire.Findings](ctx, peer, &wire.Inquire{})
	if err == nil && !findings.Uninformed {
		p.inform()
	}
	return err
}

// awaitInformed reports whether the hub is informed, after waiting a moment for the others.
func (p *peers) awaitInformed(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, refillGrace)
	defer cancel()
	for {
		changed := p.watch()
		if informed := p.memory.Informed(); informed || len(p.list.get().Hubs) == 1 {
			return informed
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// isActOf reports whether an admin has signed a notice.
func isActOf(admin *org.Cert, n *org.Notice) bool {
	return n.Admin != nil && n.Admin.Key == admin.Key && n.Kind != org.Certified
}

// actsAmong returns those of some notices that an admin has signed.
func actsAmong(admin *org.Cert, notices ...[]byte) (acts [][]byte) {
	for _, data := range notices {
		if n, err := org.DecodeNotice(data); err == nil && isActOf(admin, n) {
			acts = append(acts, data)
		}
	}
	return acts
}

// holdNewRecords refuses, until the hub is informed, an update with a record of its sender's that has no receipt.
// A ledger gets another admin's records only from a hub.
func (d *desk) holdNewRecords(ctx context.Context, admin *org.Cert, u dossier.Update) error {
	if d.memory.Informed() {
		return nil
	}
	held := d.store.dossier(u.Circle).Log
	log, err := held.Merge(u.Records)
	if err != nil {
		return err
	}
	isNew := func(r *circle.Record) bool {
		return !held.Has(r.ID) && r.Cert != nil && r.Cert.Key == admin.Key && !d.receipted(r.Marshal())
	}
	if slices.ContainsFunc(log.Records(), isNew) && !d.peers.awaitInformed(ctx) {
		return errUninformed
	}
	return nil
}

// holdNewNotices is holdNewRecords for notices. If it refuses some, it takes the rest.
func (d *desk) holdNewNotices(ctx context.Context, c *wire.Conn, admin *org.Cert, notices [][]byte) error {
	if d.memory.Informed() {
		return nil
	}
	known := slices.DeleteFunc(slices.Clone(notices), func(data []byte) bool { return !d.receipted(data) && actsAmong(admin, data) != nil })
	if len(known) == len(notices) || d.peers.awaitInformed(ctx) {
		return nil
	}
	return cmp.Or(d.takeNotices(ctx, c, admin, known), error(errUninformed))
}
