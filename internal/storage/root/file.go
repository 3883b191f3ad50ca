package root

import (
	"bytes"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// The file's first page has the tail. The two slots take the other pages by turns, so either can grow.
const (
	fileName = "root"
	page     = 4096
)

// File is a tenure's root record. Note may be called at any time, and the other methods one at a time.
type File struct {
	home    disk.FS
	tenure  [8]byte
	reserve *store.Reserve

	serial, run uint64
	// next is the slot that does not have the newest record, and last that record if this run has written it.
	next int
	last []byte
	// original says that the home's copy is the very file that was written, and copied that it has the last record.
	original, copied bool
	// unnamed is set while the file's name may not be durable. The store has seen to one that an earlier run made.
	unnamed bool
	// alarms names those that the disk may have.
	alarms []string

	noting sync.Mutex
	tail   tail
}

// Found is what a start finds.
type Found struct {
	Record
	Origin
	// LostEnd, unless zero, is the newest segment of a store of format 3, which is gone. Missed says that
	// an earlier start has found that the index lacks some of it.
	LostEnd uint32
	Missed  bool
}

// Open reads a tenure's record, and writes nothing. A store that has none yields what the files of an
// earlier format say, or else the zero Record. With unclean, the last run may have left a write in the cache.
func Open(home disk.FS, tenure [8]byte, reserve *store.Reserve, unclean bool) (*File, Found, error) {
	f := &File{home: home, tenure: tenure, reserve: reserve}
	if unclean {
		if err := f.flush(); err != nil {
			return nil, Found{}, err
		}
	}
	var found Found
	s, at, err := read(home, store.IndexDir(tenure), &found)
	if err == nil {
		err = f.readAlarms(&s.Record)
	}
	if err != nil {
		return nil, Found{}, err
	}
	outside := readOutside(home, tenure)
	switch {
	case outside.serial > s.serial:
		s.Overtaken(outside.Memory)
		s.serial, s.run, s.Newest = outside.serial, max(s.run, outside.run), max(s.Newest, outside.Newest)
	case s.serial == 0:
		s.Shared, s.Firm = outside.Shared, outside.Firm
	}
	found.Record, found.Origin = s.Record, outside.Origin
	f.serial, f.run, f.next, f.original = s.serial, s.run+1, 1-at, outside.Original
	f.tail.run = f.run
	return f, found, nil
}

// Create starts the record of a new tenure. A founder's store is filled though it is empty, and any other is joined.
func Create(home disk.FS, tenure [8]byte, founder bool) error {
	reserve, err := store.OpenReserve(home)
	if err != nil {
		return err
	}
	f, found, err := Open(home, tenure, reserve, false)
	if err != nil {
		return err
	}
	found.Complete, found.Filled, found.Joined = true, founder, !founder
	return f.Write(f.Encode(found.Record))
}

// Read returns the record in an index directory, which may be an earlier tenure's.
func Read(home disk.FS, dir string) (Record, error) {
	s, _, err := read(home, dir, new(Found))
	return s.Record, err
}

// read returns the newest sound slot with the tail added, and its number.
func read(home disk.FS, dir string, found *Found) (newest slot, at int, err error) {
	data, err := disk.Salvage(home, path.Join(dir, fileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return slot{}, 0, err
	}
	if newest, at = parse(data); newest.serial == 0 {
		newest.Record, err = readSideFiles(home, dir, found)
		return newest, at, err
	}
	return newest, at, nil
}

func parse(data []byte) (newest slot, at int) {
	var slots [2][]byte
	for i := 1; i*page < len(data); i++ {
		slots[(i-1)%2] = append(slots[(i-1)%2], data[i*page:min(len(data), (i+1)*page)]...)
	}
	for i, pages := range slots {
		record, _ := store.ParseRecord(pages) // A damaged one has no payload.
		if s, ok := parseSlot(record.Payload); ok && s.serial > newest.serial {
			newest, at = s, i
		}
	}
	record, _ := store.ParseRecord(data)
	if t, ok := parseTail(record.Payload); ok {
		newest.add(t)
	}
	return newest, at
}

func (f *File) name() string { return path.Join(store.IndexDir(f.tenure), fileName) }

// flush makes durable what the file shows, and has it show only that.
func (f *File) flush() error {
	file, err := f.home.Open(f.name())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = f.home.Sync(file)
	file.DropCache()
	return errors.Join(err, file.Close())
}

// Encode returns a record as Write takes it, or nil if it is the last one written.
func (f *File) Encode(r Record) []byte {
	s := slot{f.serial, f.run, r}
	if bytes.Equal(s.append(nil), f.last) {
		return nil
	}
	s.serial++
	return s.append(nil)
}

// Write makes an encoded record durable. The first of a run removes the files that it replaces.
func (f *File) Write(encoded []byte) error {
	if encoded == nil {
		return nil
	}
	data := store.AppendRecord(nil, store.KindRoot, func(b []byte) []byte { return append(b, encoded...) })
	err := f.reserve.ForDeletion(int(sizeFor(len(data)+page)), func() error { return f.writeSlot(data) })
	if store.IsFull(err) {
		s, _ := parseSlot(encoded)
		f.raiseAlarms(&s.Record)
	}
	if err != nil {
		return err
	} else if f.unnamed {
		err = f.home.SyncDir(store.IndexDir(f.tenure))
		f.unnamed = err != nil
	}
	if err == nil && f.last == nil {
		err = removeSideFiles(f.home, store.IndexDir(f.tenure))
	}
	f.serial, f.next, f.last, f.copied = f.serial+1, 1-f.next, encoded, false
	return errors.Join(err, f.clearAlarms())
}

// sizeFor returns the size of a file whose slots each take so many bytes.
func sizeFor(n int) int64 { return int64(1+2*((n+page-1)/page)) * page }

func (f *File) writeSlot(data []byte) (err error) {
	file, err := f.home.Open(f.name())
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = f.home.Create(f.name()); err == nil {
			file.KeepInPlace()
			f.unnamed = true
		}
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return err
	}
	if ample := sizeFor(len(data) + page/4); size < ample { // It grows ahead of need, while there is room.
		if err := file.Allocate(ample); err != nil && (size < sizeFor(len(data)) || !store.IsFull(err)) {
			return err
		}
	}
	at := int64(1+f.next) * page
	for part := range slices.Chunk(data, page) {
		if _, err := file.WriteAt(part, at); err != nil {
			return err
		}
		at += 2 * page
	}
	return f.home.Sync(file)
}

// Note adds headers that a commit has made durable: the device's own, and others. It is only evidence, so
// nothing waits for the disk, or fails without it.
func (f *File) Note(saved, received causal.Set, newest uint32) {
	const fewSpans = 64 // Twice as many fit a page.
	f.noting.Lock()
	defer f.noting.Unlock()
	t := &f.tail
	t.saved, t.received, t.newest = t.saved.Union(saved), t.received.Union(received), max(t.newest, newest)
	data := store.AppendRecord(nil, store.KindRoot, t.append)
	if len(data) > page { // The slots have the earlier ones, or soon will.
		t.saved, t.received = saved.Head(fewSpans), received.Head(fewSpans)
		data = store.AppendRecord(nil, store.KindRoot, t.append)
	}
	if file, err := f.home.Open(f.name()); err == nil {
		_, _ = file.WriteAt(data[:min(len(data), page)], 0)
		_ = file.Close()
	}
}
