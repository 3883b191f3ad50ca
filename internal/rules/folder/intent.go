package folder

import (
	"cmp"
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
	at     int64
	record causal.Dot
}

func readPastUndo(k string, b []byte) pastUndo {
	r := compact.NewReader(b)
	return pastUndo{circle.DeviceID([]byte(k[1+len(circle.DeviceID{}):])), causal.ReadUndoing(r), r.Varint(), causal.ReadDot(r)}
}

// noteUndo is called with each strike. There is one row for each pair of devices: a thief can add any number
// of undos, but no more that matter. Devices keep the same one, in whatever order they have heard of them.
func (t *records) noteUndo(v *Version) {
	span := v.Undoes
	if span == nil {
		return
	}
	k := key(undoRows, span.Device[:], string(v.Author[:]))
	if b := t.rows.Get(k); b != nil {
		old := readPastUndo(k, b)
		wider := cmp.Or(cmp.Compare(span.Until, old.Until), cmp.Compare(old.Since, span.Since))
		if cmp.Or(wider, cmp.Compare(v.Time, old.at), v.Compare(old.record)) < 0 {
			return
		}
	}
	t.rows.Put(k, causal.AppendDot(binary.AppendVarint(causal.AppendUndoing(nil, span), v.Time), v.Dot))
}

// undosOf returns the last undo of a device's changes that each device has made.
func (t *records) undosOf(device circle.DeviceID) (undos []pastUndo) {
	for k, b := range t.rows.Scan(key(undoRows, device[:]), "") {
		undos = append(undos, readPastUndo(k, b))
	}
	return undos
}

// ForgottenUndo returns from what time this device has undone another's changes, and when, if it knows that only from a peer.
func (t *records) ForgottenUndo(device circle.DeviceID) (since, at int64, found bool) {
	for _, u := range t.undosOf(device) {
		if u.by == t.hooks.Self && t.hooks.Returned != nil && t.hooks.Returned(u.record) {
			return u.Since, u.at, true
		}
	}
	return 0, 0, false
}

// UndoRecords returns the strikes that tell of those, for some devices. Checkpoints must keep them.
func (t *records) UndoRecords(devices []circle.Device) (dots causal.Set) {
	for i := range devices {
		for _, undo := range t.undosOf(devices[i].ID) {
			dots.Add(undo.record)
		}
	}
	return dots
}

// Undid reports whether another device, which is not evicted, has undone what a device did between two times.
func (t *records) Undid(device circle.DeviceID, from, to int64, evicted func(circle.DeviceID) bool) bool {
	return slices.ContainsFunc(t.undosOf(device), func(u pastUndo) bool {
		return u.by != device && !evicted(u.by) && u.Since <= from && to <= u.Until && !t.takenBack(u)
	})
}

// HasTakenBack reports whether a member has undone one device's undo of another.
func (t *records) HasTakenBack(by, of circle.DeviceID, isMember func(circle.DeviceID) bool) bool {
	return slices.ContainsFunc(t.undosOf(of), func(u pastUndo) bool {
		return u.by == by && slices.ContainsFunc(t.undosOf(by), func(later pastUndo) bool { return later.takesBack(u) && isMember(later.by) })
	})
}

// takenBack reports whether an undo has been undone itself.
func (t *records) takenBack(u pastUndo) bool {
	return slices.ContainsFunc(t.undosOf(u.by), func(later pastUndo) bool { return later.takesBack(u) })
}

func (u pastUndo) takesBack(earlier pastUndo) bool { return u.Since <= earlier.at && earlier.at < u.at }
