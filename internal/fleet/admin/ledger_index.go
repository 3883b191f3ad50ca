package admin

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

const (
	indexFile = "ledger-index"
	// A line of the index is an entry's two ids, a random tag, and the CRC-32 of those.
	idsSize, tagSize = 64, 12
	lineSize         = idsSize + tagSize + 4
	// stampLag keeps a mere write to the index from passing for a stamp.
	stampLag = time.Hour
)

var errBadIndex = errors.New("the ledger's index cannot be used")

// A place is a number of lines of the index, and the tag of the last. So it means nothing in
// an index that has been made again, or in a copy that has gone its own way. Zero is the start.
type place = [4 + tagSize]byte

// A ledgerIndex lists the ledger's entries in the order in which they came, so that a command
// reads only those after a hub's bookmark. The directory has the last word.
//
// Processes share it without a lock, so that a stopped one holds up no eviction. Each appends what it has
// written. The index is stamped with the directory's time of change while it is known to be
// complete, so a crash or an older Lockbox shows, and the directory is then listed again.
type ledgerIndex struct {
	dir, path string

	mu       sync.Mutex
	changing int  // calls of change that are running
	complete bool // while there are any
	appended bool // by those
	listed   bool // this process has compared it with the directory
}

func newLedgerIndex(home string) *ledgerIndex {
	return &ledgerIndex{dir: filepath.Join(home, ledgerDir), path: filepath.Join(home, indexFile)}
}

func (x *ledgerIndex) dueStamp() time.Time {
	dir, err := os.Stat(x.dir)
	if err != nil {
		return time.Time{}
	}
	return dir.ModTime().Add(-stampLag)
}

func (x *ledgerIndex) isComplete() bool {
	if x.changing > 0 {
		return x.complete
	}
	index, err := os.Stat(x.path)
	return err == nil && index.ModTime().Equal(x.dueStamp())
}

// change runs anything that writes to the directory, which adds some entries if it succeeds.
func (x *ledgerIndex) change(write func() error, added ...wire.Ref) error {
	x.mu.Lock()
	x.complete = x.isComplete()
	x.changing++
	x.mu.Unlock()
	err := write()
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(added) > 0 {
		x.complete, x.appended = err == nil && x.append(0, added) == nil && x.complete, true
	}
	if x.changing--; x.changing == 0 && x.complete {
		_ = x.stamp(x.dueStamp()) // Without it the directory is listed.
	}
	return err
}

func (x *ledgerIndex) append(flags int, refs []wire.Ref) error {
	f, err := os.OpenFile(x.path, os.O_WRONLY|os.O_APPEND|flags, 0o600)
	if err != nil {
		return err
	}
	var lines []byte
	for _, ref := range refs {
		line := slices.Concat(ref.Circle[:], ref.Record[:], make([]byte, tagSize))
		_, _ = rand.Read(line[idsSize:]) // It cannot fail.
		lines = binary.BigEndian.AppendUint32(append(lines, line...), crc32.ChecksumIEEE(line))
	}
	_, err = f.Write(lines)
	return errors.Join(err, f.Close())
}

func (x *ledgerIndex) stamp(t time.Time) error {
	if x.appended {
		f, err := os.OpenFile(x.path, os.O_WRONLY, 0)
		if err != nil {
			return err
		} else if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
		x.appended = false
	}
	return os.Chtimes(x.path, time.Time{}, t)
}

// after visits, in batches, at least the entries that follow a place. With each batch comes the
// place at its end, or zero. A visit from the start is as good as a listing of the directory.
func (x *ledgerIndex) after(from place, visit func([]wire.Ref, place) error) error {
	err := errBadIndex
	if x.bringUpToDate(from == place{}) == nil {
		err = x.read(from, visit)
	}
	if !errors.Is(err, errBadIndex) {
		return err
	}
	_ = os.Remove(x.path) // It is damaged, or the disk is full.
	return x.list(func(refs []wire.Ref) error { return visit(refs, place{}) })
}

func (x *ledgerIndex) bringUpToDate(mustList bool) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.isComplete() && (x.listed || !mustList) {
		return nil
	}
	due := x.dueStamp()
	err := x.addUnlisted()
	if errors.Is(err, errBadIndex) {
		err = cmp.Or(os.Remove(x.path), x.addUnlisted())
	}
	if x.complete, x.listed, x.appended = err == nil, err == nil, true; err != nil {
		return err
	}
	return x.stamp(due)
}

// addUnlisted fails with errBadIndex if the index is damaged, or names an entry that has been removed.
func (x *ledgerIndex) addUnlisted() error {
	type key [16]byte
	keyOf := func(ref wire.Ref) key { return key(append(ref.Circle[:8:8], ref.Record[:8]...)) }
	unseen := map[key]struct{}{}
	err := cmp.Or(x.append(os.O_CREATE, nil), x.read(place{}, func(refs []wire.Ref, _ place) error {
		for _, ref := range refs {
			unseen[keyOf(ref)] = struct{}{}
		}
		return nil
	}))
	if err != nil {
		return err
	}
	err = x.list(func(refs []wire.Ref) error {
		return x.append(0, slices.DeleteFunc(refs, func(ref wire.Ref) bool {
			_, indexed := unseen[keyOf(ref)]
			delete(unseen, keyOf(ref))
			return indexed
		}))
	})
	if err == nil && len(unseen) > 0 {
		return errBadIndex
	}
	return err
}

// list visits the entries in the directory.
func (x *ledgerIndex) list(visit func([]wire.Ref) error) error {
	dir, err := os.Open(x.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	for {
		names, err := dir.Readdirnames(checkBatch)
		if errors.Is(err, io.EOF) {
			return nil
		}
		var refs []wire.Ref
		for _, name := range names {
			if ids, err := hex.DecodeString(strings.Replace(name, "-", "", 1)); err == nil && len(ids) == idsSize {
				refs = append(refs, refOf(ids))
			}
		}
		if err := cmp.Or(err, visit(refs)); err != nil {
			return err
		}
	}
}

func refOf(ids []byte) wire.Ref {
	return wire.Ref{Circle: circle.ID(ids), Record: circle.RecordID(ids[idsSize/2:])}
}

func placeOf(lines int64, last []byte) place {
	return place(append(binary.BigEndian.AppendUint32(nil, uint32(lines)), last[idsSize:]...))
}

// read starts from the first line if the index has no such place.
func (x *ledgerIndex) read(from place, visit func([]wire.Ref, place) error) error {
	f, err := os.Open(x.path)
	if err != nil {
		return errBadIndex
	}
	defer f.Close()
	lines, last := int64(binary.BigEndian.Uint32(from[:])), make([]byte, lineSize)
	if _, err := f.ReadAt(last, (lines-1)*lineSize); err != nil || placeOf(lines, last) != from {
		lines = 0
	}
	for {
		data, err := io.ReadAll(io.NewSectionReader(f, lines*lineSize, checkBatch*lineSize))
		if err != nil || len(data)%lineSize != 0 {
			return errBadIndex
		} else if len(data) == 0 {
			return nil
		}
		refs := make([]wire.Ref, 0, len(data)/lineSize)
		for last = range slices.Chunk(data, lineSize) {
			if crc32.ChecksumIEEE(last[:idsSize+tagSize]) != binary.BigEndian.Uint32(last[idsSize+tagSize:]) {
				return errBadIndex
			}
			refs = append(refs, refOf(last))
		}
		lines += int64(len(refs))
		if err := visit(refs, placeOf(lines, last)); err != nil || len(data) < checkBatch*lineSize {
			return err
		}
	}
}
