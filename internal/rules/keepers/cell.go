package keepers

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/rules/circle"
)

// cellsOnAHub is the most into which a hub's share is cut further than its keepers cut it.
const cellsOnAHub = 4096

// A Cell is a small set of circles that have the same keepers, who can so compare it by one
// digest. Its bytes are their places in ascending order, and then a part of the circles' ids.
type Cell uint32

// CellOf returns the cell of a circle, given its Order.
func CellOf(order []uint8, id circle.ID) Cell {
	var b [Count + 1]uint8
	slices.Sort(b[:copy(b[:], First(order))])
	partners := max(1, (len(order)-1)*(len(order)-2)/2)
	b[Count] = uint8(int(id[0]) % max(1, cellsOnAHub/partners))
	return Cell(binary.BigEndian.Uint32(b[:]))
}

// Keepers returns their places in a list of so many hubs.
func (c Cell) Keepers(hubs int) []uint8 {
	return binary.BigEndian.AppendUint32(nil, uint32(c))[:min(hubs, Count)]
}
