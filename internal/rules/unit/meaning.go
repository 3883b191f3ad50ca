package unit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
)

// MaxMeaningBytes bounds the files that are worth giving to MeaningOf.
const MaxMeaningBytes = 64 << 20

// A Meaning is a digest of all in a file that a look leaves alone. It is empty if that is not known.
type Meaning string

// MayBeLook reports whether looks rewrite a file of that name, in some unit.
func MayBeLook(name string) bool { return name == "index" || name == "dirstate" }

// MeaningOf returns that of a file that looks rewrite, given its name.
func MeaningOf(name string, data []byte) Meaning {
	var said []byte
	switch name {
	case "index":
		if said = gitIndex(data, 20); said == nil {
			said = gitIndex(data, sha256.Size)
		}
	case "dirstate":
		said = hgDirstate(data)
	}
	if said == nil {
		return ""
	}
	sum := sha256.Sum256(said)
	return Meaning(sum[:16])
}

// gitCaches are the extensions of an index that git can work out again.
var gitCaches = []string{"TREE", "UNTR", "FSMN", "EOIE", "IEOT"}

// gitIndex returns an index without its times, inodes and caches, or nil if its ids are not of that size.
func gitIndex(data []byte, idSize int) []byte {
	const extended, nameMask = 0x4000, 0xfff
	r := compact.NewReader(data)
	magic, version, entries := r.Fixed(4), uint32Of(r), uint32Of(r)
	if string(magic) != "DIRC" || version < 2 || version > 4 {
		return nil
	}
	said, name := binary.BigEndian.AppendUint32(nil, entries), 0
	for ; entries > 0 && r.OK(); entries-- {
		start := r.Len()
		mode, id, flags := r.Fixed(40)[24:28], r.Fixed(idSize), binary.BigEndian.Uint16(r.Fixed(2))
		said = binary.BigEndian.AppendUint16(append(append(said, mode...), id...), flags)
		if flags&extended != 0 {
			said = append(said, r.Fixed(2)...)
		}
		shared := 0
		if version == 4 { // The name starts as the last one does.
			shared = name - gitNumber(r)
		}
		rest := max(0, bytes.IndexByte(data[len(data)-r.Len():], 0))
		said = append(binary.AppendVarint(said, int64(shared)), r.Fixed(rest+1)...)
		if name = shared + rest; shared < 0 || min(name, nameMask) != int(flags&nameMask) {
			return nil
		} else if version < 4 {
			r.Fixed((r.Len() - start) & 7)
		}
	}
	for r.Len() > idSize {
		if kind, body := r.Fixed(4), sized(r); !slices.Contains(gitCaches, string(kind)) {
			said = append(binary.AppendUvarint(append(said, kind...), uint64(len(body))), body...)
		}
	}
	if r.Fixed(idSize); r.Finish() != nil {
		return nil
	}
	return said
}

// gitNumber reads one of git's numbers of up to four bytes.
func gitNumber(r *compact.Reader) (n int) {
	for range 4 {
		b := r.Byte()
		if n = n<<7 | int(b&0x7f); b < 0x80 {
			return n
		}
		n++
	}
	r.Fail()
	return 0
}

// hgDirstate returns the parents and each file's state, or nil if the dirstate is not of the first format.
func hgDirstate(data []byte) []byte {
	const fromOtherParent = 1<<32 - 2 // in place of a size
	r := compact.NewReader(data)
	parents := r.Fixed(40)
	var files [][]byte
	for r.More() {
		state, _, size, _ := r.Byte(), r.Fixed(4), uint32Of(r), r.Fixed(4)
		if state != 'r' && size != fromOtherParent {
			size = 0
		}
		name := sized(r)
		file := binary.BigEndian.AppendUint32([]byte{state}, size)
		files = append(files, append(binary.AppendUvarint(file, uint64(len(name))), name...))
		if !slices.Contains([]byte("narm"), state) {
			return nil
		}
	}
	if !r.OK() || bytes.HasPrefix(data, []byte("dirstate-v2\n")) {
		return nil
	}
	slices.SortFunc(files, bytes.Compare)
	return slices.Concat(parents, bytes.Join(files, nil))
}

func uint32Of(r *compact.Reader) uint32 { return binary.BigEndian.Uint32(r.Fixed(4)) }

// sized reads a length of four bytes, and then so many.
func sized(r *compact.Reader) []byte {
	if n := uint32Of(r); uint64(n) <= uint64(r.Len()) {
		return r.Fixed(int(n))
	}
	r.Fail()
	return nil
}
