package root

import (
	"bytes"
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// outsideName sorts before the store, so a backup that is made in order while the device runs has no
// record of more than its store.
const outsideName = "root-record"

// Origin says whether a home is the one that was written. Neither is set if nothing in it says.
type Origin struct {
	// Original says that it is, and Copy that it has been put back from a backup, or moved.
	Original, Copy bool
}

type outside struct {
	slot
	Origin
}

// OriginOf reads only what is outside the store.
func OriginOf(home disk.FS, tenure [8]byte) Origin { return readOutside(home, tenure).Origin }

func readOutside(home disk.FS, tenure [8]byte) (o outside) {
	old, oldOrigin := readBorn(home, syncedName, tenure)
	payload, origin := readBorn(home, outsideName, tenure)
	s, ok := parseSlot(payload)
	if !ok {
		r := compact.NewReader(old)
		o.Shared, o.Firm, o.Origin = causal.ReadSet(r), causal.ReadSet(r), oldOrigin
		return o
	} else if oldOrigin.Copy { // A backup of format 3 has been copied over the home.
		origin = oldOrigin
	}
	return outside{s, origin}
}

// readBorn reads a file that names its own birth. One that is missing, damaged or of another tenure says nothing.
func readBorn(home disk.FS, name string, tenure [8]byte) ([]byte, Origin) {
	data, born, _ := disk.ReadWithBirth(home, name) // After an error the record fails its check.
	record, _ := store.ParseRecord(data)
	rest, ok := bytes.CutPrefix(record.Payload, tenure[:])
	if !ok {
		return nil, Origin{}
	}
	r := compact.NewReader(rest)
	original := r.Varint() == born
	return r.Rest(), Origin{Original: original, Copy: !original}
}

// WriteOutside copies the last record to the home. A run that is not online leaves a home that is a copy
// as it is, or it would hide the restore from the first run that is.
func (f *File) WriteOutside(online bool) error {
	if f.copied || f.last == nil || !online && !f.original {
		return nil
	}
	// A full disk still takes deletions, and is just when a user may delete the store.
	err := f.reserve.ForReplacement(len(f.last), func() error {
		return disk.WriteNewborn(f.home, outsideName, func(born int64) []byte {
			return store.AppendRecord(nil, store.KindRoot, func(b []byte) []byte {
				return append(binary.AppendVarint(append(b, f.tenure[:]...), born), f.last...)
			})
		})
	})
	if err != nil {
		return err
	}
	f.original, f.copied = true, true
	if _, err := disk.ReadFile(f.home, syncedName); err == nil {
		return disk.Remove(f.home, syncedName)
	}
	return nil
}
