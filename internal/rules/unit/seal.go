package unit

import (
	"bytes"
	"crypto/sha256"
	"strings"
)

// A Seal is what the author of a state says of it. The zero Seal is that of any state from a release that wrote none.
type Seal struct {
	// Lasts says that the directory is a unit in that state, whether or not it has its markers.
	Lasts bool
	// Deleted says that the directory is gone in that state. It is a unit again if anything brings it back.
	Deleted bool
	// Known says that Sum is that of the state's entries.
	Known bool
	Sum   Sum
}

// A Sum stands for a set of entries, and can be kept up to date without reading the rest of them.
type Sum [16]byte

// Toggle adds the entries of another Sum, or takes them out.
func (s *Sum) Toggle(other Sum) {
	for i := range s {
		s[i] ^= other[i]
	}
}

// EqualsWithout reports whether s is other, once any or none of some entries are taken out.
func (s Sum) EqualsWithout(other Sum, entries []Sum) bool {
	// Gaussian elimination: no row has the highest bit of an earlier one.
	var rows []Sum
	reduce := func(x Sum) Sum {
		for _, row := range rows {
			if row.Toggle(x); bytes.Compare(row[:], x[:]) < 0 {
				x = row
			}
		}
		return x
	}
	for i := 0; i < len(entries) && len(entries) <= maxOptional && s != other; i++ {
		rows = append(rows, reduce(entries[i]))
	}
	s.Toggle(other)
	return reduce(s) == Sum{}
}

// maxOptional bounds those entries. With as many as a Sum has bits, some choice of them would give any.
const maxOptional = 64

// sealPrefix ties a seal to its state, since an older release passes fields on to later versions.
func (s *Stamp) sealPrefix() string {
	sum := sha256.Sum256([]byte((&Stamp{Unit: s.Unit, Line: Line{s.Line.End()}}).Encode()))
	return string(sum[:8])
}

const deletedMark = "\x00"

// Encode returns the bytes that docs/formats/meta.md describes.
func (s Seal) Encode(of *Stamp) string {
	switch {
	case s.Deleted:
		return of.sealPrefix() + deletedMark
	case !s.Lasts:
		return ""
	case s.Known:
		return of.sealPrefix() + string(s.Sum[:])
	}
	return of.sealPrefix()
}

// ParseSeal returns the zero Seal unless text is one of that state.
func ParseSeal(text string, of *Stamp) (s Seal) {
	if sum, ok := strings.CutPrefix(text, of.sealPrefix()); ok && (sum == "" || len(sum) == len(s.Sum)) {
		s.Lasts, s.Known = true, copy(s.Sum[:], sum) > 0
	} else {
		s.Deleted = ok && sum == deletedMark
	}
	return s
}
