//go:build linux || darwin

package mount

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/disk"
	"lockbox/internal/folder"
	"lockbox/internal/must"
)

const (
	// openedName carries the format's version, so a newer one is never touched.
	openedName = "opened-1"
	// A restart forgets the names that nothing has opened for openedDays.
	openedDays = 30

	sightingSize = 64
	recordSize   = 12 + sightingSize + 16
	// The file is rewritten once it has spareRecords more than twice what it needs.
	spareRecords = 4096
)

// opened remembers the version that programs here last saw under each name, in
// a file of sealed records that docs/formats/identity.md describes.
//
// An editor can outlive the daemon, but not the kernel. So a record is written
// before the program gets its answer, and is never synced. A failed write fails
// no request, since files must be readable on a full disk.
type opened struct {
	last map[nameHash]sighting

	log     *slog.Logger
	aead    cipher.AEAD
	path    string
	file    *os.File // nil if nothing outlasts the mount
	size    int64
	pending []byte // records that are not in the file yet
	failed  bool   // the file may lack something, until close rewrites it
}

type nameHash [16]byte

type sighting struct {
	version        // zero once the name is forgotten
	day     uint32 // since 1970
}

func (at slot) hash() nameHash {
	sum := sha256.Sum256(append(append(make([]byte, 0, len(at.dir)+folder.MaxName), at.dir[:]...), at.name...))
	return nameHash(sum[:16])
}

func dayOf(now int64) uint32 { return uint32(now / int64(24*time.Hour)) }

// load takes up what earlier runs recorded in home. It skips records that are
// damaged, or were sealed before the device rejoined with new keys.
func (o *opened) load(home string, key []byte, now int64) (err error) {
	o.aead = must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key))))
	o.path = filepath.Join(home, openedName)
	data, err := os.ReadFile(o.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	o.size = int64(len(data) - len(data)%recordSize)
	var buf [sightingSize]byte
	for record := range slices.Chunk(data[:o.size], recordSize) {
		plain, err := o.aead.Open(buf[:0], nil, record, nil)
		if err != nil {
			continue
		}
		if name, s := parseSighting(plain); s.exists() && s.day+openedDays >= dayOf(now) {
			o.last[name] = s
		} else {
			delete(o.last, name)
		}
	}
	o.file, err = os.OpenFile(o.path, os.O_WRONLY|os.O_CREATE, 0o600)
	return err
}

func (o *opened) get(at slot) (version, bool) {
	s, ok := o.last[at.hash()]
	return s.version, ok
}

func (o *opened) set(at slot, v version, now int64) {
	name, s := at.hash(), sighting{v, dayOf(now)}
	if o.last[name] != s {
		o.last[name] = s
		o.record(name, s)
		o.flush()
	}
}

// forget need not reach the file at once: losing it risks only a conflict copy.
func (o *opened) forget(at slot) {
	if name := at.hash(); o.last[name].exists() {
		delete(o.last, name)
		if o.record(name, sighting{}); len(o.pending) >= 64*recordSize {
			o.flush()
		}
	}
}

func (o *opened) record(name nameHash, s sighting) {
	if o.file == nil {
		return
	}
	b := append(append(make([]byte, 0, sightingSize), name[:]...), s.place.Line[:]...)
	b = append(binary.BigEndian.AppendUint32(b, s.place.N), s.sum[:]...)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(s.size)), s.day)
	o.pending = o.aead.Seal(slices.Grow(o.pending, recordSize), nil, b, nil) // Seal alone would copy them all
}

func parseSighting(b []byte) (nameHash, sighting) {
	place := folder.Place{Line: folder.LineID(b[16:]), N: binary.BigEndian.Uint32(b[32:])}
	v := version{place, [16]byte(b[36:]), int64(binary.BigEndian.Uint64(b[52:]))}
	return nameHash(b), sighting{v, binary.BigEndian.Uint32(b[60:])}
}

func (o *opened) flush() {
	if o.file == nil {
		return
	}
	_, err := o.file.WriteAt(o.pending, o.size)
	if err == nil {
		o.size += int64(len(o.pending))
	}
	o.pending = o.pending[:0]
	if err == nil && !o.failed && o.size > int64(2*len(o.last)+spareRecords)*recordSize {
		err = o.rewrite()
	}
	o.report(err)
}

// rewrite leaves one record for each name.
func (o *opened) rewrite() error {
	for name, s := range o.last {
		o.record(name, s)
	}
	records := o.pending
	o.pending = nil
	temp := o.path + disk.TempSuffix
	f, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(records); err == nil {
		err = os.Rename(temp, o.path)
	}
	if err != nil {
		return errors.Join(err, f.Close(), os.Remove(temp))
	}
	old := o.file
	o.file, o.size = f, int64(len(records))
	return old.Close()
}

func (o *opened) report(err error) {
	if err != nil && !o.failed {
		o.failed = true
		o.log.Warn("cannot record which files were opened; after a restart, reload any that are still in an editor", "error", err)
	}
}

func (o *opened) close() {
	if o.file == nil {
		return
	}
	if o.flush(); o.failed {
		_ = o.rewrite() // the warning stands
	}
	o.report(o.file.Close())
	o.file = nil
}
