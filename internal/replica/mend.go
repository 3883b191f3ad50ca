package replica

import (
	"cmp"
	"errors"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// ErrLostEnd is returned by MendUnshared, once it has done what it can, if the home has lost changes of which it knows nothing more.
var ErrLostEnd = errors.New("the store has lost changes that were not synced")

// Mend readies a stopped home's index to become an attic of another circle. An attic is read from
// its segments alone, and no member will supply a damaged envelope. So whatever only the table
// still knows is said again. It is first looked for on overlay, which shows the home and keeps nothing
// that is written, so that a sound home stays as it is.
func Mend(cfg Config, overlay disk.FS) error { return mend(cfg, overlay, (*archive).unwritten) }

// MendUnshared is Mend for a return to the same circle. It writes nothing if the members can supply all that is damaged.
func MendUnshared(cfg Config, overlay disk.FS) error {
	lostEnd := false
	err := mend(cfg, overlay, func(a *archive) causal.Set {
		lostEnd = a.r.catchUp.LostUnshared(a.r.holdings())
		unshared := a.unwritten()
		for _, p := range a.r.book.Peers {
			unshared = unshared.Minus(p.Content)
		}
		return unshared
	})
	if err == nil && lostEnd {
		return ErrLostEnd
	}
	return err
}

func mend(cfg Config, overlay disk.FS, atRisk func(*archive) causal.Set) error {
	cfg.Offline, cfg.Wake = true, func(Job) {}
	trial := cfg
	trial.Disk, trial.Salvage = overlay, true
	damaged := false
	if err := audited(trial, func(r *Replica) error { damaged = len(atRisk(&r.archive)) > 0; return nil }); err != nil || !damaged {
		return err
	}
	return audited(cfg, func(r *Replica) error {
		state := r.health.state
		if state == circle.Left { // It has destroyed its signing key.
			return ErrRemoved
		}
		defer func() { r.health.state = state }()
		r.health.state = circle.Member // A removed device too may write for itself alone.
		r.reconciler.giveUpMissing()
		return r.reconciler.restate()
	})
}

// audited opens a home, reads its segments back, and runs f under the lock.
func audited(cfg Config, f func(*Replica) error) error {
	r, err := Open(cfg)
	if err != nil {
		return err
	}
	r.mu.Do(func() {
		if _, err = r.rewrapper.audit(false); err == nil {
			err = cmp.Or(f(r), r.health.check())
		}
	})
	return errors.Join(err, r.Close())
}

// unwritten returns the versions that have taken effect, and that a replay would not find.
func (a *archive) unwritten() causal.Set {
	return a.missing.Union(a.stranded).Intersect(a.kept()).Minus(a.tree.Waiting)
}
