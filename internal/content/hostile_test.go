package content

import (
	"bytes"
	"testing"
)

func TestTinyChunksDoNotFillMemory(t *testing.T) {
	s, root := newMemStore(), Ref{Size: 1}
	plain := []byte("x")
	for range 4 {
		if err := put(s, &root, plain); err != nil {
			t.Fatal(err)
		}
		if root.Level < 3 {
			plain = bytes.Repeat(AppendRef(nil, root), maxList)
			root = Ref{Size: root.Size * maxList, Level: root.Level + 1}
		}
	}
	r := NewReader(s, root)
	defer r.Close()
	if _, c, err := r.acquire(0, 1<<19); err != nil || r.load(c) != nil || len(r.cache) > maxCached+aheadGroup {
		t.Errorf("%d chunks are held for one read: %v", len(r.cache), err)
	}
}
