package books

// No other hub can mend the book of a circle that has one keeper, and one block of it can be all that leads to
// its deposits. So each is written twice, with the end of a sector between the two.

import (
	"slices"

	"lockbox/internal/rules/depot"
)

const sector = 4096

// appendTwin follows a block, which is to be written at an offset, with a filler and itself.
// The filler is a block with no parts.
func appendTwin(block []byte, offset int64) []byte {
	size := len(block)
	toBoundary := int(-(offset + int64(size)) & (sector - 1))
	block = appendBlock(block, make([]byte, max(0, toBoundary-headerSize)))
	return append(block, block[:size]...)
}

// distinct leaves out fillers, and makes one block of each two twins, with every slip that is sound in either.
// It reports whether each had its twin.
func distinct(blocks []block) (kept []block, paired bool) {
	pairs := 0
	for _, b := range blocks {
		switch n := len(kept) - 1; {
		case len(b.parts) == 0:
		case n >= 0 && slices.Equal(kept[n].claim, b.claim) && slices.EqualFunc(kept[n].parts, b.parts, part.same):
			for i, p := range b.parts {
				depot.Mend(kept[n].parts[i].Slips, p.Slips)
			}
			pairs++
		default:
			kept = append(kept, b)
		}
	}
	return kept, pairs >= len(kept)
}

// same compares all but the slips' bytes.
func (p part) same(q part) bool {
	return p.circle == q.circle && p.from == q.from && p.to == q.to && len(p.Slips) == len(q.Slips) && slices.Equal(p.Records, q.Records)
}
