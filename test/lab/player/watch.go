package player

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

func shorts(ids []circle.DeviceID) []record.Hash {
	hashes := make([]record.Hash, len(ids))
	for i, id := range ids {
		hashes[i] = record.Short(id)
	}
	return hashes
}

func (l *life) recordLog(log *circle.Log) {
	l.record(record.Event{Kind: record.Logged, Log: l.describe(log)})
}

func (l *life) describe(log *circle.Log) *record.Log {
	described := &record.Log{
		Epoch: record.Short(log.Epoch()), Digest: record.Short(log.RecipientDigest()),
		Members: map[record.Hash]int{}, Evicted: map[record.Hash]int{},
	}
	for _, d := range log.Devices() {
		switch d.State {
		case circle.Member:
			described.Members[record.Short(d.ID)] = l.circle.Slot(d.Name)
		case circle.Evicted:
			described.Evicted[record.Short(d.ID)] = l.circle.Slot(d.Name)
		default:
		}
	}
	return described
}

// watch records the device's claims to have rewrapped, and any stop that the
// plan did not ask for.
func (l *life) watch(ctx context.Context, r *running) {
	for {
		var changed <-chan struct{}
		var again <-chan time.Time
		if l.circle.Evicts() {
			if changed = r.Replica().Changed(replica.Membership); !l.checkRewrapped(r) {
				again = time.After(poll)
			}
		}
		select {
		case <-changed:
		case <-again:
		case <-r.Done():
			l.crashed(r.Err())
			return
		case <-ctx.Done():
			return
		}
	}
}

// checkRewrapped scans the disk once the device says that nothing is stale. It
// reports false if the scan has to be repeated.
func (l *life) checkRewrapped(r *running) bool {
	s := r.Status()
	at, log := l.clock.Now(), l.describe(s.Log)
	if s.StaleEnvelopes > 0 || s.Epoch != s.Log.Epoch() || len(log.Evicted) == 0 || record.Hash(r.rewrapped.Load()) == log.Epoch {
		return true
	}
	stored, err := l.scan()
	if errors.Is(err, fs.ErrNotExist) {
		return false // the device removed a file under the scan
	}
	l.crashed(err)
	recipients := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.recipients...))))
	l.record(record.Event{Kind: record.Rewrapped, At: at, Log: log, Recipients: recipients})
	if slices.ContainsFunc(recipients, func(key record.Hash) bool { _, stale := log.Evicted[key]; return stale }) && l.circle.Role(l.slot, at) == plan.Member {
		return false
	}
	r.rewrapped.Store(uint64(log.Epoch))
	return true
}
