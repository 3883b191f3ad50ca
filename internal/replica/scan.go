package replica

import (
	"errors"

	"lockbox/internal/disk"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/store"
)

// StoredEnvelope is an envelope found on a disk.
type StoredEnvelope struct {
	File     string
	Header   folder.Header
	Envelope envelope.Envelope
	Table    *envelope.Table
}

// Scan reads every envelope with wraps in a home, of any tenure, whether or not
// the device still uses it. It needs no keys and changes nothing. A running
// device may remove a file meanwhile, which is an fs.ErrNotExist.
func Scan(fsys disk.FS, visit func(StoredEnvelope)) error {
	dirs, err := store.IndexDirs(fsys)
	for _, dir := range dirs {
		err = errors.Join(err, scanIndex(fsys, dir, func(s StoredEnvelope) {
			if !s.Envelope.IsStub() {
				visit(s)
			}
		}))
	}
	return err
}

func scanIndex(fsys disk.FS, dir string, visit func(StoredEnvelope)) error {
	return store.EachSegment(fsys, dir, func(name string, data []byte) error {
		table, err := segmentTable(data)
		if table == nil {
			return err
		}
		for record := range store.Records(data) {
			if record.Kind != store.KindEnvelope {
				continue
			}
			s := StoredEnvelope{File: name, Table: table}
			if s.Envelope, err = envelope.Parse(record.Payload); err == nil && s.Envelope.ReadHeader(table.Circle, &s.Header) == nil {
				visit(s)
			}
		}
		return nil
	})
}
