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
	rows  map[string][]byte
	bytes int

	ordered btree.Set[string]
	// unordered has the other keys, by their first bytes.
	unordered map[string]*[]string
}

func firstByte(key string) string { return key[:min(len(key), 1)] }

func (m *memory) put(key string, value []byte) {
	const overhead = 64
	if m.rows == nil {
		m.rows, m.unordered = map[string][]byte{}, map[string]*[]string{}
	}
	old, had := m.rows[key]
	if m.rows[key], m.bytes = value, m.bytes+cap(value)-cap(old); had {
		return
	}
	keys := m.unordered[firstByte(key)]
	if keys == nil {
		keys = new([]string)
		m.unordered[firstByte(key)] = keys
	}
	*keys, m.bytes = append(*keys, key), m.bytes+len(key)+overhead
}

// from returns the rows from a key on. It may leave out those without the prefix.
func (m *memory) from(prefix, key string) cursor {
	for first, keys := range m.unordered {
		if strings.HasPrefix(first, firstByte(prefix)) {
			for _, k := range *keys {
				m.ordered.Insert(k)
			}
			*keys = nil
		}
	}
	it := m.ordered.Iter()
	ok := it.Seek(key)
	return func() (r row, found bool) {
		if found = ok; ok {
			r, ok = row{it.Key(), m.rows[it.Key()]}, it.Next()
		}
		return r, found
	}
}

// all returns every row. It may run alongside from, once m is frozen.
func (m *memory) all() cursor {
	rows := make([]row, 0, len(m.rows))
	for key, value := range m.rows {
		rows = append(rows, row{key, value})
	}
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
	return func() (r row, found bool) {
		if found = len(rows) > 0; found {
			r, rows = rows[0], rows[1:]
		}
		return r, found
	}
}
