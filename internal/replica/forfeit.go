package replica

import (
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// Forfeits are the versions that were durable in an attic, and of which only the marks
// were left. Their files may have come back at older versions, and nothing says which. So
// they count as damage until a member supplies them, or Verify has told the user.

// forfeited returns those that the circle has not had.
func (t *attics) forfeited() causal.Set { return t.unheardOf(t.forfeits) }

func (t *attics) unheardOf(dots causal.Set) causal.Set {
	if len(dots) == 0 {
		return nil
	}
	a := &t.r.archive
	return dots.Minus(a.kept()).Minus(a.log.Dead())
}

// forfeit is durable when it returns. It lets go of the lock meanwhile.
func (t *attics) forfeit(dots causal.Set) error {
	if dots = t.unheardOf(dots); len(dots) == 0 {
		return nil
	}
	cfg, all := &t.r.cfg, t.forfeits.Union(dots)
	err := lock.Without(&t.r.mu, func() error { return sidecar.WriteForfeits(cfg.Disk, store.IndexDir(cfg.Tenure), all) })
	if err == nil {
		t.forfeits = all
	}
	return err
}

// tellForfeits adds them to a report, and forgets them unless an attic may yet add more. It lets
// go of the lock meanwhile.
func (t *attics) tellForfeits(report *Report) {
	r := t.r
	if n := t.forfeited().Len(); n > 0 {
		report.Damaged += n
		report.Lost = append(report.Lost, forfeitNotice)
	}
	if len(t.forfeits) > 0 && len(t.dirs) == 0 && !r.cfg.Salvage {
		t.forfeits = nil
		// At worst, the next run tells of them again.
		_ = lock.Without(&r.mu, func() error { return sidecar.RemoveForfeits(r.cfg.Disk, store.IndexDir(r.cfg.Tenure)) })
	}
}

const forfeitNotice = "(name unknown) a change from before this device last joined is lost, and its file may be missing or older; this is said once"
