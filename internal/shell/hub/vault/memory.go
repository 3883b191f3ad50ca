package vault

import (
	"errors"
	"io/fs"
	"time"

	"lockbox/internal/base/disk"
)

const memoryFile = "memory"

// A Memory says how far back a hub's disk is known to have lost nothing. Of earlier
// times, the hub's not having something does not show that it never was.
type Memory struct {
	era     func() int64
	opened  int64 // Unix seconds
	openEra int64
	since   int64
}

// storedMemory is what the file holds.
type storedMemory struct {
	_     struct{} `cbor:",toarray"`
	Born  int64    // as in an Entry
	Since int64
}

// OpenMemory reads that of a hub's home. It begins again if the home is a copy, or its
// logs are not intact. A home of 0.2.0 has no such file, and is taken to have lost nothing.
func OpenMemory(fsys disk.FS, era func() int64, intact bool) (*Memory, error) {
	m := &Memory{era: era, opened: time.Now().Unix(), openEra: era()}
	data, born, err := disk.ReadWithBirth(fsys, memoryFile)
	absent := errors.Is(err, fs.ErrNotExist)
	if err != nil && !absent {
		return nil, err
	}
	var stored storedMemory
	switch ok, err := unseal(data, &stored); {
	case err != nil:
		return nil, err
	case intact && ok && stored.Born == born^m.openEra:
		m.since = stored.Since
		return m, nil
	case !intact || !absent:
		m.since = m.opened
	}
	return m, disk.WriteNewborn(fsys, memoryFile, func(born int64) []byte { return seal(storedMemory{Born: born ^ m.openEra, Since: m.since}) })
}

// Since returns that time, in Unix seconds.
func (m *Memory) Since() int64 {
	if m.era() != m.openEra { // The disk turns out to have been rolled back.
		return m.opened
	}
	return m.since
}
