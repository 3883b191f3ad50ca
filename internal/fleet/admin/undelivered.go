package admin

import (
	"context"
	"crypto/sha256"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// withUndelivered adds to a listing this admin's evictions that no hub has ever taken, for one user or
// for all. Hubs that answer may put those off for long, and cannot list them meanwhile.
func (ev *Evictor) withUndelivered(ctx context.Context, listed []Eviction, user string) []Eviction {
	var waiting []*undelivered
	for ref := range ev.self.ledger.undelivered.Range {
		log, r := ev.self.ledger.newEviction(ref.(wire.Ref))
		id := ref.(wire.Ref).Record.String()
		if r == nil || slices.ContainsFunc(listed, func(e Eviction) bool { return e.ID == id }) {
			continue
		}
		u := dossier.Update{Circle: log.ID(), Records: log.Since(nil)}
		d, _, err := dossier.New(log.ID()).Restore(ev.self.cert.Root, u)
		if err == nil && (user == "" || dossier.Fold(user) == dossier.Fold(d.User())) {
			waiting = append(waiting, &undelivered{(&view{Dossier: d}).eviction(r), r, u})
		}
	}
	// Without the hubs' word on the members, each is still listed.
	_ = inBatches(ctx, ev.logs, waiting, func(w *undelivered) string { return w.User }, func(_ context.Context, batch []*undelivered, found []lookup) error {
		for i, w := range batch {
			w.addMembers(ev.self.cert.Root, found[i].views)
		}
		return nil
	})
	for _, w := range waiting {
		listed = append(listed, w.Eviction)
	}
	return oldestFirst(listed)
}

type undelivered struct {
	Eviction
	record *circle.Record
	entry  dossier.Update
}

// addMembers describes the eviction again, with what the hubs know of its circle.
func (w *undelivered) addMembers(root org.Key, views []*view) {
	if i := slices.IndexFunc(views, func(v *view) bool { return v.Log.ID() == w.entry.Circle }); i >= 0 {
		if d, _, err := views[i].Merge(root, w.entry); err == nil {
			w.Eviction = (&view{Dossier: d, online: views[i].online}).eviction(w.record)
		}
	}
}

// newEviction returns an entry's log and record, if that is this admin's eviction and no hub is known to have had it.
func (l ledger) newEviction(ref wire.Ref) (*circle.Log, *circle.Record) {
	if l.wasAccepted(ref) {
		return nil, nil
	}
	log, err := l.load(ref)
	if err != nil { // The refill reports damage.
		return nil, nil
	}
	for _, r := range log.Records() {
		if r.ID != ref.Record || r.Kind != circle.Evict || r.Cert == nil || r.Cert.Key != l.admin {
			continue
		}
		if _, taken := l.receipt(sha256.Sum256(r.Marshal())); !taken {
			return log, r
		}
	}
	return nil, nil
}
