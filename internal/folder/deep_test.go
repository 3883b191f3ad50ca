package folder

import (
	"encoding/binary"
	"strings"
	"testing"
)

// nest has a device sign directories one inside the other, far past the limit. Their
// ids are in the order that makes placing them dearest.
func nest(d *device, depth int, name string) {
	var parent DirID
	for i := range uint32(depth) {
		id := DirID{1}
		binary.BigEndian.PutUint32(id[1:], i^1)
		d.commit([]Draft{{Meta: Meta{Kind: Dir, Dir: id, Parent: parent, Name: name}}})
		parent = id
	}
}

func TestUndoOfAbsurdlyDeepDirectoriesIsLinear(t *testing.T) {
	owner, thief := pair(t, "f")
	const depth = 3000
	theft := thief.clock + 1
	nest(thief, depth, strings.Repeat("n", MaxName))
	owner.pull(thief)
	size := 0
	owner.do(func(p *Plan) error {
		for _, u := range p.Undo(thief.id, theft) {
			size += len(u.Path)
		}
		return nil
	})
	if size > depth*MaxPath {
		t.Errorf("the report has %d bytes of paths", size)
	}
	if entries, err := reloaded(owner.Tree).List(""); err != nil || len(entries) != 1 {
		t.Errorf("%d entries are left, with error %v", len(entries), err)
	}
}

func BenchmarkLoadDeepDirectories(b *testing.B) {
	d := newDevice(b, "thief")
	nest(d, 100_000, "d")
	for b.Loop() {
		reloaded(d.Tree)
	}
}
