package content

import "slices"

// getLeaf returns a stored leaf's bytes, usually in buf.
func getLeaf(s Store, leaf Ref, buf *chunkBuffer) ([]byte, error) {
	if leaf.form == whole {
		return get(s, leaf, buf)
	}
	err := eachSpan(s, leaf, 0, int(leaf.Size), func(sp span, data []byte) { copy(buf[sp.at:], data) })
	return buf[:leaf.Size], err
}

// A span is a stretch of a leaf, named in the two ways that another leaf can
// share it.
type span struct {
	piece       // of a data chunk
	outer piece // of a leaf that is not nested
}

func (sp span) within(from, to int) span {
	return span{sp.piece.within(from, to), sp.outer.within(from, to)}
}

func (sp span) shifted(by int) span {
	sp.at += by
	sp.outer.at += by
	return sp
}

// eachSpan calls use, in any order, with the spans that make up a stored leaf
// between from and to, and their bytes. It opens each data chunk once.
func eachSpan(s Store, leaf Ref, from, to int, use func(span, []byte)) error {
	buf := newChunkBuffer()
	defer buf.free()
	leaf.Sum = [16]byte{} // as in a splice
	all := piece{chunk: leaf, n: int(leaf.Size)}.within(from, to)
	spans, err := appendSpans(nil, s, span{all, all}, buf)
	for len(spans) > 0 && err == nil {
		chunk := spans[0].chunk
		var data []byte
		data, err = get(s, chunk, buf)
		spans = slices.DeleteFunc(spans, func(sp span) bool {
			if err == nil && sp.chunk == chunk {
				use(sp, data[sp.skip:sp.skip+sp.n])
			}
			return sp.chunk == chunk
		})
	}
	return err
}

// appendSpans follows sp through its splices, of which there are two at most.
func appendSpans(spans []span, s Store, sp span, buf *chunkBuffer) ([]span, error) {
	if !sp.chunk.isSplice() {
		return append(spans, sp), nil
	}
	plain, err := get(s, sp.chunk, buf)
	if err != nil {
		return nil, err
	}
	pieces, err := parseSplice(sp.chunk, plain)
	for _, p := range pieces {
		if p.at += sp.at - sp.skip; p.end() <= sp.at || p.at >= sp.end() {
			continue
		}
		inner := span{p.within(sp.at, sp.end()), sp.outer.within(p.at, p.end())}
		if sp.chunk.form == nested {
			inner.outer = inner.piece
		}
		if spans, err = appendSpans(spans, s, inner, buf); err != nil {
			break
		}
	}
	return spans, err
}
