// Package books stores the pages of every circle's book in a hub's home.
//
// New pages of all circles go to one journal, so that they share a sync. A checkpoint
// later appends them to a file for each circle, and drops the journal. Memory
// holds only what is in the journal.
package books

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

const (
	booksDir    = "books"
	journalDir  = "journal"
	filesAtOnce = 8
)

// Books is safe for concurrent use, except that calls about one circle must not overlap.
type Books struct {
	// Long is poked when the journal wants a Checkpoint.
	Long chan struct{}
	// Unsound counts the bytes of the journal that Open could not use. They are damaged, or of a commit that a power cut has torn.
	Unsound int

	fsys    disk.FS
	sole    func(circle.ID) bool
	filing  [256]sync.Mutex // for the files of the circles whose ids start with that byte
	aging   sync.Mutex      // held while old journals are changed or removed
	journal journal
	unfiled atomic.Int64 // bytes of pages in the shelves' tails

	mu        sync.Mutex
	circles   map[circle.ID]*shelf
	batch     []part
	batchSize int
	next      Ticket // of the batch
	durable   Ticket
	dropped   Ticket        // no journal has a commit before it
	stuck     error         // why the batch cannot be written for now
	moved     chan struct{} // closed when either of those changes
}

// A shelf is what is known of one circle's pages.
type shelf struct {
	tail     []part // in the journal, and perhaps not in the file
	revision uint64 // the latest; known once the book has been read
	slipsEnd Ticket // only commits before it have had slips

	// The circle's filing lock guards these.
	known  bool
	size   int64  // to the end of the file's last sound block
	filed  uint64 // the revision there
	paired bool   // each of the file's blocks has its twin
}

// add is called with the lock.
func (s *shelf) add(p part) {
	if s.tail = append(s.tail, p); len(p.Slips) > 0 {
		s.slipsEnd = p.ticket + 1
	}
}

func fileOf(id circle.ID) string { return path.Join(booksDir, hex.EncodeToString(id[:])) }

// Open reads the journal. All later commits include what has been put to w. Sole reports
// whether no other hub keeps a circle, and must not block.
func Open(fsys disk.FS, p *packs.Packs, w *packs.Writer, sole func(circle.ID) bool) (*Books, error) {
	b := &Books{
		Long: make(chan struct{}, 1), fsys: fsys, sole: sole, circles: map[circle.ID]*shelf{}, next: 1, moved: make(chan struct{}),
		journal: journal{packs: w, mu: lock.NewTurn(), due: make(chan struct{}, 1)},
	}
	if err := errors.Join(fsys.Mkdir(booksDir), fsys.Mkdir(journalDir), fsys.SyncDir("."), fsys.SyncDir(booksDir)); err != nil {
		return nil, err
	}
	names, err := fsys.List(booksDir)
	for _, name := range names {
		if strings.HasSuffix(name, disk.TempSuffix) {
			err = errors.Join(err, disk.Remove(fsys, path.Join(booksDir, name)))
		} else if id, _ := hex.DecodeString(name); len(id) == len(circle.ID{}) {
			b.shelf(circle.ID(id))
		}
	}
	return b, errors.Join(err, b.replay(p))
}

func (b *Books) shelf(id circle.ID) *shelf {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.circles[id] == nil {
		b.circles[id] = &shelf{}
	}
	return b.circles[id]
}

// Circles returns those that may have pages.
func (b *Books) Circles() []circle.ID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.circles))
}

// InJournal reports whether the journal has pages of a circle.
func (b *Books) InJournal(id circle.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.circles[id] != nil && len(b.circles[id].tail) > 0
}

// Unfiled returns about how much room the next Checkpoint needs, but for twins.
func (b *Books) Unfiled() int64 { return b.unfiled.Load() }

