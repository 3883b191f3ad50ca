package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/content"
)

const (
	reserveName = root + "/reserve"
	// logRoom is enough to rewrite the membership log and start a segment.
	logRoom = 64 << 10
	// singleDeletes is room to delete some 40,000 files one by one. Deleting whole
	// directories takes far less for each.
	singleDeletes = 8 << 20
	// slack covers what a file system takes beyond the bytes of a write.
	slack = 8 << 10
	// moveRoom is enough to move one chunk out of a pack.
	moveRoom = content.MaxChunk + slack
)

var errFull = fmt.Errorf("this device's disk is full: delete files, run `lockbox history --purge`, or free some space: %w", syscall.ENOSPC)

// IsFull reports whether err means that the disk or a quota is full.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve is space held back so that a full disk can still record an eviction,
// rewrap, and delete files. Once any of it is spent, the store takes no new
// content until Refill succeeds.
type Reserve struct {
	fs    disk.FS
	short atomic.Bool
	// spending counts the writes that space has just been given up for.
	spending atomic.Int32

	mu   sync.Mutex
	size int64
	// floor is the part that deletes leave for evictions.
	floor int64
	// least is what an eviction needs now, without room to grow. It is zero if that is not known.
	least atomic.Int64
	// filled is set once it has had its full size in this run.
	filled bool
	// copiesOnWrite is known once the file exists.
	copiesOnWrite bool
}

// OpenReserve returns the reserve of a store that is not open.
func OpenReserve(fsys disk.FS) (*Reserve, error) {
	r := new(Reserve)
	return r, r.open(fsys)
}

func (r *Reserve) open(fsys disk.FS) error {
	r.fs = fsys
	f, err := fsys.Open(reserveName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	r.copiesOnWrite = f.CopiesOnWrite()
	r.size, err = f.Size()
	r.floor = min(r.size, logRoom+2*SegmentSize, r.size/2+logRoom)
	return err
}

// Check fails while the reserve is short.
func (r *Reserve) Check() error {
	if r.short.Load() {
		return errFull
	}
	return nil
}

// MarkShort stops new content until Refill finds room.
func (r *Reserve) MarkShort() { r.short.Store(true) }

// Refill sizes the reserve for an index and a log of the given sizes: room to
// rewrite the log and a segment, to delete every file, and to free its chunks. If the reserve was short, the disk must
// have some room beyond it as well.
func (r *Reserve) Refill(indexBytes, logBytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.copiesOnWrite
	err := r.refill(indexBytes, logBytes)
	if err == nil && known != r.copiesOnWrite { // The file is new, and has told what disk this is.
		err = r.refill(indexBytes, logBytes)
	}
	if err != nil {
		return err
	}
	return r.stockSpares(logBytes + slack)
}

func (r *Reserve) refill(indexBytes, logBytes int64) error {
	r.floor = logRoom + 2*(logBytes+min(indexBytes, SegmentSize))
	want := r.floor + logRoom + moveRoom + r.packRoom() + min(indexBytes/4, singleDeletes+indexBytes/32)
	defer func() {
		// An earlier run may have made it smaller than the floor is now. Unless deletions
		// get what an eviction can do without, nothing can ever be freed.
		if r.filled = r.filled || r.size >= want; !r.filled && r.least.Load() > 0 {
			r.floor = max(r.least.Load(), r.floor-logRoom-moveRoom)
		}
	}()
	if r.short.Load() {
		if err := r.resize(want + logRoom); err != nil {
			return errors.Join(err, r.resize(r.size), r.holdFloor())
		}
		if err := r.probe(); err != nil {
			return errors.Join(err, r.resize(want))
		}
	} else if r.size >= want {
		return nil
	}
	if err := r.resize(want); err != nil {
		r.short.Store(IsFull(err))
		return errors.Join(err, r.resize(r.size))
	}
	r.short.Store(false)
	return nil
}

// packRoom is what it takes to empty a pack on a disk where cutting off its end may free nothing.
func (r *Reserve) packRoom() int64 {
	if !r.copiesOnWrite {
		return 0
	}
	return packSize(r.fs)
}

// Measured tells the next Refill, which is given room to grow, the true sizes of the index and the log.
func (r *Reserve) Measured(indexBytes, logBytes int64) {
	r.least.Store(logRoom + 2*logBytes + min(indexBytes, SegmentSize) + slack)
}

// Trim gives up all but what an eviction needs, until the next Refill.
func (r *Reserve) Trim() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.size <= r.floor {
		return nil
	}
	return r.resize(r.floor)
}

// probe fails if the disk takes no new file, though it may have free blocks.
func (r *Reserve) probe() error {
	const name = reserveName + disk.TempSuffix
	f, err := r.fs.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), r.fs.Remove(name))
}

