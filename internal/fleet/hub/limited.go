package hub

// What a limited admin may bring to a hub.

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// requestsPerHour keeps a helpdesk from filling the register.
const requestsPerHour = 60

// charge counts some removals against an admin's limit, but for those that two people want.
func (d *desk) charge(ctx context.Context, admin *org.Cert, removals []wire.Removal) error {
	return d.chargeOrTry(ctx, admin, removals, false)
}

func (d *desk) chargeOrTry(ctx context.Context, admin *org.Cert, removals []wire.Removal, trial bool) error {
	if !admin.Limited() || len(removals) == 0 {
		return nil
	}
	now := time.Now()
	if err := d.register.CheckRole(admin, org.Helpdesk, now); err != nil {
		return err
	}
	removals = slices.DeleteFunc(removals, func(r wire.Removal) bool { return d.register.Seconded(admin.Key, r, now) })
	return d.peers.spend(ctx, &wire.Spend{Removals: removals, Account: admin.Key, Limit: admin.Role.PerHour(), Trial: trial})
}

// vetRecords refuses an update that is beyond an admin's role or limit.
func (d *desk) vetRecords(ctx context.Context, admin *org.Cert, r *room, u dossier.Update) error {
	if !admin.Limited() {
		return nil
	}
	removals, err := d.removalsIn(admin, r.dossier().Log, u)
	if len(removals) > 1 { // The keepers may have the earlier ones.
		d.peers.consult(ctx, r)
		removals, err = d.removalsIn(admin, r.dossier().Log, u)
	}
	if err != nil {
		return err
	}
	return d.charge(ctx, admin, removals)
}

// removalsIn returns the evictions in an update that no hub is known to have taken. An admin
// who brings another's is its second admin, which a helpdesk cannot be.
func (d *desk) removalsIn(admin *org.Cert, held *circle.Log, u dossier.Update) (removals []wire.Removal, err error) {
	log, err := held.Merge(u.Records)
	if err != nil || log.Enrolment() == nil {
		return nil, err
	}
	order, _ := d.register.Order(log)
	for _, r := range log.Records() {
		switch {
		case held.Has(r.ID) || r.Cert == nil:
		case r.Kind == circle.Join && !d.mayRevive(r.Cert):
			return nil, circle.ErrUnvouched
		case r.Kind == circle.Evict && order == nil && !d.receipted(r.Marshal()) && (r.Cert.Key == admin.Key || admin.Role != org.Admin):
			removals = append(removals, wire.RemovalOf(org.Enrollee{Name: log.Enrolment().Name, Key: org.Key(r.Subject)}))
		}
	}
	return removals, nil
}

// takeNotices takes those of a limited admin's notices that they may bring. The root key's
// go first, since one may renew this admin, and then the answers, since one may lift the limit.
func (d *desk) takeNotices(ctx context.Context, c *wire.Conn, admin *org.Cert, notices [][]byte) error {
	var free, own, endings [][]byte
	var requests, removals []wire.Removal
	for _, data := range notices {
		switch n, err := org.DecodeNotice(data); {
		case err != nil:
			return err
		case n.Admin == nil || n.Kind == org.Certified || d.receipted(data) || n.Admin.Key != admin.Key && d.register.CheckRole(admin, org.Admin, time.Now()) == nil:
			free = append(free, data)
		case n.Admin.Key != admin.Key: // A copy, which is left for a serving admin to bring.
		case n.Kind == org.Ended || n.Kind == org.Offboarded:
			endings, removals = append(endings, data), append(removals, wire.RemovalOf(org.Enrollee{Name: n.User}))
		case admin.Role == org.Admin:
			own = append(own, data)
		default:
			own, requests = append(own, data), append(requests, sha256.Sum256(data))
		}
	}
	err := d.register.TakeOffered(free...)
	if err != nil || len(own)+len(endings) == 0 {
		return err
	}
	take := func(notices [][]byte, refusal error) error {
		if refusal != nil {
			return refusal
		} else if err := d.register.Take(notices...); err != nil {
			return err
		}
		d.sendReceipts(c, notices)
		return nil
	}
	if err := d.register.CheckRole(admin, org.Helpdesk, time.Now()); err != nil {
		return err
	}
	if err := take(own, d.peers.spend(ctx, &wire.Spend{Removals: requests, Account: sha256.Sum256(admin.Key[:]), Limit: requestsPerHour})); err != nil {
		return err
	}
	return take(endings, d.charge(ctx, admin, removals))
}
