package table

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// memory holds rows that are in no run. An empty value is a deletion.
//
// Most keys are never scanned before they are saved, so a key is put in order only
// when a scan might meet it.
type memory struct {
	rows []row // as they came, which is nearly in order and so quick to sort
	// slots is a hash table with linear probing, at most half full. Most lookups are for keys
	// that are in no memory, and each costs one miss in the processor's cache, where a map
	// costs three. All of a table's memories share one hash of the key.
	slots []slot
	bytes int
	// expected is how many rows to make room for.
	expected int

	ordered btree.Map[string, int32]
	// unordered has the other rows, by their keys' first bytes.
	unordered [256][]int32
	kinds     [256]bool // the first bytes of its keys
}

// A slot has the hash of a row's key, and the row's index counted from 1.
type slot struct {
	hash uint32
	row  int32
}

// A probe is a key with its hash, which is seeded since a peer chooses keys.
type probe struct {
	key  string
	hash uint32
}

func newProbe(seed maphash.Seed, key string) probe {
	return probe{key, uint32(maphash.String(seed, key))}
}

func firstByte(key string) byte {
	if key == "" {
		return 0
	}
	return key[0]
}

// find returns the slot that has a key, or the free one that would.
func (m *memory) find(p probe) *slot {
	for i, mask := p.hash, uint32(len(m.slots)-1); ; i++ {
		if s := &m.slots[i&mask]; s.row == 0 || s.hash == p.hash && m.rows[s.row-1].key == p.key {
			return s
		}
	}
}

func (m *memory) get(p probe) ([]byte, bool) {
	if m == nil || !m.kinds[firstByte(p.key)] {
		return nil, false
	} else if s := m.find(p); s.row != 0 {
		return m.rows[s.row-1].value, true
	}
	return nil, false
}

func (m *memory) put(p probe, value []byte) {
	const overhead = 64
	if 2*len(m.rows) >= len(m.slots) {
		m.grow()
	}
	s := m.find(p)
	if s.row != 0 {
		r := &m.rows[s.row-1]
		r.value, m.bytes = value, m.bytes+cap(value)-cap(r.value)
		return
	}
	first := firstByte(p.key)
	m.unordered[first], m.kinds[first] = append(m.unordered[first], int32(len(m.rows))), true
	m.rows = append(m.rows, row{p.key, value})
	*s = slot{p.hash, int32(len(m.rows))}
	m.bytes += len(p.key) + cap(value) + overhead
}

func (m *memory) grow() {
	old := m.slots
	m.slots = make([]slot, 2<<bits.Len(uint(max(len(m.rows), m.expected, 8))))
	m.rows = slices.Grow(m.rows, max(m.expected-len(m.rows), 0))
	mask := uint32(len(m.slots) - 1)
	for _, s := range old {
		i := s.hash
		for s.row != 0 && m.slots[i&mask].row != 0 {
			i++
		}
		if s.row != 0 {
			m.slots[i&mask] = s
		}
	}
}

// orderStep is how many rows a scan puts in order beyond those that it may meet. Ordering them
// all at once can take a tenth of a second, and looking through them for each scan longer still.
const orderStep = 2048

// order puts the rows with a prefix in order.
func (m *memory) order(prefix string) {
	for first := range m.unordered {
		if prefix != "" {
			first = int(prefix[0])
		}
		spare := orderStep
		m.unordered[first] = slices.DeleteFunc(m.unordered[first], func(i int32) bool {
			key := m.rows[i].key
			if spare--; spare < 0 && !strings.HasPrefix(key, prefix) {
				return false
			}
			m.ordered.Set(key, i)
			return true
		})
		if prefix != "" {
			return
		}
	}
}

// from returns the rows from a key on. It may leave out those without the prefix.
func (m *memory) from(prefix, key string) cursor {
	m.order(prefix)
	it := m.ordered.Iter()
	ok := it.Seek(key)
	return func() (r row, found bool) {
		if found = ok; ok {
			r, ok = m.rows[it.Value()], it.Next()
		}
		return r, found
	}
}

// all returns every row. It may run alongside from, once m is frozen.
func (m *memory) all() cursor {
	var groups [256][]int32
	for i := range m.rows {
		first := firstByte(m.rows[i].key)
		groups[first] = append(groups[first], int32(i))
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b int32) int { return strings.Compare(m.rows[a].key, m.rows[b].key) })
	}
	order := slices.Concat(groups[:]...)
	return func() (r row, found bool) {
		if found = len(order) > 0; found {
			r, order = m.rows[order[0]], order[1:]
		}
		return r, found
	}
}
