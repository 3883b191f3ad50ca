package vault

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

const memoryFile = "memory"

// ErrReplaced means that the home is no longer the one that the hub opened.
var ErrReplaced = errors.New("the hub's home has been deleted or replaced while it ran: start it again")

// A Memory says how far back a hub's disk is known to have lost nothing. Of earlier
// times, the hub's not having something does not show that it never was.
type Memory struct {
	Copied bool // the home was found to be a copy, or a restored backup

	era     func() int64
	opened  int64 // Unix seconds
	openEra int64
	fsys    disk.FS
	saving  sync.Mutex // so that a disk which hangs holds up no reader
	written []byte     // by the last Save, unless that failed

	mu     sync.Mutex
	stored storedMemory
}

// storedMemory is what the file holds.
type storedMemory struct {
	Born  int64 // as in an Entry
	Since int64
	Logs  int64
	// Uninformed says that nobody who knows of revoked admins has called since the loss.
	Uninformed bool
	// Met has the time of the first mark that each hub has ever shown, if that was since the loss.
	Met map[org.Key]share.Time
	// Unfilled says that the hub has not had its share of the logs from the other hubs since the loss.
	Unfilled bool
}

// MarshalCBOR leaves out the last fields if they are empty.
func (s storedMemory) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&s, 4) }

// UnmarshalCBOR reverses MarshalCBOR.
func (s *storedMemory) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, s, 4) }

// OpenMemory reads that of a hub's home. It begins again if the home is a copy, or its
// logs are not intact. A home of 0.2.0 has no such file, and is taken to have lost nothing.
func OpenMemory(fsys disk.FS, era func() int64, intact bool) (*Memory, error) {
	m := &Memory{era: era, opened: time.Now().Unix(), openEra: era(), fsys: fsys}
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
		m.stored = stored
		return m, nil
	case !intact || !absent:
		m.Copied = ok && stored.Born != born^m.openEra
		m.stored = storedMemory{Since: m.opened, Logs: m.opened, Uninformed: true, Unfilled: true}
	}
	return m, m.Save()
}

// Save writes a new file. Call it often: a restore that copies only the files
// which have changed would otherwise leave this one, and go unnoticed.
// It refuses with ErrReplaced to vouch for a home that was put in this one's place.
func (m *Memory) Save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	if m.replaced() {
		return ErrReplaced
	}
	m.mu.Lock()
	stored := m.stored
	m.mu.Unlock()
	var data []byte
	err := disk.WriteNewborn(m.fsys, memoryFile, func(born int64) []byte {
		stored.Born = born ^ m.openEra
		data = seal(stored)
		return data
	})
	if m.written = nil; err == nil {
		m.written = data
	}
	return err
}

// replaced reports whether the file is gone, or is whole and not the last that was written.
func (m *Memory) replaced() bool {
	if m.written == nil {
		return false
	}
	data, err := disk.ReadFile(m.fsys, memoryFile)
	whole, _ := unseal(data, new(storedMemory))
	return errors.Is(err, fs.ErrNotExist) || whole && !bytes.Equal(data, m.written)
}

// Since returns that time, in Unix seconds, and the same for the logs alone.
func (m *Memory) Since() (all, logs int64) {
	if m.era() != m.openEra { // The disk turns out to have been rolled back.
		return m.opened, m.opened
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored.Since, m.stored.Logs
}

// ExtendLogs notes that the hub has been given logs which are whole from an earlier time.
func (m *Memory) ExtendLogs(since int64) error {
	m.mu.Lock()
	m.stored.Logs = min(m.stored.Logs, since)
	m.mu.Unlock()
	return m.Save()
}

// Meet notes another hub's first mark. The next Save makes it last.
func (m *Memory) Meet(hub org.Key, mark share.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	met := map[org.Key]share.Time{hub: mark}
	maps.Copy(met, m.stored.Met) // A map that has been handed out is never changed.
	m.stored.Met = met
}

// Met returns what Meet has noted. The caller must not change it.
func (m *Memory) Met() map[org.Key]share.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored.Met
}

// Informed reports whether Inform has been called since the disk last lost anything.
func (m *Memory) Informed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.stored.Uninformed
}

// Inform notes that the hub has heard which admins are revoked. The next Save makes it last.
func (m *Memory) Inform() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stored.Uninformed = false
}

// Filled reports whether Fill has been called since the disk last lost anything.
func (m *Memory) Filled() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.stored.Unfilled
}

// Fill notes that the hub's share of the logs is on its disk again. The next Save makes it last.
func (m *Memory) Fill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stored.Unfilled = false
}
