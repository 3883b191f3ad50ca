package drafts

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/content"
)

// A draft is begun again once it has spare more than twice what it needs.
const spare = 16 << 20

// A Span is a range of a file's bytes.
type Span struct{ From, To int64 }

// Changes are ranges that were zeroed or cut off, and ranges that were written.
type Changes struct{ Clears, Written []Span }

// A Draft is one that is being written. It is not safe for concurrent use.
type Draft struct {
	home     disk.FS
	sealer   cipher.AEAD
	name     string
	file     disk.File // kept open from one Append to the next
	size     int64
	records  uint64
	damaged  bool // a write failed part of the way
	synced   bool
	reserved bool // see Reserve
	promised bool // see Promised
	timely   bool // it has a state that is not early
	// rests says that stored takes the place of the base: see Restart. A file of zeros has nothing in the store.
	rests  bool
	stored content.Ref
}

// New returns a draft that has no file yet.
func New(home disk.FS, sealer cipher.AEAD) *Draft { return &Draft{home: home, sealer: sealer} }

// Durable reports whether Write has made any of its states.
func (d *Draft) Durable() bool { return d.name != "" && !strings.HasSuffix(d.name, unsyncedSuffix) }

// Append is Write without the wait for the disk. The state outlasts this process, and is durable
// once the system writes it out.
func (d *Draft) Append(s *State, file io.ReaderAt, fresh Changes) error {
	if d.damaged {
		return errors.New("the draft must be written anew")
	} else if err := d.open(); err != nil {
		return err
	}
	next := *d
	if err := next.appendTo(d.file, s, file, fresh, endUnsynced); err != nil {
		d.damaged = d.file.Truncate(d.size) != nil
		return err
	}
	*d = next
	return nil
}

func (d *Draft) open() error {
	if d.file != nil {
		return nil
	}
	name, open := d.name, d.home.Open
	if name == "" {
		name, open = rand.Text()+unsyncedSuffix, d.create
	}
	file, err := open(path.Join(dirName, name))
	if err == nil {
		d.name, d.file = name, file
	}
	return err
}

// Close leaves the draft in the home. It may still be used.
func (d *Draft) Close() {
	if d.file != nil {
		_ = d.file.Close() // Only a sync promises anything.
		d.file = nil
	}
}

// Recycle is Remove, but may keep the file, emptied, for a new draft that it returns.
// To make and remove a file costs as much as the rest of a small save.
func (d *Draft) Recycle() *Draft {
	if d.synced || d.file == nil || d.file.Truncate(0) != nil {
		d.Remove()
		return nil
	}
	return &Draft{home: d.home, sealer: d.sealer, name: d.name, file: d.file}
}

func (d *Draft) create(name string) (disk.File, error) {
	file, err := d.home.Create(name)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.home.Mkdir(dirName); err == nil {
			return d.home.Create(name)
		}
	}
	return file, err
}

// Reserve has setAside allocate room in the draft's file, after its end. A Write that finds the disk full uses that.
func (d *Draft) Reserve(setAside func(name string, end int64) error) error {
	if err := d.open(); err != nil {
		return err
	}
	d.reserved = true
	return setAside(path.Join(dirName, d.name), d.size)
}

// Damaged reports whether Append fails until a Write has succeeded.
func (d *Draft) Damaged() bool { return d.damaged }

// Promised reports whether Sync has been called.
func (d *Draft) Promised() bool { return d.promised }

// Sync makes durable what has been appended. It needs no more room.
func (d *Draft) Sync() error {
	d.synced, d.promised = true, true
	if err := d.open(); err != nil {
		return err
	}
	return errors.Join(d.home.Sync(d.file), d.home.SyncDir(dirName), d.home.SyncDir("."))
}

// Size is what it takes on the disk.
func (d *Draft) Size() int64 { return d.size }

// Restart frees the draft's room. The file's bytes in a state must be durable in the store, and stay
// there for as long as the draft does. Whether it is Durable does not change.
func (d *Draft) Restart(s *State, stored content.Ref) error { return d.restart(d.name, s, stored) }

// WriteStored is Restart that makes the state durable, as Write does.
func (d *Draft) WriteStored(s *State, stored content.Ref) error {
	return d.restart(d.durableName(), s, stored)
}

