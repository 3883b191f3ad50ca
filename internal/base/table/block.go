package table

import (
	"encoding/binary"
	"sort"
)

// A block is rows one after another: a key and a value, each after its length.
type block struct {
	data []byte
	// keys repeats the keys, so that a scan need not allocate a string for each.
	keys string
	rows []extent
}

// An extent is where a row's key ends in keys, and where its value lies in data.
type extent struct{ keyEnd, from, to uint32 }

// parseBlock takes data that has been authenticated.
func parseBlock(data []byte) block {
	keys, rows := make([]byte, 0, usualBlock), make([]extent, 0, usualBlock/16)
	for at := 0; at < len(data); {
		from, to := field(data, at)
		keys = append(keys, data[from:to]...)
		from, at = field(data, to)
		rows = append(rows, extent{uint32(len(keys)), uint32(from), uint32(at)})
	}
	return block{data, string(keys), append([]extent(nil), rows...)}
}

// field returns the bounds of the bytes whose length is at an offset.
func field(data []byte, at int) (from, to int) {
	size, n := binary.Uvarint(data[at:])
	return at + n, at + n + int(size)
}

func (b *block) key(i int) string {
	if i == 0 {
		return b.keys[:b.rows[0].keyEnd]
	}
	return b.keys[b.rows[i-1].keyEnd:b.rows[i].keyEnd]
}

func (b *block) value(i int) []byte {
	r := b.rows[i]
	return b.data[r.from:r.to:r.to]
}

// seek returns the first row that is not before key.
func (b *block) seek(key string) int {
	return sort.Search(len(b.rows), func(i int) bool { return b.key(i) >= key })
}
