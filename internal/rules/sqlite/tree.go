package sqlite

import "encoding/binary"

// The kinds of page in a tree.
const (
	indexInterior = 2
	tableInterior = 5
	indexLeaf     = 10
	tableLeaf     = 13
)

// maxDepth is SQLite's own limit.
const maxDepth = 20

// A tree is a table or an index that is being checked.
type tree struct {
	*checker
	// visit, if set, is given each row.
	visit func(row []byte)

	isTable bool
	length  int
	lastKey int64
}

// walk checks a page, and all under it.
func (t *tree) walk(number uint32, depth int) error {
	page, err := t.read(number)
	if err != nil {
		return err
	}
	head := page
	if number == 1 {
		head = page[databaseHeader:]
	}
	kind := head[0]
	isTable, isIndex := kind == tableInterior || kind == tableLeaf, kind == indexInterior || kind == indexLeaf
	isLeaf := kind == tableLeaf || kind == indexLeaf
	if depth == 0 {
		t.isTable = isTable
	}
	cells, pointers := int(binary.BigEndian.Uint16(head[3:])), head[12:]
	if isLeaf {
		pointers = head[8:]
	}
	if isTable == isIndex || isTable != t.isTable || depth > maxDepth || 2*cells > len(pointers) {
		return errUnsound
	}
	for i := range cells {
		at := int(binary.BigEndian.Uint16(pointers[2*i:]))
		if at > len(page)-4 {
			return errUnsound
		}
		cell := page[at:]
		if !isLeaf {
			if err := t.walk(uint32At(cell, 0), depth+1); err != nil {
				return err
			}
			cell = cell[4:]
		}
		if err := t.checkCell(kind, cell); err != nil {
			return err
		}
	}
	if isLeaf {
		return nil
	}
	return t.walk(uint32At(head, 8), depth+1)
}

func (t *tree) checkCell(kind byte, cell []byte) error {
	first, n := varint(cell)
	if n == 0 {
		return errUnsound
	}
	cell = cell[n:]
	switch kind {
	case tableInterior: // No row before it has a higher key, and every row after it has.
		if int64(first) < t.lastKey {
			return errUnsound
		}
		t.lastKey = int64(first)
		return nil
	case tableLeaf:
		key, n := varint(cell)
		if n == 0 || t.length > 0 && int64(key) <= t.lastKey {
			return errUnsound
		}
		t.lastKey, cell = int64(key), cell[n:]
	}
	t.length++
	return t.checkPayload(cell, first)
}

// checkPayload follows a row of some size from its cell through its overflow pages.
func (t *tree) checkPayload(cell []byte, size uint64) error {
	local := t.localSize(size)
	if uint64(len(cell)) < local || local < size && uint64(len(cell)) < local+4 {
		return errUnsound
	}
	row, link := cell[:local:local], cell[local:]
	for rest := size - local; rest > 0; {
		page, err := t.read(uint32At(link, 0))
		if err != nil {
			return err
		}
		part := page[4:][:min(rest, uint64(len(page)-4))]
		if t.visit != nil {
			row = append(row, part...)
		}
		link, rest = page, rest-uint64(len(part))
	}
	if t.visit != nil {
		t.visit(row)
	}
	return nil
}

// localSize returns how much of a row is in its cell.
func (t *tree) localSize(size uint64) uint64 {
	usable := uint64(t.usable)
	least, most := (usable-12)*32/255-23, (usable-12)*64/255-23
	if t.isTable {
		most = usable - 35
	}
	if size <= most {
		return size
	} else if filling := least + (size-least)%(usable-4); filling <= most {
		return filling
	}
	return least
}

// varint returns a number and its length, which is zero if it is cut short.
func varint(p []byte) (value uint64, n int) {
	for i, b := range p {
		if i == 8 {
			return value<<8 | uint64(b), 9
		}
		value = value<<7 | uint64(b&0x7f)
		if b < 0x80 {
			return value, i + 1
		}
	}
	return 0, 0
}