func (d *Draft) restart(name string, s *State, stored content.Ref) error {
	d.Close()
	next := Draft{home: d.home, sealer: d.sealer, name: name, synced: true, promised: d.promised, rests: true, stored: stored}
	err := replace(d.home, name, func(temp string) error { return next.append(d.home.Create, temp, s, nil, Changes{}, 0) })
	if err != nil {
		d.damaged = true
		return err
	} else if name != d.name {
		d.Remove()
	}
	*d = next
	return nil
}

func (d *Draft) durableName() string {
	if d.name == "" {
		return rand.Text()
	}
	return strings.TrimSuffix(d.name, unsyncedSuffix)
}

// Stored returns the content in the store that the draft rests on, in place of its base, or zero.
func (d *Draft) Stored() content.Ref { return d.stored }

// Whole reports whether the last Write succeeded.
func (d *Draft) Whole() bool { return d.size > 0 && !d.damaged }

// Write makes a state of the file durable. Of all its changes, fresh are those since the last Write.
func (d *Draft) Write(s *State, file io.ReaderAt, all, fresh Changes) (err error) {
	var needed int64
	for _, w := range all.Written {
		needed += w.To - w.From
	}
	d.Close()
	next := *d
	if d.Whole() && d.Durable() && d.size < 2*needed+spare {
		err = next.append(d.home.Open, path.Join(dirName, d.name), s, file, fresh, 0)
	} else if d.Whole() && d.timely && s.Early { // To begin again would lose the state that takes the name.
		return d.appendSynced(s, file, fresh)
	} else {
		next = Draft{home: d.home, sealer: d.sealer, name: d.durableName(), synced: true}
		var unfilled error
		err = replace(d.home, next.name, func(temp string) error {
			unfilled = next.append(d.home.Create, temp, s, file, all, 0)
			return unfilled
		})
		if unfilled != nil && d.reserved {
			return d.appendSynced(s, file, fresh)
		} else if unfilled != nil { // The draft is as it was.
			return err
		} else if err == nil && !d.Durable() {
			d.Remove()
		}
	}
	if d.damaged = err != nil; err == nil {
		*d = next
	}
	return err
}

func (d *Draft) appendSynced(s *State, file io.ReaderAt, fresh Changes) error {
	if err := d.Append(s, file, fresh); err != nil {
		return err
	}
	return d.Sync()
}

// replace puts the file that fill makes and syncs in the place of a draft.
func replace(home disk.FS, name string, fill func(temp string) error) error {
	final := path.Join(dirName, name)
	temp := final + disk.TempSuffix
	err := home.Mkdir(dirName)
	if err == nil {
		err = fill(temp)
	}
	if err == nil {
		err = home.Rename(temp, final)
	}
	if err != nil {
		_ = home.Remove(temp) // or else the next start does
		return err
	}
	return errors.Join(home.SyncDir(dirName), home.SyncDir("."))
}

func (d *Draft) append(open func(string) (disk.File, error), name string, s *State, from io.ReaderAt, c Changes, flags int64) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return d.appendTo(file, s, from, c, flags)
}

// appendTo writes the clears, and then the bytes that the written ranges have now.
func (d *Draft) appendTo(file disk.File, s *State, from io.ReaderAt, c Changes, flags int64) error {
	out := newAppender(d, file)
	defer out.free()
	d.timely = d.timely || !s.Early
	if d.size == 0 && d.rests {
		if err := out.add(record{Kind: kindStored}, content.AppendRef(nil, d.stored)); err != nil {
			return err
		}
	}
	for _, cleared := range c.Clears {
		if err := out.add(record{kindClear, cleared.From, cleared.To}, nil); err != nil {
			return err
		}
	}
	for _, w := range c.Written {
		if err := out.addWrite(from, Span{w.From, min(w.To, s.Size)}); err != nil {
			return err
		}
	}
	if err := errors.Join(s.records(flags, out.add), out.file.Flush()); err != nil || flags&endUnsynced != 0 {
		return err
	}
	if err := d.home.Sync(file); err != nil {
		return err
	}
	// The state is durable without the trailer, for which a full disk may have no room.
	if _, err := file.WriteAt(appendSealed(nil, d.sealer, nil, d.name, trailerIndex), d.size); err == nil {
		_ = d.home.Sync(file)
	}
	return nil
}

// Remove is for a draft whose changes are in a version on the disk, or whose file is deleted.
func (d *Draft) Remove() {
	if d.Close(); !d.synced {
		if d.name != "" {
			_ = d.home.Remove(path.Join(dirName, d.name)) // as below
		}
		return
	}
	_ = disk.Remove(d.home, path.Join(dirName, d.name)) // A disk that refuses this stops the device anyway.
}
