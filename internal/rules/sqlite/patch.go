package sqlite

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"maps"
	"slices"
)

// A Patch is what a log does to its database: some pages, and a size. It reads the pages
// from the log, which must not change meanwhile.
type Patch struct {
	log        File
	page, size int64
	pages      map[uint32]int64 // where the log has each. They count from 1.
	rollsBack  bool
}

// Read returns the patch of a whole log, whose name ends in a suffix. Only a failure to read is an
// error: SQLite passes over whatever is wrong in a log, and so does this.
func Read(suffix string, log File) (Patch, error) { return ReadLive(suffix, log, 0) }

// ReadLive is Read for a log of which some is known to be committed: see Watch.
func ReadLive(suffix string, log File, committed int64) (Patch, error) {
	switch suffix {
	case WAL:
		patch, _, err := Tail{}.Next(log, committed)
		return patch, err
	case Journal:
		return readJournal(log)
	}
	return Patch{}, nil
}

// Empty reports whether the log has no commit, or nothing to roll back.
func (p Patch) Empty() bool { return p.page == 0 }

// Pages gives the start and the end, in the database, of each page that the patch has.
func (p Patch) Pages() iter.Seq2[int64, int64] {
	return func(yield func(from, to int64) bool) {
		for _, number := range slices.Sorted(maps.Keys(p.pages)) {
			if !yield(int64(number-1)*p.page, int64(number)*p.page) {
				return
			}
		}
	}
}

// An Editor is a database that can be changed.
type Editor interface {
	File
	io.WriterAt
	Truncate(size int64) error
}

// Apply folds the patch into a database. It writes only the pages that differ.
func (p Patch) Apply(db Editor) error {
	if p.Empty() {
		return nil
	}
	if db.Size() != p.size {
		if err := db.Truncate(p.size); err != nil {
			return err
		}
	}
	want, has := make([]byte, p.page), make([]byte, p.page)
	for _, number := range slices.Sorted(maps.Keys(p.pages)) {
		at := int64(number-1) * p.page
		if at >= p.size {
			break
		}
		if whole, err := readFull(p.log, want, p.pages[number]); !whole {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if _, err := readFull(db, has, at); err != nil {
			return err
		} else if bytes.Equal(want, has) {
			continue
		}
		if _, err := db.WriteAt(want, at); err != nil {
			return err
		}
	}
	return nil
}

// Over returns what Apply would make of a database, and leaves that as it is.
func (p Patch) Over(db File) File {
	if p.Empty() {
		return db
	}
	return folded{p, db}
}

type folded struct {
	Patch
	db File
}

func (f folded) Size() int64 { return f.size }

func (f folded) ReadAt(p []byte, off int64) (int, error) {
	out := p[:max(0, min(int64(len(p)), f.size-off))]
	clear(out)
	if _, err := readFull(f.db, out, off); err != nil {
		return 0, err
	}
	for done := int64(0); done < int64(len(out)); {
		within := (off + done) % f.page
		part := out[done:min(int64(len(out)), done+f.page-within)]
		if at, ok := f.pages[uint32((off+done)/f.page+1)]; ok {
			if whole, err := readFull(f.log, part, at+within); !whole {
				return 0, cmp.Or(err, io.ErrUnexpectedEOF)
			}
		}
		done += int64(len(part))
	}
	if len(out) < len(p) {
		return len(out), io.EOF
	}
	return len(out), nil
}