// holdFloor takes back the evictions' part, so that other programs do not.
func (r *Reserve) holdFloor() error {
	if r.size >= r.floor {
		return nil
	} else if r.spending.Load() > 0 {
		return errFull
	}
	if err := r.resize(r.floor); err != nil {
		return errors.Join(err, r.resize(r.size))
	}
	return nil
}

// protect is called before a write that a full disk allows, but that must not
// take the evictions' part.
func (r *Reserve) protect() error {
	if !r.short.Load() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holdFloor()
}

// ForEviction runs write, and while the disk is full, again with more of the reserve given
// up. Other programs may take whatever is free, so it gives up little more than the write
// needs, and then takes back what it can.
func (r *Reserve) ForEviction(write func() error) error {
	spent, err := r.spendUntil(slack, 0, write)
	r.takeBack(spent)
	return err
}

// ForRewrap runs write, which adds a segment of a size, and if the disk is full, again with that much
// given up. It leaves the part for a log of logBytes, without which the next eviction would stop the
// device. The caller calls takeBack as soon as an old segment has gone, before other programs take its room.
func (r *Reserve) ForRewrap(size, logBytes int64, write func() error) (takeBack func(), err error) {
	var spent int64
	takeBack = func() { spent -= r.takeBack(spent) }
	spent, err = r.spendUntil(size+slack, logRoom+2*logBytes, write)
	takeBack()
	return takeBack, err
}

// spendUntil runs write, and while the disk is full, again with twice as much more given up, down to floor.
func (r *Reserve) spendUntil(step, floor int64, write func() error) (spent int64, err error) {
	err = write()
	for more := true; more && IsFull(err); step *= 2 {
		err = r.spend(func() int64 {
			spare := max(0, r.size-floor)
			step = min(step, spare)
			spent, more = spent+step, step < spare
			return r.size - step
		}, write)
	}
	return spent, err
}

// takeBack grows the reserve by up to so many bytes, unless a write needs them, and returns by how
// many. Refill sees to the rest.
func (r *Reserve) takeBack(n int64) int64 {
	if n == 0 {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.size
	for want := r.size + n; n >= slack/8 && r.size < want && r.spending.Load() == 0; n /= 2 {
		if r.resize(min(want, r.size+n)) != nil {
			_ = r.resize(r.size) // It may have grown in part.
		}
	}
	return r.size - before
}

// ForDeletion runs write, and if the disk is full, again with about its size given up. It
// leaves enough for an eviction.
func (r *Reserve) ForDeletion(size int, write func() error) error {
	spent, err := r.spendOnce(size, write)
	if err != nil { // Other writes would use up what a smaller deletion needs.
		r.takeBack(spent)
	}
	return err
}

// ForReplacement is ForDeletion for a file that takes an old one's place. That leaves as much
// room as there was, so it takes back what it can before other programs do.
func (r *Reserve) ForReplacement(size int, write func() error) error {
	spent, err := r.spendOnce(size, write)
	r.takeBack(spent)
	return err
}

// spendOnce runs write, and if the disk is full, again with about its size given up, down to the floor.
func (r *Reserve) spendOnce(size int, write func() error) (spent int64, err error) {
	if err = write(); IsFull(err) {
		err = r.spend(func() int64 {
			need := int64(size) + slack
			if r.copiesOnWrite {
				need += slack // A part that is only cut short frees nothing.
			}
			spent = max(0, min(r.size-r.floor, need))
			return r.size - spent
		}, write)
	}
	return spent, err
}

// spend cuts the reserve to the size that keep returns, and runs write.
func (r *Reserve) spend(keep func() int64, write func() error) error {
	r.spending.Add(1)
	defer r.spending.Add(-1)
	r.short.Store(true)
	r.mu.Lock()
	err := r.resize(keep())
	r.mu.Unlock()
	if err != nil {
		return err
	}
	return write()
}

func (r *Reserve) resize(size int64) error {
	f, err := r.fs.Open(reserveName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = r.fs.Create(reserveName)
	}
	if err != nil {
		return err
	}
	if r.copiesOnWrite = f.CopiesOnWrite(); size > r.size {
		err = r.grow(f, size)
	} else {
		err = f.Truncate(size)
	}
	if err == nil {
		r.size = size
	}
	return errors.Join(err, f.Close())
}

// grow allocates in small parts where the disk would free a large one only as a whole.
func (r *Reserve) grow(f disk.File, size int64) error {
	for part := r.size - r.size%slack + slack; r.copiesOnWrite && part < size; part += slack {
		if err := f.Allocate(part); err != nil {
			return err
		}
	}
	return f.Allocate(size)
}
