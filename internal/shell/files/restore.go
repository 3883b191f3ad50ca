package files

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Restore saves a version in path's history as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back what was last deleted there. The Result's Undone says what came back, and what did not.
func (h History) Restore(ctx context.Context, path, id string) (Result, error) {
	return h.restore(ctx, path, id, time.Time{})
}

// RestoreAt makes a file or directory what it was at a time.
func (h History) RestoreAt(ctx context.Context, path string, at time.Time) (Result, error) {
	return h.restore(ctx, path, "", at)
}

// Shown returns the versions that show now.
func (h History) Shown() (shown causal.Set, err error) {
	err = h.f.shared.r.View(func(t *folder.Tree) { shown = slices.Clone(t.Shown.Union(t.Kept)) })
	return shown, err
}

// Over returns the same History, but one whose RestoreAt replaces only some versions. It reports any other as Busy.
func (h History) Over(seen causal.Set) History {
	h.seen = &seen
	return h
}

func (h History) restore(ctx context.Context, path, id string, at time.Time) (Result, error) {
	l := &h.f.shared
	return h.f.writing(ctx, "restore", path, func() (Result, error) {
		return h.f.foldingAfter(ctx, func() (Result, error) {
			var earlier []Receipt
			if !at.IsZero() { // Any other goes further back each time.
				earlier = l.earlierTries(causal.ByRestore)
			}
			res, report, err := applyInSteps(l, lane.Urgent, path, h.restoring(path, id, at))
			res.Undone = folder.SortUndone(report)
			res.Receipts = append(earlier, res.Receipts...)
			if err == nil {
				err = h.f.folding().foldLastLogs(ctx, path, at, &res)
			}
			return res, err
		})
	})
}

// earlierTries returns what a restore or an undo must wait for besides its own work, since it may find that done.
func (l *layer) earlierTries(cause causal.Cause) []Receipt {
	if receipt := l.r.UnsyncedFor(cause); receipt != nil {
		return []Receipt{l.receipt(receipt)}
	}
	return nil
}

// PlanRestore reports what Restore would do or, with a time, RestoreAt.
func (h History) PlanRestore(ctx context.Context, path, id string, at time.Time) ([]folder.Undone, error) {
	l := &h.f.shared
	return reading(ctx, h.f, "restore", path, func() ([]folder.Undone, error) {
		report, err := readInSteps(l, h.restoring(path, id, at))
		return folder.SortUndone(report), err
	})
}

var errTooLongAgo = fmt.Errorf("this device's history does not go back to that time: %w", syscall.EINVAL)

// restoring fails on a device that lacks some history, as any choice from that must.
func (h History) restoring(path, id string, at time.Time) func(*folder.Plan, func(folder.Undone)) error {
	l, terms := &h.f.shared, folder.RestoreTerms{Seen: h.seen}
	if began := l.r.Log().Records()[0].Date(); !began.IsZero() {
		terms.Began = began.Add(time.Second).UnixNano() // The date is rounded down.
	}
	return func(p *folder.Plan, report func(folder.Undone)) error {
		p.Bound(l.r.Reach, report)
		switch doubt := l.r.DoubtHistory(); {
		case doubt != nil && id == "":
			return doubt
		case at.IsZero():
			return p.Restore(path, id)
		case !l.r.Retention().Covers(l.r.Now().Sub(at)):
			return errTooLongAgo
		}
		p.Restoring(terms)
		return p.RestoreAt(path, unixNano(at))
	}
}
