// Package git reads the few files of a git repository that cannot be synced as mere bytes.
// It follows gitformat-index(5) and git-pack-refs(1), and does no I/O.
package git

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // Only its size is used.
	"crypto/sha256"
	"encoding/binary"
)

// An Index is what a repository's index says, without what it caches about one machine's files.
type Index struct {
	// Staged is a digest of the names, modes and objects that the next commit would have.
	Staged [sha256.Size]byte
	// Tree is the id of the tree that has just those. git notes it at a commit, a checkout or
	// a reset, and empties it when something is staged.
	Tree string
}

const (
	// IndexName is the index's name in a repository's .git.
	IndexName = "index"
	// IndexLock is the file that git writes, and then renames to IndexName.
	IndexLock = IndexName + ".lock"
	// MaxIndex is the size of the largest that is worth reading, which has about a million files.
	MaxIndex = 128 << 20

	indexHeader = 12
	// An entry starts with ten numbers from stat(2), of which only the mode is staged.
	statSize, modeAt = 40, 24
	extendedFlag     = 0x40
)

// ReadIndex reports false for anything but a whole index.
func ReadIndex(b []byte) (Index, bool) {
	if len(b) < indexHeader || string(b[:4]) != "DIRC" {
		return Index{}, false
	} else if x, ok := readIndex(b, sha1.Size); ok { // Only the repository's settings name the hash.
		return x, true
	}
	return readIndex(b, sha256.Size)
}

func readIndex(b []byte, idSize int) (x Index, ok bool) {
	version, entries, staged := binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint32(b[8:]), sha256.New()
	if version < 2 || version > 4 || len(b) < indexHeader+idSize {
		return x, false
	}
	b = b[indexHeader : len(b)-idSize]
	for range entries {
		size := entrySize(b, idSize, version)
		if size == 0 {
			return x, false
		}
		staged.Write(b[modeAt : modeAt+4])
		staged.Write(b[statSize:size])
		b = b[size:]
	}
	for len(b) > 0 {
		if len(b) < 8 || uint64(binary.BigEndian.Uint32(b[4:])) > uint64(len(b)-8) {
			return x, false
		}
		name, data := string(b[:4]), b[8:][:binary.BigEndian.Uint32(b[4:])]
		if name == "TREE" {
			x.Tree = rootTree(data, idSize)
		} else if name[0] < 'A' || name[0] > 'Z' { // It is no cache: a split index has its entries elsewhere.
			staged.Write(b[:8+len(data)])
		}
		b = b[8+len(data):]
	}
	staged.Sum(x.Staged[:0])
	return x, true
}

// entrySize returns zero if b starts with no whole entry.
func entrySize(b []byte, idSize int, version uint32) int {
	name := statSize + idSize + 2
	if len(b) > name && b[name-2]&extendedFlag != 0 {
		name += 2
	}
	for more := version == 4; more && name < len(b); name++ { // how much of the last name to drop
		more = b[name] >= 0x80
	}
	length := bytes.IndexByte(b[min(name, len(b)):], 0)
	size := name + length + 1
	if version < 4 {
		size = (size + 7) &^ 7
	}
	if length < 0 || size > len(b) {
		return 0
	}
	return size
}

// rootTree reads the first node of the cache of trees. A negative count says that it is out of date.
func rootTree(b []byte, idSize int) string {
	counts, id, _ := bytes.Cut(b, []byte("\n"))
	if len(counts) < 2 || counts[0] != 0 || counts[1] == '-' || len(id) < idSize {
		return ""
	}
	return string(id[:idSize])
}
