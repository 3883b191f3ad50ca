package table

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// memory holds rows that are in no run. An empty value is a deletion.
//
// Most keys are never scanned before they are saved, so a key is put in order only
// when a scan might meet it.
type memory struct {
	rows  []row // as they came, which is nearly in order and so quick to sort
	index map[string]int32
	bytes int
	// expected is how many rows to make room for.
	expected int

	ordered btree.Set[string]
	// unordered has the other rows, by their keys' first bytes.
	unordered map[byte]*[]int32
}

func firstByte(key string) byte {
	if key == "" {
		return 0
	}
	return key[0]
}

func (m *memory) get(key string) ([]byte, bool) {
	if m == nil || m.unordered[firstByte(key)] == nil { // A miss in the index would be a miss in the processor's cache.
		return nil, false
	}
	i, ok := m.index[key]
	if !ok {
		return nil, false
	}
	return m.rows[i].value, true
}

func (m *memory) put(key string, value []byte) {
	const overhead = 64
	if m.index == nil {
		m.rows, m.index, m.unordered = make([]row, 0, m.expected), make(map[string]int32, m.expected), map[byte]*[]int32{}
	}
	if i, had := m.index[key]; had {
		m.rows[i].value, m.bytes = value, m.bytes+cap(value)-cap(m.rows[i].value)
		return
	}
	i, like := int32(len(m.rows)), m.unordered[firstByte(key)]
	if like == nil {
		like = new([]int32)
		m.unordered[firstByte(key)] = like
	}
	m.rows, m.index[key], *like = append(m.rows, row{key, value}), i, append(*like, i)
	m.bytes += len(key) + cap(value) + overhead
}

// from returns the rows from a key on. It may leave out those without the prefix.
func (m *memory) from(prefix, key string) cursor {
	for first, like := range m.unordered {
		if prefix == "" || first == prefix[0] {
			for _, i := range *like {
				m.ordered.Insert(m.rows[i].key)
			}
			*like = nil
		}
	}
	it := m.ordered.Iter()
	ok := it.Seek(key)
	return func() (r row, found bool) {
		if found = ok; ok {
			r, ok = m.rows[m.index[it.Key()]], it.Next()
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
