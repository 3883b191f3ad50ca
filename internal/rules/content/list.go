package content

import (
	"fmt"
	"slices"
	"sync"

	"lockbox/internal/base/compact"
)

var errBadEntry = fmt.Errorf("%w: an entry does not fit its list", ErrMalformed)

// Children opens the chunk of a Ref above level 0, and returns the Refs that
// its bytes depend on, holes included. Their Levels are lower than its own.
// sealed is untrusted, and is left unchanged.
//
// Two Refs can name different parts of one chunk, and so have different
// children. A walk that skips what it has seen must compare Refs, not IDs.
func Children(r Ref, sealed []byte) ([]Ref, error) {
	all, err := Entries(r, sealed)
	if !r.isSplice() {
		return all, err
	}
	var refs []Ref
	for _, child := range all {
		if !slices.Contains(refs, child) {
			refs = append(refs, child)
		}
	}
	return refs, err
}

// IsLeaf reports whether r is no list. A spliced leaf has children all the same, which may be larger than itself.
func (r Ref) IsLeaf() bool { return r.height() == 0 }

// Entries is Children with any repeats. Those of a list tile its bytes, in order.
func Entries(r Ref, sealed []byte) ([]Ref, error) {
	buf := newChunkBuffer()
	defer buf.free()
	plain, err := open(r, append(buf[:0], sealed...), buf)
	if err != nil {
		return nil, err
	}
	if !r.isSplice() {
		return parseList(r, plain)
	}
	pieces, err := parseSplice(r, plain)
	var refs []Ref
	for _, p := range pieces {
		refs = append(refs, p.chunk)
	}
	return refs, err
}

// parseList returns the entries that r names in a whole list.
func parseList(r Ref, plain []byte) ([]Ref, error) {
	entries, err := parseEntries(r, plain)
	if err != nil {
		return nil, err
	}
	return r.among(entries)
}

func parseEntries(list Ref, plain []byte) ([]Ref, error) {
	const usualRef = 84
	entries := make([]Ref, 0, min(len(plain)/usualRef+1, maxList))
	for in := compact.NewReader(plain); in.More(); {
		r, err := ReadRef(in)
		if err != nil {
			return nil, err
		}
		if !r.fits(list) || len(entries) == maxList {
			return nil, errBadEntry
		}
		entries = append(entries, r)
	}
	return entries, nil
}

func (r Ref) fits(list Ref) bool {
	return r.Size > 0 && r.form != part && r.height()+1 == list.height()
}

// among returns those of a list's entries that r names, which are all of them
// unless it is a part. Tiny ones are refused, so that the chunks that a read
// opens are in step with its bytes.
func (r Ref) among(entries []Ref) ([]Ref, error) {
	entries = entries[min(int(r.skip), len(entries)):]
	left := r.Size
	for i, e := range entries {
		if left -= e.Size; left == 0 && (r.form == part || i == len(entries)-1) {
			return entries[:i+1], nil
		}
		if left <= 0 || !e.mayPrecede() {
			return nil, errBadEntry
		}
	}
	return nil, fmt.Errorf("%w: a list is %d bytes short", ErrMalformed, left)
}

// A list is a node's entries, and the pieces of whole lists that hold them.
type list struct {
	entries []Ref
	pieces  []piece
}

// lists opens lists, and keeps those opened lately. It is safe for concurrent use.
type lists struct {
	store Store
	mu    sync.Mutex
	cache map[Ref]list
}

// maxCachedLists, at about 4 KiB each, spans half a gigabyte of data.
const maxCachedLists = 256

func (ls *lists) open(r Ref) (list, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l, ok := ls.cache[r]; ok {
		return l, nil
	}
	l, err := getList(ls.store, r)
	if err != nil {
		return list{}, err
	}
	if ls.cache == nil || len(ls.cache) == maxCachedLists {
		ls.cache = make(map[Ref]list)
	}
	ls.cache[r] = l
	return l, nil
}

func getList(s Store, r Ref) (l list, err error) {
	buf := newChunkBuffer()
	defer buf.free()
	plain, err := get(s, r, buf)
	if err != nil {
		return list{}, err
	}
	if !r.isSplice() {
		l.entries, err = parseList(r, plain)
		l.pieces = []piece{{chunk: r, skip: int(r.skip), n: len(l.entries)}}
		return l, err
	}
	pieces, err := parseSplice(r, plain)
	if err != nil {
		return list{}, err
	}
	opened := map[chunkName][]Ref{}
	for _, p := range pieces {
		if p.chunk.form != part {
			l.entries = append(l.entries, p.chunk)
			continue
		}
		all, ok := opened[nameOf(p.chunk)]
		if !ok {
			if plain, err = get(s, p.chunk, buf); err != nil {
				return list{}, err
			}
			if all, err = parseEntries(p.chunk, plain); err != nil {
				return list{}, err
			}
			opened[nameOf(p.chunk)] = all
		}
		some, err := p.chunk.among(all)
		if err != nil || len(l.entries)+len(some) > maxList {
			return list{}, errBadEntry
		}
		p.at, p.n = len(l.entries), len(some)
		l.entries, l.pieces = append(l.entries, some...), append(l.pieces, p)
	}
	if _, err := r.among(l.entries); err != nil || len(l.entries) > maxList {
		return list{}, errBadEntry
	}
	return l, nil
}
