package folder

import (
	"encoding/binary"
	"strings"
	"testing"

	"lockbox/internal/rules/causal"
)

// nest has a device sign directories one inside the other, far past the limit. Their
// ids are in the order that makes placing them dearest.
func nest(d *device, depth int, name string) {
	var parent DirID
	drafts := make([]Draft, depth)
	for i := range drafts {
		id := DirID{1}
		binary.BigEndian.PutUint32(id[1:], uint32(i^1))
		drafts[i], parent = Draft{Meta: Meta{Kind: Dir, Dir: id, Parent: parent, Name: name}}, id
	}
	d.commit(drafts)
}

func TestUndoOfAbsurdlyDeepDirectoriesIsLinear(t *testing.T) {
	owner, thief := pair(t, "f")
	const depth = 3000
	theft := thief.clock + 1
	nest(thief, depth, strings.Repeat("n", MaxName))
	owner.pull(thief)
	size := 0
	owner.do(func(p *Plan) error {
		p.Undo(thief.id, theft, func(u Undone) { size += len(u.Path) })
		return nil
	})
	if size > depth*MaxPath {
		t.Errorf("the report has %d bytes of paths", size)
	}
	if entries, err := reloaded(owner.Tree).List(""); err != nil || len(entries) != 1 {
		t.Errorf("%d entries are left, with error %v", len(entries), err)
	}
}

func TestFileThatComesAndGoesUnderDeletedDirectoriesIsLinear(t *testing.T) {
	const depth, times = 4*MaxDepth + 2, 50
	d := newDevice(t, "thief")
	nest(d, depth, "d")
	deepest, refs := d.log[depth-1].Dir, make([]causal.Ref, depth)
	for i, v := range d.log {
		refs[depth-1-i] = v.Ref()
	}
	d.commit(Strikes(refs))
	changes := 0
	d.OnChange(func(DirID, string) { changes++ })
	file := Draft{Meta: Meta{Kind: File, Parent: deepest, Name: "f"}}
	for range times {
		v := d.sign(file)
		d.receive(v)
		d.receive(d.sign(Draft{Replaces: []causal.Ref{v.Ref()}}))
	}
	d.commit([]Draft{file})
	d.At(DirID{}).settle()
	if files, _ := d.Count(); files != 1 || changes > 3*depth {
		t.Errorf("%d files, after %d changes to the view", files, changes)
	}
	d.check()
}

func BenchmarkLoadDeepDirectories(b *testing.B) {
	d := newDevice(b, "thief")
	nest(d, 100_000, "d")
	for b.Loop() {
		reloaded(d.Tree)
	}
}