// Read returns a circle's changes. If they are not whole, they are those that
// some damage has spared, and the caller must Replace them before it appends more.
func (b *Books) Read(id circle.ID) (changes []depot.Pages, whole bool, err error) {
	s := b.shelf(id)
	b.filing[id[0]].Lock()
	defer b.filing[id[0]].Unlock()
	all, clean, err := b.readFile(id, s)
	if err != nil {
		return nil, false, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	filed := len(all.changes)
	all.extend(s.tail)
	for i := filed; i < len(all.changes); i++ { // Erase changes the tail's slips where they lie.
		all.changes[i].Slips = slices.Clone(all.changes[i].Slips)
	}
	whole = !all.broken && (clean || all.to > s.filed) // The journal has all that a power cut can tear.
	if s.revision = max(s.revision, all.to); len(s.tail) > 0 {
		s.revision = max(s.revision, s.tail[len(s.tail)-1].to)
	}
	return all.changes, whole && all.to == s.revision, nil
}

// readFile is called with the filing lock. A clean file ends in a sound block.
func (b *Books) readFile(id circle.ID, s *shelf) (all chain, clean bool, err error) {
	file, err := salvage(b.fsys, fileOf(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return all, false, err
	}
	blocks, end := parseBlocks(file)
	blocks, s.paired = distinct(blocks)
	for _, block := range blocks {
		all.extend(block.parts)
	}
	s.known, s.size, s.filed = true, int64(end), all.to
	return all, end == len(file), nil
}

// Replace durably puts a snapshot in place of a circle's pages, all of which must be durable.
func (b *Books) Replace(id circle.ID, snapshot depot.Pages) error {
	s := b.shelf(id)
	b.filing[id[0]].Lock()
	defer b.filing[id[0]].Unlock()
	s.known = false // After an error, either file may be there.
	file := appendBlock(nil, nil, part{circle: id, to: s.revision, Pages: snapshot})
	if s.paired = b.sole(id); s.paired && snapshot.Size() > 0 {
		file = appendTwin(file, 0)
	}
	if err := disk.WriteFile(b.fsys, fileOf(id), file); err != nil {
		return err
	}
	s.known, s.size, s.filed = true, int64(len(file)), s.revision
	return nil
}

// Filed returns the size of a circle's file, which has been read, and whether it lacks twins that it should have.
func (b *Books) Filed(id circle.ID) (size int64, unpaired bool) {
	s := b.shelf(id)
	b.filing[id[0]].Lock()
	defer b.filing[id[0]].Unlock()
	return s.size, !s.paired && b.sole(id)
}

// Checkpoint moves all that is durable from the journal to the circles' files. Only one may run at a time.
func (b *Books) Checkpoint() error {
	old, upTo := b.turnJournal()
	if len(old) == 0 {
		return nil
	}
	var files errgroup.Group
	files.SetLimit(filesAtOnce)
	b.mu.Lock()
	due := maps.Clone(b.circles)
	maps.DeleteFunc(due, func(_ circle.ID, s *shelf) bool { return len(s.tail) == 0 || s.tail[0].ticket > upTo })
	b.mu.Unlock()
	for id, s := range due {
		files.Go(func() error { return b.file(id, s, upTo) })
	}
	if err := errors.Join(files.Wait(), b.fsys.SyncDir(booksDir)); err != nil {
		return err
	}
	if err := b.dropJournals(old); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropped = upTo + 1
	return nil
}

// file appends a circle's tail to its file, as far as a ticket.
func (b *Books) file(id circle.ID, s *shelf, upTo Ticket) error {
	b.filing[id[0]].Lock()
	defer b.filing[id[0]].Unlock()
	if !s.known {
		if _, _, err := b.readFile(id, s); err != nil {
			return err
		}
	}
	b.mu.Lock()
	due := slices.DeleteFunc(slices.Clone(s.tail), func(p part) bool { return p.ticket > upTo || p.to <= s.filed })
	var block []byte
	filed := s.filed
	if len(due) > 0 { // If damage has left a gap, Read finds it.
		block, filed = appendBlock(nil, nil, due...), due[len(due)-1].to
	}
	b.mu.Unlock()
	if block != nil && b.sole(id) {
		block = appendTwin(block, s.size)
	} else if block != nil {
		s.paired = false
	}
	if err := b.appendTo(fileOf(id), s.size, block); err != nil {
		return err
	}
	s.size, s.filed = s.size+int64(len(block)), filed
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range s.tail {
		if p.ticket <= upTo {
			b.unfiled.Add(-int64(p.Size()))
		}
	}
	s.tail = append([]part(nil), slices.DeleteFunc(s.tail, func(p part) bool { return p.ticket <= upTo })...)
	return nil
}

// appendTo syncs even if it has nothing to add, since an earlier run may have been killed before it did.
func (b *Books) appendTo(name string, size int64, block []byte) error {
	f, err := b.fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = b.fsys.Create(name)
	}
	if err != nil {
		return err
	}
	if err = f.Truncate(size); err == nil {
		_, err = f.WriteAt(block, size)
	}
	if err = errors.Join(err, b.fsys.Sync(f)); err != nil {
		err = errors.Join(err, f.Truncate(size))
	}
	return errors.Join(err, f.Close())
}
