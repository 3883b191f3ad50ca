package folder

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// begin makes the drafts that follow one operation, unless they are part of one already.
func (p *Plan) begin(cause causal.Cause) {
	if p.intent.Op == 0 {
		p.intent = causal.Intent{Op: causal.NewOp(p.now, p.t.order), Cause: cause}
	}
}

// A pastUndo is an undo that some device has made.
type pastUndo struct {
	by circle.DeviceID
	*causal.Undoing
	at int64
}

// noteUndo is called with each strike. Its row outlasts the header, and there is one for each
// pair of devices: a thief can add any number of undos, but no more that matter.
func (t *records) noteUndo(v *Version) {
	if v.Undoes == nil {
		return
	}
	k, span := key(undoRows, v.Undoes.Device[:], string(v.Author[:])), *v.Undoes
	if b := t.rows.Get(k); b != nil {
		switch old := causal.ReadUndoing(compact.NewReader(b)); {
		case span.Until < old.Since:
			return
		case span.Since <= old.Until:
			span.Since, span.Until = min(span.Since, old.Since), max(span.Until, old.Until)
		}
	}
	t.rows.Put(k, binary.AppendVarint(causal.AppendUndoing(nil, &span), v.Time))
}

// undosOf returns the last undo of a device's changes that each device has made.
func (t *records) undosOf(device circle.DeviceID) (undos []pastUndo) {
	prefix := key(undoRows, device[:])
	for k, b := range t.rows.Scan(prefix, "") {
		r := compact.NewReader(b)
		undos = append(undos, pastUndo{circle.DeviceID([]byte(k[len(prefix):])), causal.ReadUndoing(r), r.Varint()})
	}
	return undos
}

// takenBack reports whether an undo has been undone itself.
func (t *records) takenBack(u pastUndo) bool {
	return slices.ContainsFunc(t.undosOf(u.by), func(later pastUndo) bool {
		return later.Since <= u.at && u.at < later.at
	})
}
