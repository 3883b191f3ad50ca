// Package table is a sorted map on disk, sealed, that takes little memory and
// opens in constant time. It is a cache: it has no log of its own, and its owner
// replays whatever happened after the last snapshot.
//
// Writes go to memory. A snapshot writes them out as a sorted run, merges runs of
// like size, and names the result in a manifest together with the owner's state.
// So the rows and the state that Open finds are those of one instant.
package table

import (
	"errors"
	"hash/maphash"
	"io"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/disk"
)

// ErrDamaged means that the table's files are not what it wrote.
var ErrDamaged = errors.New("the index is damaged")

// Config says where a table lives.
type Config struct {
	Disk disk.FS
	// Path starts the names of its files.
	Path string
	Key  [32]byte
	Rand io.Reader
	// Scattered says that keys are read in no order, so that small blocks pay.
	Scattered bool
}

// Table is safe for concurrent use. No value is empty, and none may be changed
// once it has been put or returned.
type Table struct {
	cfg  Config
	seed maphash.Seed

	mu     sync.Mutex
	fresh  *memory
	frozen []*memory // on their way to the disk, newest first
	// recent repeats the newest rows of the runs, which are the likeliest to be read.
	recent *memory
	// last has the latest row of each hash. One change reads its rows several times.
	last    [256]row
	runs    []*run // newest first
	cache   cache
	err     error
	touched atomic.Int64

	lastRun uint64 // belongs to whoever is writing a snapshot
}

// New returns an empty table. One that is never saved needs no Config.
func New(cfg Config) *Table { return &Table{cfg: cfg, seed: maphash.MakeSeed(), fresh: new(memory)} }

// Err reports a read that failed. From then on rows may seem to be missing, so
// the owner must ask before it acts on what it has read.
func (t *Table) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

// Touched returns a count that rises with each row that is read or written, by any caller,
// and by more for each block that is read from the disk. It measures work without a clock.
func (t *Table) Touched() int { return int(t.touched.Load()) }

// Charge adds to Touched, for work that the owner has done by other means.
func (t *Table) Charge(rows int) { t.touched.Add(int64(rows)) }

// Get returns the value of key, or nil.
func (t *Table) Get(key string) []byte {
	t.Charge(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	p := newProbe(t.seed, key)
	last := &t.last[p.hash%uint32(len(t.last))]
	if last.key != key || key == "" {
		*last = row{key, t.find(p)}
	}
	if len(last.value) == 0 {
		return nil
	}
	return last.value
}

func (t *Table) find(p probe) []byte {
	value, ok := t.fresh.get(p)
	for i := 0; !ok && i < len(t.frozen); i++ {
		value, ok = t.frozen[i].get(p)
	}
	if !ok {
		value, ok = t.recent.get(p)
	}
	if !ok && len(t.runs) > 0 {
		hash := hashKey(p.key)
		for i := 0; !ok && i < len(t.runs); i++ {
			if r := t.runs[i]; !r.lacks[firstByte(p.key)] && r.filter.mayHave(hash) {
				value, ok = r.get(p.key, t.cached)
			}
		}
	}
	return value
}

// Put sets the value of key.
func (t *Table) Put(key string, value []byte) {
	t.Charge(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	p := newProbe(t.seed, key)
	t.fresh.put(p, value)
	t.last[p.hash%uint32(len(t.last))] = row{key, value}
}

// Delete removes key.
func (t *Table) Delete(key string) { t.Put(key, nil) }

// Unsaved returns about how many bytes have been put since the last Freeze.
func (t *Table) Unsaved() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fresh.bytes
}

// Scan yields, in order, the rows whose keys start with prefix and are not before
// from. The caller may use the table meanwhile, and may or may not meet the rows
// that it changes further on.
func (t *Table) Scan(prefix, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		from := max(prefix, from)
		for len(prefix) == 1 && t.orderSome(prefix[0]) {
		}
		for limit := 8; ; limit = min(4*limit, 512) {
			rows := t.read(prefix, from, limit)
			for _, r := range rows {
				if len(r.value) > 0 && !yield(r.key, r.value) {
					return
				}
			}
			if len(rows) < limit {
				return
			}
			from = rows[limit-1].key + "\x00"
		}
	}
}

