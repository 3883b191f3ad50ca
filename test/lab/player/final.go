package player

import (
	"context"
	"errors"
	"hash/fnv"
	"maps"
	"slices"

	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// standing says how near the device is to its end state.
func (l *life) standing() stage.Standing {
	standing := stage.Standing{Circle: l.circle.Index, AsPlanned: true}
	busyIf := func(is bool, why string) {
		if is && standing.Busy == "" {
			standing.Busy = l.circle.Name(l.slot) + " " + why
		}
	}
	busyIf(l.dead.Load(), "is down")
	busyIf(l.busy.Load() > 0, "has an operation, a step or a recovery to finish")
	r := l.current()
	if r == nil || l.circle.Role(l.slot, l.circle.End) != plan.Member {
		return standing
	}
	s, members := r.Replica().Status(), r.Log()
	busyIf(s.Epoch != members.Epoch(), "is taking a record into its log")
	if _, known := members.Device(r.ID()); known && !members.Live(r.ID()) {
		standing.AsPlanned = l.circle.Doubtful(l.slot, l.circle.End)
		return standing
	}
	log := l.describe(members)
	standing.AsPlanned = l.circle.Expects(slices.Collect(maps.Values(log.Members)))
	digest := fnv.New64a()
	digest.Write(s.Epoch[:])
	err := errors.New(s.State)
	if s.State == stateMember {
		err = r.Files().Walk(l.ctx, "", true, func(e files.Entry, _ files.Presence) error {
			if !e.IsDir() {
				digest.Write(append([]byte(e.Path), e.Content.Sum[:]...))
			}
			return nil
		})
	}
	standing.Digest = digest.Sum64() | 1
	unclaimed := len(log.Evicted) > 0 && record.Hash(r.rewrapped.Load()) != log.Epoch
	waiting := len(log.Members) > 1 && l.unsynced.Load() > 0
	if err != nil {
		busyIf(true, "cannot list its folder: "+err.Error())
	}
	busyIf(s.StaleEnvelopes > 0 || unclaimed, "has yet to rewrap")
	busyIf(s.Incoming > 0, "lacks versions")
	busyIf(s.Absent > s.Unheld, "lacks content that a member has")
	busyIf(waiting, "has saves that are not synced")
	return standing
}

// final reads the device's folder, stops the device, and searches its disk.
func (l *life) final(ctx context.Context) *record.Final {
	final := &record.Final{}
	r := l.current()
	if r == nil {
		final.Err = "it is not running"
		return final
	}
	var err error
	if l.circle.Role(l.slot, l.circle.End) == plan.Member {
		err = l.list(ctx, r, final)
	}
	var loot []record.Hash
	if l.circle.Role(l.slot, l.circle.End) == plan.Thief && r.Log().Live(r.ID()) {
		loot, err = chunkKeysHeld(r)
	}
	l.stop()
	stored, scanErr := l.scan()
	final.Wraps, final.Envelopes = stored.recipients, len(stored.keys)
	if l.circle.Role(l.slot, l.circle.End) == plan.Thief {
		final.Loot = slices.Compact(slices.Sorted(slices.Values(append(loot, stored.keys...))))
	}
	var searchErr error
	final.Plaintext, searchErr = findPlaintext(stage.Home(l.dir), l.circle)
	if err = errors.Join(err, scanErr, searchErr); err != nil {
		final.Err = err.Error()
	}
	return final
}

func (l *life) list(ctx context.Context, r *running, final *record.Final) error {
	final.Files, final.Copies = map[string]record.Hash{}, map[string]string{}
	return r.Files().Walk(ctx, "", true, func(e files.Entry, where files.Presence) error {
		// A file that no member holds is left out, so the judge decides whether it could be lost.
		if e.IsDir() || where.Copies == 0 && !where.Local {
			return nil
		}
		file, data, err := l.client(r).open(ctx, e.Path)
		if err != nil {
			return err
		}
		file.close()
		final.Files[e.Path] = record.Sum(data)
		if e.ConflictOf != "" {
			final.Copies[e.Path] = e.ConflictOf
		}
		return nil
	})
}
