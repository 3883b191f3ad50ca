package sidecar

import (
	"bytes"
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// syncedName is outside the store, since it is what shows that the store has lost something.
const syncedName = "synced"

// Synced is what a home remembers of a tenure's store.
type Synced struct {
	// Headers has those that the store has shared with another member, and Firm those of them that it
	// knew to be firm.
	Headers, Firm causal.Set
	// Original says that the file is the very one that was written, and Copy that it is not, as
	// in a home that has been put back from a backup. Neither is set if there is no sound file.
	Original, Copy bool
}

// ReadSynced takes a file that is missing, damaged or of another tenure for one that says nothing.
func ReadSynced(home disk.FS, tenure [8]byte) Synced {
	data, born, _ := disk.ReadWithBirth(home, syncedName) // After an error the record fails its check.
	record, _ := store.ParseRecord(data)
	rest, ok := bytes.CutPrefix(record.Payload, tenure[:])
	if !ok {
		return Synced{}
	}
	in := compact.NewReader(rest)
	original := in.Varint() == born
	return Synced{causal.ReadSet(in), causal.ReadSet(in), original, !original}
}

// WriteSynced replaces the file.
func WriteSynced(home disk.FS, tenure [8]byte, headers, firm causal.Set) error {
	return disk.WriteNewborn(home, syncedName, func(born int64) []byte {
		return store.AppendRecord(nil, store.KindMark, func(b []byte) []byte {
			return causal.AppendSet(causal.AppendSet(binary.AppendVarint(append(b, tenure[:]...), born), headers), firm)
		})
	})
}