// orderSome takes a step towards a scan of all the keys with a first byte, so that others can
// use the table meanwhile. It reports whether more than a step is left.
func (t *Table) orderSome(first byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range append([]*memory{t.fresh}, t.frozen...) {
		if left := m.unordered[first]; len(left) > orderStep {
			for _, i := range left[:orderStep] {
				m.ordered.Set(m.rows[i].key, i)
			}
			m.unordered[first] = left[orderStep:]
			return true
		}
	}
	return false
}

// Page is a Scan of keys at a bounded cost, however many rows have been deleted. It looks at
// limit rows, and returns the keys of those that are not deleted. Unless it has come to the
// end, it also returns the last key that it has looked at.
func (t *Table) Page(prefix, from string, limit int) (keys []string, last string) {
	rows := t.read(prefix, max(prefix, from), limit)
	for _, r := range rows {
		if len(r.value) > 0 {
			keys = append(keys, r.key)
		}
	}
	if len(rows) == limit {
		last = rows[limit-1].key
	}
	return keys, last
}

type row struct {
	key   string
	value []byte
}

// read returns deletions too.
func (t *Table) read(prefix, from string, limit int) (rows []row) {
	t.mu.Lock()
	defer t.mu.Unlock()
	rows = make([]row, 0, min(limit, 32)) // Most prefixes have few.
	sources := []cursor{t.fresh.from(prefix, from)}
	for _, m := range t.frozen {
		sources = append(sources, m.from(prefix, from))
	}
	for _, r := range t.runs {
		if prefix == "" || !r.lacks[prefix[0]] {
			sources = append(sources, r.from(from, t.cached))
		}
	}
	for r := range merge(sources) {
		if len(rows) == limit || !strings.HasPrefix(r.key, prefix) {
			break
		}
		rows = append(rows, r)
	}
	t.Charge(len(sources) + len(rows))
	return rows
}

// A cursor returns its next row, in order, until it has none.
type cursor func() (row, bool)

// merge yields each key once, with the value of the first source that has it.
func merge(sources []cursor) iter.Seq[row] {
	return func(yield func(row) bool) {
		heads, live := make([]row, len(sources)), make([]bool, len(sources))
		for i, next := range sources {
			heads[i], live[i] = next()
		}
		for {
			first := -1
			for i := range heads {
				if live[i] && (first < 0 || heads[i].key < heads[first].key) {
					first = i
				}
			}
			if first < 0 || !yield(heads[first]) {
				return
			}
			for i, key := first, heads[first].key; i < len(heads); i++ {
				if live[i] && heads[i].key == key {
					heads[i], live[i] = sources[i]()
				}
			}
		}
	}
}

// smallRun is the size below which a run soon fits the cache, and keeps no descriptor.
const smallRun = 128 << 10

// blockCost is how many rows could be read from memory in the time that a block takes.
const blockCost = 8

// cached reads a block for a caller that holds the lock.
func (t *Table) cached(r *run, i int) block {
	at := blockID{r, i}
	b, ok := t.cache.get(at)
	if ok {
		return b
	}
	t.Charge(blockCost)
	var err error
	if r.file == nil {
		r.file, err = t.cfg.Disk.Open(r.name)
	}
	if err == nil {
		if b, err = r.read(r.file, i); r.size < smallRun {
			r.close()
		}
	}
	if err != nil {
		t.err = errors.Join(ErrDamaged, err)
		return block{}
	}
	t.cache.put(at, b)
	return b
}

// Rest gives up the table's descriptors and cache until it is next used.
func (t *Table) Rest() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.runs {
		r.close()
	}
	clear(t.last[:])
	t.cache, t.recent, t.fresh.expected = cache{}, nil, 0
}
