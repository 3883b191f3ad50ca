package replica

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// reseal wraps the attics for this device alone, since they may have to wait long for it
// to catch up. No later eviction concerns them. It lets go of the lock meanwhile.
func (t *attic) reseal() (again time.Time) {
	r := t.r
	if t.resealed || len(t.dirs) == 0 || r.cfg.Salvage || r.health.usable() != nil {
		return time.Time{}
	} else if r.cfg.Now().Before(t.resealAt) {
		return t.resealAt
	}
	for _, dir := range t.dirs {
		if dir == store.OldIndexDir(r.cfg.Tenure) {
			continue // It is this tenure's own, and is about to be migrated.
		} else if err := unlocked(r, func() error { return resealIndex(r, dir) }); err != nil {
			r.health.diskError(err)
			t.resealAt = r.cfg.Now().Add(retryTime)
			return t.resealAt
		}
	}
	t.resealed = true
	return time.Time{}
}

// resealIndex replaces each segment in one step, so it can be cut short. It needs no lock.
func resealIndex(r *Replica, dir string) error {
	fsys, temp := r.cfg.Disk, store.SuccessorName(dir)
	if err := disk.Remove(fsys, temp); err != nil {
		return err
	}
	return store.EachSegment(fsys, dir, func(name string, data []byte) error {
		resealed, err := resealSegment(r, data, store.IsOldIndex(dir))
		if errors.Is(err, envelope.ErrNotRecipient) {
			return nil // These are not its keys, and the right ones may yet be put back.
		} else if err != nil || bytes.Equal(resealed, data) {
			return err
		}
		r.moved.Add(1)
		return r.store.Reserve.ForEviction(func() error { return disk.WriteFileVia(fsys, temp, name, resealed) })
	})
}

// resealSegment keeps only what could be read. Damaged bytes may hold wraps too.
func resealSegment(r *Replica, data []byte, old bool) (out []byte, err error) {
	table, openers, err := shelf.OpenTable(data, r.cfg.KEM...)
	if err != nil || table != nil && table.Sender == r.self && len(table.Recipients) == 1 && opensWith(data, old, table, r.cfg.KEM[0]) {
		return data, err
	}
	var w *envelope.Wrapper
	if table != nil {
		if w, err = envelope.NewOwnWrapper(table.Circle, r.cfg.Sign, r.cfg.KEM[0].PublicKey()); err != nil {
			return nil, err
		}
		out = shelf.AppendTable(nil, w)
	}
	for record := range store.Records(data) {
		switch {
		case record.Kind == store.KindMark || record.Kind == store.KindFirm:
			out = append(out, data[record.Off:][:record.Len]...)
		case record.Kind == store.KindEnvelope && table != nil:
			flags, e, id, err := splitStored(table.Circle, record.Payload, old)
			if errors.Is(err, envelope.ErrNewerFormat) {
				return nil, err
			} else if err != nil {
				continue
			} else if !e.IsStub() {
				if e.Wraps, err = rewrapFor(r, w, openers, id, e.Wraps); err != nil {
					return nil, err
				}
			}
			out = store.AppendRecord(out, record.Kind, func(b []byte) []byte { return e.Append(append(b, flags...)) })
		}
	}
	return out, nil
}

// opensWith reports whether a segment's wraps, if it has any, are for a key.
func opensWith(data []byte, old bool, table *envelope.Table, kem hpke.PrivateKey) bool {
	for record := range store.Records(data) {
		if record.Kind != store.KindEnvelope {
			continue
		}
		if _, e, id, err := splitStored(table.Circle, record.Payload, old); err == nil && !e.IsStub() {
			opener, err := table.Opener(table.Sender, kem)
			if err == nil {
				_, err = opener.Unwrap(id, e.Wraps)
			}
			return err == nil
		}
	}
	return true
}

// splitStored reads an envelope's record. Only in format 2 does it start with a byte of flags.
func splitStored(in circle.ID, payload []byte, old bool) (flags []byte, e envelope.Envelope, id causal.ID, err error) {
	if !old {
		var it shelf.Item
		n := min(1, len(payload))
		err = it.Read(in, payload[n:])
		return payload[:n], it.Envelope, it.Header.ID, err
	} else if e, err = envelope.Parse(payload); err != nil {
		return nil, e, id, err
	}
	v, err := format1.ReadHeader(in, e)
	if err != nil {
		return nil, e, id, err
	}
	return nil, e, v.ID, nil
}

func rewrapFor(r *Replica, w *envelope.Wrapper, openers []*envelope.Opener, id causal.ID, wraps []byte) ([]byte, error) {
	for _, opener := range openers {
		if key, err := opener.Unwrap(id, wraps); err == nil {
			return w.Wrap(id, key, r.cfg.Rand)
		}
	}
	return nil, envelope.ErrNotRecipient
}
