package git

import (
	"bytes"
	"compress/zlib"
	"encoding/hex"
	"io"
	"strings"
)

// MaxCommit is the size of the largest commit that is worth reading.
const MaxCommit = 1 << 20

// LoosePath returns the file that has an object unless that is packed, given the text of a ref.
func LoosePath(ref string) (path string, ok bool) {
	id := strings.TrimSuffix(ref, "\n")
	if _, err := hex.DecodeString(id); err != nil || len(id) <= 2 {
		return "", false
	}
	return "objects/" + id[:2] + "/" + id[2:], true
}

// TreeOf returns the tree of a loose commit, in the form of Index.Tree. It is empty for anything else.
func TreeOf(loose []byte) string {
	r, err := zlib.NewReader(bytes.NewReader(loose))
	if err != nil {
		return ""
	}
	start, _ := io.ReadAll(io.LimitReader(r, 128)) // Only the first line counts.
	header, body, _ := strings.Cut(string(start), "\x00tree ")
	line, _, whole := strings.Cut(body, "\n")
	id, err := hex.DecodeString(line)
	if err != nil || !whole || !strings.HasPrefix(header, "commit ") {
		return ""
	}
	return string(id)
}
