package reseal

import (
	"crypto/hpke"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// Owns reports whether this device wrote every segment of an index directory, and has the
// keys that open it. Anyone can wrap for those, since the log has their public halves.
func (k Keys) Owns(fsys disk.FS, dir string) (bool, error) {
	owned := true
	err := store.EachSegment(fsys, dir, func(_ string, data []byte) error {
		table, _, err := shelf.OpenTable(data)
		owned = owned && (table == nil || k.wrote(data, store.IsOldIndex(dir), table))
		return err
	})
	return owned, err
}

func (k Keys) wrote(data []byte, old bool, table *envelope.Table) bool {
	kems := k.KEM
	if table.Sender != circle.IDOf(k.Sign) {
		if len(k.Former) > 0 && !slices.Contains(k.Former, table.Sender) {
			return false
		} else if len(k.Former) == 0 {
			kems = kems[1:] // A release that did not note the former ids made these keys.
		}
	}
	return slices.ContainsFunc(kems, func(kem hpke.PrivateKey) bool { return opensWith(data, old, table, kem) })
}
