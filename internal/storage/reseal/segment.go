package reseal

import (
	"crypto/hpke"
	"errors"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// segment keeps only what could be read. Damaged bytes may hold wraps too.
func (k Keys) segment(data []byte, old bool) (out []byte, err error) {
	table, openers, err := shelf.OpenTable(data, k.KEM...)
	if err != nil || table != nil && table.Sender == circle.IDOf(k.Sign) && len(table.Recipients) == 1 && opensWith(data, old, table, k.KEM[0]) {
		return data, err
	} else if table != nil && !k.wrote(data, old, table) {
		return nil, envelope.ErrNotRecipient
	}
	var w *envelope.Wrapper
	if table != nil {
		if w, err = envelope.NewOwnWrapper(table.Circle, k.Sign, k.KEM[0].PublicKey()); err != nil {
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
				if e.Wraps, err = k.rewrap(w, openers, id, e.Wraps); err != nil {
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

func (k Keys) rewrap(w *envelope.Wrapper, openers []*envelope.Opener, id causal.ID, wraps []byte) ([]byte, error) {
	for _, opener := range openers {
		if key, err := opener.Unwrap(id, wraps); err == nil {
			return w.Wrap(id, key, k.Rand)
		}
	}
	return nil, envelope.ErrNotRecipient
}
