package protocol

import (
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/folder"
)

const typeLookup, typeFound = 48, 49

// A Lookup asks what the receiver has at a path.
type Lookup struct {
	Number uint64
	Dir    folder.DirID // where Path starts
	Path   string
}

// Found answers the Lookup of that number with a digest of what is there.
type Found struct {
	Number uint64
	Digest [32]byte
}

// AppendLookup appends a Lookup.
func AppendLookup(b []byte, l Lookup) []byte {
	return message(b, typeLookup, func(b []byte) []byte {
		return append(append(binary.AppendUvarint(b, l.Number), l.Dir[:]...), l.Path...)
	})
}

// AppendFound appends the answer to a Lookup.
func AppendFound(b []byte, f Found) []byte {
	return message(b, typeFound, func(b []byte) []byte { return appendID(binary.AppendUvarint(b, f.Number), f.Digest) })
}

func readLookup(r *compact.Reader) Lookup {
	l := Lookup{r.Uvarint(), folder.DirID(r.Fixed(len(folder.DirID{}))), string(r.Rest())}
	if len(l.Path) > folder.MaxPath {
		r.Fail()
	}
	return l
}
