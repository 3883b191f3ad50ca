package unit

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // git and Subversion name their objects by it.
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

// Worked is a file of a working tree.
type Worked struct {
	// Path starts at the top of the tree.
	Path  string
	Size  int64
	MTime time.Time
	// Bytes fails if they are not at hand.
	Bytes func() ([]byte, bool)
}

// Records is a Tool's directory. Read gives nil for a file that is not at hand.
type Records interface {
	Has(path string) bool
	Read(path string) []byte
}

// HasOnRecord reports whether the Tool has taken in a file as it now is. One that it filters, as for line ends, may be missed.
func (t Tool) HasOnRecord(file Worked, in Records) bool {
	if t.Tracker == ".hg" { // The end of an entry, in the first format.
		var entry []byte
		for _, n := range []int64{file.Size, file.MTime.Unix(), int64(len(file.Path))} {
			entry = binary.BigEndian.AppendUint32(entry, uint32(n)&(1<<31-1))
		}
		return bytes.Contains(in.Read("dirstate"), append(entry, file.Path...))
	}
	data, ok := file.Bytes()
	if !ok {
		return false
	} else if t.Tracker == ".svn" {
		sum := sha1.Sum(data) //nolint:gosec // as above
		return in.Has(fmt.Sprintf("pristine/%x/%x.svn-base", sum[:1], sum))
	}
	blob, index := append(fmt.Appendf(nil, "blob %d\x00", len(data)), data...), in.Read("index")
	short, long := sha1.Sum(blob), sha256.Sum256(blob) //nolint:gosec // as above
	return bytes.Contains(index, short[:]) || bytes.Contains(index, long[:])
}
