package content

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
)

// A piece is a stretch of a leaf or list that some chunk holds. It is measured
// in bytes for a leaf, and in entries for a list.
type piece struct {
	// chunk is, for a leaf, a whole data chunk or spliced leaf. For a list it is
	// a part, or else a single entry that the splice holds itself. While a splice
	// is being planned it is zero for a fresh piece, which no chunk holds yet.
	chunk Ref
	skip  int // where it starts in the chunk
	at    int // where it starts in the node
	n     int
}

func (p piece) end() int    { return p.at + p.n }
func (p piece) fresh() bool { return p.chunk == Ref{} }

// A chunkName tells chunks apart, whatever is claimed of their contents.
type chunkName struct {
	id  ChunkID
	key [32]byte
}

func nameOf(r Ref) chunkName { return chunkName{r.ID, r.Key} }

// These bound a splice's pieces, and so the chunks that reading one node opens.
const (
	maxPieces = 64
	maxNested = 4
)

// maxOpened bounds the data in the chunks of a spliced leaf: what reading it
// costs, and what it keeps on the disk. Each end may lie in a neighbour's chunk.
func maxOpened(size int64) int64 { return 3*size + 2*maxData }

// A piece's encoding starts with where it is.
const (
	inSplice  = iota // an entry follows
	inNew            // a chunk's name follows
	inNewLeaf        // a spliced leaf's name follows
	inEarlier        // plus i: the ith chunk named
)

var errBadSplice = fmt.Errorf("%w: a splice is cut short, impossible or too costly", ErrMalformed)

func appendSplice(b []byte, node Ref, pieces []piece) []byte {
	var named []chunkName
	isLeaf := node.height() == 0
	for _, p := range pieces {
		if !isLeaf && p.chunk.form != part {
			b = AppendRef(append(b, inSplice), p.chunk)
			continue
		}
		if i := slices.Index(named, nameOf(p.chunk)); i >= 0 {
			b = append(b, byte(inEarlier+i))
		} else {
			named = append(named, nameOf(p.chunk))
			where := byte(inNew)
			if p.chunk.isSplice() {
				where = inNewLeaf
			}
			b = append(append(append(b, where), p.chunk.ID[:]...), p.chunk.Key[:]...)
			if isLeaf {
				b = binary.AppendUvarint(b, uint64(p.chunk.Size))
			}
		}
		size := p.chunk.Size
		if isLeaf {
			size = int64(p.n)
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.skip)), uint64(size))
	}
	return b
}

// parseSplice returns the pieces of a spliced node. For a list, their places
// and lengths are not known until their chunks are opened.
func parseSplice(node Ref, plain []byte) ([]piece, error) {
	var pieces []piece
	var named []Ref
	left, opened := node.Size, int64(0)
	in, isLeaf := compact.NewReader(plain), node.height() == 0
	most := maxPieces
	if node.form == nested {
		most = maxNested
	}
	for in.More() && len(pieces) < most {
		var p piece
		switch where := int(in.Byte()); {
		case where == inSplice && !isLeaf:
			if p.chunk, _ = ReadRef(in); !p.chunk.fits(node) { // an error gives the zero Ref
				return nil, errBadSplice
			}
		case where == inNew, where == inNewLeaf && node.form == nested:
			if p.chunk = readChunkName(in, node); where == inNewLeaf {
				p.chunk = p.chunk.asSplice(spliced)
			}
			named, opened = append(named, p.chunk), opened+p.chunk.Size
		case where >= inEarlier && where-inEarlier < len(named):
			p.chunk = named[where-inEarlier]
		default:
			return nil, errBadSplice
		}
		size := p.chunk.Size
		if isLeaf {
			p.at, p.skip = int(node.Size-left), int(in.UpTo(uint64(size)))
			p.n = int(in.UpTo(uint64(size) - uint64(p.skip)))
			size = int64(p.n)
		} else if p.chunk.form == part {
			p.skip, size = int(in.UpTo(maxList-1)), int64(in.UpTo(MaxSize))
			p.chunk.skip, p.chunk.Size = uint8(p.skip), size
		}
		if size == 0 || size > left {
			return nil, errBadSplice
		}
		pieces, left = append(pieces, p), left-size
	}
	if in.Finish() != nil || left != 0 || isLeaf && opened > maxOpened(node.Size) {
		return nil, errBadSplice
	}
	return pieces, nil
}

func readChunkName(in *compact.Reader, node Ref) (r Ref) {
	copy(r.ID[:], in.Fixed(len(r.ID)))
	copy(r.Key[:], in.Fixed(len(r.Key)))
	if r.Level = wholeLevel(node.height()); r.Level == 0 {
		r.Size = int64(in.UpTo(maxData))
	} else {
		r.form = part
	}
	if !r.Stored() {
		in.Fail()
	}
	return r
}

// within returns what lies of p between from and to, which must be something.
func (p piece) within(from, to int) piece {
	from, to = max(from, p.at), min(to, p.end())
	return piece{chunk: p.chunk, skip: p.skip + from - p.at, at: from, n: to - from}
}
