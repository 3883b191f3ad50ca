package replica

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// forfeits are the versions that were durable in an attic, and of which only the marks
// were left. Their files may have come back at older versions, and nothing says which. So
// they count as damage until a member supplies them, or Verify has told the user.
type forfeits struct {
	r    *Replica
	dots causal.Set
}

func (f *forfeits) load() (err error) {
	f.dots, err = sidecar.ReadForfeits(f.r.cfg.Disk, store.IndexDir(f.r.cfg.Tenure))
	return err
}

// left returns those that the circle has not had.
func (f *forfeits) left() causal.Set { return f.unknown(f.dots) }

func (f *forfeits) unknown(dots causal.Set) causal.Set {
	if len(dots) == 0 {
		return nil
	}
	a := &f.r.archive
	return dots.Minus(a.kept()).Minus(a.log.Covered())
}

// add is durable when it returns. It lets go of the lock meanwhile.
func (f *forfeits) add(dots causal.Set) error {
	if dots = f.unknown(dots); len(dots) == 0 {
		return nil
	}
	cfg, all := &f.r.cfg, f.dots.Union(dots)
	err := unlocked(f.r, func() error { return sidecar.WriteForfeits(cfg.Disk, store.IndexDir(cfg.Tenure), all) })
	if err == nil {
		f.dots = all
	}
	return err
}

// tell adds them to a report, and forgets them unless an attic may yet add more. It lets
// go of the lock meanwhile.
func (f *forfeits) tell(report *Report) {
	r := f.r
	if n := f.left().Len(); n > 0 {
		report.Damaged += n
		report.Lost = append(report.Lost, forfeitNotice)
	}
	if len(f.dots) > 0 && len(r.attic.dirs) == 0 && !r.cfg.Salvage {
		f.dots = nil
		// At worst, the next run tells of them again.
		_ = unlocked(r, func() error { return sidecar.RemoveForfeits(r.cfg.Disk, store.IndexDir(r.cfg.Tenure)) })
	}
}

const forfeitNotice = "(name unknown) a change from before this device last joined is lost, and its file may be missing or older; this is said once"
