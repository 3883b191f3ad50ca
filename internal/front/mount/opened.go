package mount

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

const (
	// openedName carries the format's version, so a newer one is never touched.
	openedName = "opened-2"
	// A restart forgets what a program that has exited opened more than openedDays ago.
	openedDays = 30
	// A record whose day is lasting stays for as long as its version is in the folder or its history.
	lasting = 1 << 31

	sightingSize = 88
	recordSize   = sealing + sightingSize
	sealing      = 12 + 16
	// The file is rewritten once it has spareRecords more than twice what it needs.
	spareRecords = 4096
	// maxOrphans bounds the sightings of a name that no running process has.
	maxOrphans = 3
)

// opened remembers the version that each program last saw under each name, in
// a file of sealed records that docs/formats/identity.md describes.
//
// An editor can outlive the daemon, but not the kernel. So a record is written
// before the program gets its answer, and is never synced. A failed write fails
// no request, since files must be readable on a full disk.
type opened struct {
	last  map[nameHash][]sighting // oldest first
	count int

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
	by      life   // zero if the process is not known, or has gone on to another version
	// left says that a program here has since taken that version from the name.
	left bool
	// behind says that another device has since changed the file.
	behind bool
	// again says that its process had read an earlier version too, and has not saved since.
	again bool
	// at orders it among the ids of nodes. Only memory has it.
	at uint64
}

func (s sighting) isBy(process life) bool { return process != 0 && s.by.is(process) }

// isDebt reports whether s has the marks of one, which no reading has together: see addDebt.
func (s sighting) isDebt() bool { return s.day == lasting && s.again }

func (at slot) hash() nameHash {
	sum := sha256.Sum256(append(append(make([]byte, 0, len(at.dir)+folder.MaxName), at.dir[:]...), at.name...))
	return nameHash(sum[:16])
}

func dayOf(now int64) uint32 { return uint32(now / int64(24*time.Hour)) }

// load takes up what earlier runs recorded in home. It skips records that do not open.
func (o *opened) load(home string, aead cipher.AEAD, now int64) (err error) {
	o.aead, o.path = aead, filepath.Join(home, openedName)
	first := filepath.Join(home, "opened-1") // whose records name no program
	firstSize, err := o.read(first, sealing+64, now)
	if err == nil {
		o.size, err = o.read(o.path, recordSize, now)
	}
	if err == nil {
		o.file, err = os.OpenFile(o.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil && firstSize > 0 {
		if err = o.rewrite(); err == nil {
			err = os.Remove(first)
		}
	}
	return err
}

// read returns the size of a file's whole records.
func (o *opened) read(path string, each int, now int64) (int64, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	data = data[:len(data)-len(data)%each]
	for record := range slices.Chunk(data, each) {
		var plain [sightingSize]byte
		if _, err := o.aead.Open(plain[:0], nil, record, nil); err != nil {
			continue
		}
		if name, s := parseSighting(plain[:]); !s.exists() {
			o.put(name, nil)
		} else if s.day+openedDays >= dayOf(now) || !s.by.exited() {
			o.add(name, s)
		}
	}
	return int64(len(data)), nil
}

// prune forgets the lasting records whose versions have gone.
func (o *opened) prune(t *folder.Tree) {
	for name, known := range o.last {
		gone := func(k sighting) bool {
			return k.day == lasting && !t.Shown.Has(k.place) && !t.Past.Has(k.place) && k.by.exited()
		}
		if slices.ContainsFunc(known, gone) {
			o.put(name, slices.DeleteFunc(known, gone))
		}
	}
}

func (o *opened) all(at slot) []sighting { return o.last[at.hash()] }

func (o *opened) put(name nameHash, sightings []sighting) {
	o.count += len(sightings) - len(o.last[name])
	if o.last[name] = sightings; len(sightings) == 0 {
		delete(o.last, name)
	}
}

// add makes s the latest. What a process knew before, or knew when it exited, may live on in a
// copy. So each of the last few versions keeps one such sighting.
func (o *opened) add(name nameHash, s sighting) {
	kept, orphans := []sighting{s}, 0
	for _, old := range slices.Backward(o.last[name]) {
		if old.day == lasting && old.same(s.version) {
			kept[0].day = lasting
		}
		if old.isBy(s.by) || old.by.exited() {
			if orphans >= maxOrphans && !old.isDebt() || slices.ContainsFunc(kept, func(k sighting) bool { return k.same(old.version) }) {
				continue
			}
			old.by = 0
			orphans++
		}
		kept = append(kept, old)
	}
	slices.Reverse(kept)
	o.put(name, kept)
}

func (o *opened) set(s sighting, keys ...slot) {
	before := len(o.pending)
	for _, at := range keys {
		name, next := at.hash(), s
		known := o.last[name]
		if i := slices.IndexFunc(known, func(k sighting) bool { return k.by == s.by && k.same(s.version) }); i >= 0 {
			if next.at, next.day = known[i].at, max(next.day, known[i].day); next == known[i] {
				continue
			}
		}
		o.add(name, next)
		o.record(name, next)
	}
	if len(o.pending) > before {
		o.flush()
	}
}

// replace sets all of a name's sightings. Forgetting them need not reach the
// file at once: losing that risks only a conflict copy.
func (o *opened) replace(at slot, sightings []sighting) {
	name := at.hash()
	if slices.Equal(o.last[name], sightings) {
		return
	}
	o.put(name, sightings)
	o.record(name, sighting{})
	for _, s := range sightings {
		o.record(name, s)
	}
	if len(sightings) > 0 || len(o.pending) >= 64*recordSize {
		o.flush()
	}
}

func (o *opened) record(name nameHash, s sighting) {
	if o.file == nil {
		return
	}
	b := append(append(make([]byte, 0, sightingSize), name[:]...), s.place.Chain[:]...)
	b = append(b, 0, 0, 0, 0) // as long as a line of format 1, whose records still give their sums
	if s.behind {
		b[len(b)-1] = 1
	}
	if s.again {
		b[len(b)-2] = 1
	}
	b = append(binary.BigEndian.AppendUint32(b, s.place.Seq), s.sum[:]...)
	if s.left {
		s.size = ^s.size
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(s.size)), s.day)
	b = binary.BigEndian.AppendUint32(b, uint32(s.by))[:sightingSize]
	o.pending = o.aead.Seal(slices.Grow(o.pending, recordSize), nil, b, nil) // Seal alone would copy them all
}

func parseSighting(b []byte) (nameHash, sighting) {
	place := causal.Dot{Chain: causal.ChainID(b[16:]), Seq: binary.BigEndian.Uint32(b[32:])}
	v := version{place, [16]byte(b[36:]), int64(binary.BigEndian.Uint64(b[52:]))}
	s := sighting{version: v, day: binary.BigEndian.Uint32(b[60:])}
	if s.left = s.size < 0; s.left {
		s.size = ^s.size
	}
	s.by, s.again, s.behind = life(binary.BigEndian.Uint32(b[64:])), b[30] == 1, b[31] == 1
	return nameHash(b), s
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
	if err == nil && !o.failed && o.size > int64((2*o.count+spareRecords)*recordSize) {
		err = o.rewrite()
	}
	o.report(err)
}

// rewrite leaves one record for each sighting.
func (o *opened) rewrite() error {
	for name, sightings := range o.last {
		for _, s := range sightings {
			o.record(name, s)
		}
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
