package content

import "slices"

// planLeaf returns the pieces of a leaf, or nil if it is better stored whole.
func planLeaf(size int, shared []span, thrifty bool) []piece {
	inner, outer := make([]piece, len(shared)), make([]piece, len(shared))
	for i, sp := range shared {
		inner[i], outer[i] = sp.piece, sp.outer
	}
	// An edit that moves a cut moves the next few too. Those leaves name their
	// forerunners, in place of every piece of them.
	pieces := tile(size, outer)
	if freshLength(pieces) > 0 || len(pieces) > maxNested || len(shared) <= maxNested {
		pieces = leafPlan.pieces(size, inner, thrifty)
	}
	opened := int64(freshLength(pieces))
	for i, p := range pieces {
		if !slices.ContainsFunc(pieces[:i], func(q piece) bool { return q.chunk == p.chunk }) {
			opened += p.chunk.Size
		}
	}
	if opened > maxOpened(int64(size)) {
		return nil
	}
	return pieces
}

// putLeaf stores a leaf, whole or else as those pieces, and completes r.
func putLeaf(s Store, k *keys, r *Ref, plain []byte, pieces []piece) error {
	r.Key = k.next()
	if pieces == nil {
		return put(s, r, plain)
	}
	buf := newChunkBuffer()
	defer buf.free()
	if n := freshLength(pieces); n > 0 {
		chunk := Ref{Size: int64(n), Key: k.next()}
		if err := put(s, &chunk, gatherFresh(buf[:0], plain, pieces)); err != nil {
			return err
		}
		placeFresh(pieces, chunk)
	}
	if *r = r.asSplice(spliced); slices.ContainsFunc(pieces, func(p piece) bool { return p.chunk.isSplice() }) {
		*r = r.asSplice(nested)
	}
	return put(s, r, appendSplice(buf[:0], *r, pieces))
}

// putList stores a list, whole or else as those pieces, and completes r.
func putList(s Store, k *keys, r *Ref, entries []Ref, pieces []piece) error {
	r.Key = k.next()
	if pieces == nil {
		return putEntries(s, r, entries)
	}
	if freshLength(pieces) > maxInline {
		chunk := Ref{Level: r.Level, Key: k.next()}
		if err := putEntries(s, &chunk, gatherFresh(nil, entries, pieces)); err != nil {
			return err
		}
		placeFresh(pieces, partOf(chunk))
	}
	var written []piece
	for _, p := range pieces {
		if p.fresh() {
			for _, entry := range entries[p.at:p.end()] {
				written = append(written, piece{chunk: entry})
			}
			continue
		}
		for _, entry := range entries[p.at:p.end()] {
			p.chunk.Size += entry.Size
		}
		written = append(written, p)
	}
	*r = r.asSplice(spliced)
	return put(s, r, appendSplice(nil, *r, written))
}

func putEntries(s Store, r *Ref, entries []Ref) error {
	buf := newChunkBuffer()
	defer buf.free()
	plain := buf[:0]
	for _, entry := range entries {
		plain = AppendRef(plain, entry)
	}
	return put(s, r, plain)
}

// gatherFresh appends the fresh pieces of a node to dst, for one new chunk.
func gatherFresh[T any](dst, node []T, pieces []piece) []T {
	for _, p := range pieces {
		if p.fresh() {
			dst = append(dst, node[p.at:p.end()]...)
		}
	}
	return dst
}

// placeFresh points the fresh pieces at the chunk that they were gathered into.
func placeFresh(pieces []piece, chunk Ref) {
	skip := 0
	for i, p := range pieces {
		if p.fresh() {
			pieces[i].chunk, pieces[i].skip = chunk, skip
			skip += p.n
		}
	}
}
