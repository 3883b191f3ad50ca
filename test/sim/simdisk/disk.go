// Package simdisk is a disk in memory that keeps only the promises of disk.FS.
// When its power is cut, any sector or name that was not synced may be lost,
// whatever became of those before and after it. As on Windows, an open file
// cannot be removed, renamed or replaced.
//
// It is for one goroutine at a time.
package simdisk

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
)

// Op is a kind of call that changes a disk.
type Op string

// The calls that Disk.Before hears of.
const (
	Write     Op = "write"
	Name      Op = "name" // a create, mkdir, rename or remove
	Sync      Op = "sync"
	SyncDir   Op = "syncdir"
	WriteBack Op = "writeback"
)

// A Disk outlives the processes that mount it.
type Disk struct {
	// Before, if set, runs before each change, and may call Kill. If it returns
	// an error, the call fails with that error. It may do both, and then the
	// disk has failed and nobody is told.
	Before func(op Op, name string) error
	// Full makes writes fail with ENOSPC once the files hold this many bytes.
	// Zero means no limit.
	Full int64

	rng     *rand.Rand
	names   map[string]*inode // by whole path, as a program sees them
	durable map[string]*inode
	renames []rename // the changes from durable to names, oldest first
	mount   *mount
}

// A rename with no from is a create, and one with no to is a remove.
type rename struct {
	from, to string
	inode    *inode
}

func (r rename) apply(names map[string]*inode) {
	if names[r.from] == r.inode {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.inode
	}
}

// New returns an empty disk.
func New(rng *rand.Rand) *Disk {
	d := &Disk{rng: rng, names: map[string]*inode{".": {dir: true}}}
	d.durable = maps.Clone(d.names)
	return d
}

// Kill ends the process that has the disk mounted: all its calls fail from now
// on. What it wrote stays in the cache, still unsynced.
func (d *Disk) Kill() { d.mount = nil }

// CutPower is Kill, and then loses a random part of what was not synced.
func (d *Disk) CutPower() {
	d.Kill()
	// Total loss and no loss are the likeliest in life, and would be rare if
	// each sector tossed its own coin.
	odds := [...]int{0, 0, 2, 3, 4}
	nameOdds, dataOdds := odds[d.rng.IntN(len(odds))], odds[d.rng.IntN(len(odds))]
	for _, r := range d.renames {
		if d.rng.IntN(4) < nameOdds {
			r.apply(d.durable)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		d.durable[name].settle(func() bool { return d.rng.IntN(4) < dataOdds })
	}
	d.restore(d.durable)
}

// Synced returns a new disk with only what is certain to survive a power cut.
func (d *Disk) Synced() *Disk {
	c := &Disk{rng: d.rng}
	c.restore(d.durable)
	return c
}

// restore makes the disk a clean copy of the synced bytes under the names that
// can still be reached from the root.
func (d *Disk) restore(names map[string]*inode) {
	d.names, d.renames = map[string]*inode{}, nil
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if n := names[name]; name == "." || d.hasParent(name) {
			d.names[name] = &inode{dir: n.dir, data: n.synced.clone(), synced: n.synced.clone()}
		}
	}
	d.durable = maps.Clone(d.names)
}

// Files yields each file's name and bytes as a program would read them, less
// any zeros at the end that were never written.
func (d *Disk) Files() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, name := range slices.Sorted(maps.Keys(d.names)) {
			if n := d.names[name]; !n.dir && !yield(name, n.data.bytes) {
				return
			}
		}
	}
}

// Rot flips a bit in a random synced byte, and returns the file's name. It
// takes effect at the next CutPower.
func (d *Disk) Rot() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.durable)), func(name string) bool { return len(d.durable[name].synced.bytes) == 0 })
	name := names[d.rng.IntN(len(names))]
	synced := &d.durable[name].synced
	*synced = synced.own()
	data := synced.bytes
	data[d.rng.IntN(len(data))] ^= 1 << d.rng.IntN(8)
	return name
}

// Used returns the bytes in all files.
func (d *Disk) Used() (n int64) {
	for _, file := range d.names {
		n += int64(file.data.size)
	}
	return n
}
