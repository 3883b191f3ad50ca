// Package scan finds the envelopes on a disk, as someone who had stolen it would. Checks use it
// to see whom they are wrapped for.
package scan

import (
	"errors"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// Envelope is an envelope found on a disk.
type Envelope struct {
	File     string
	ID       causal.ID
	Envelope envelope.Envelope
	Table    *envelope.Table
}

// Home reads every envelope with wraps in a home, of any tenure, whether or not
// the device still uses it. It needs no keys and changes nothing. A running
// device may remove a file meanwhile, which is an fs.ErrNotExist.
func Home(fsys disk.FS, visit func(Envelope)) error {
	dirs, err := store.IndexDirs(fsys)
	for _, dir := range dirs {
		err = errors.Join(err, store.EachSegment(fsys, dir, func(name string, data []byte) error {
			return segment(name, data, store.IsOldIndex(dir), visit)
		}))
	}
	return err
}

func segment(name string, data []byte, old bool, visit func(Envelope)) error {
	if !old {
		c, err := shelf.Parse(0, data)
		for i := 0; err == nil && i < len(c.Items); i++ {
			if it := &c.Items[i]; !it.Envelope.IsStub() {
				visit(Envelope{name, it.Header.ID, it.Envelope, c.Table})
			}
		}
		return err
	}
	table, _, err := shelf.OpenTable(data)
	for record := range store.Records(data) {
		if e, err := envelope.Parse(record.Payload); err == nil && table != nil && record.Kind == store.KindEnvelope && !e.IsStub() {
			if v, err := format1.ReadHeader(table.Circle, e); err == nil {
				visit(Envelope{name, v.ID, e, table})
			}
		}
	}
	return err
}
