package folder

import "testing"

func TestCarriedDirectoryThatFirstCameAsAHeaderLeavesTheRootAlone(t *testing.T) {
	d := newDevice(t, "A")
	m := Meta{Kind: Dir, Dir: DirID{1}, Name: "old", Mode: 0o755}
	m.SetOrigin(&Origin{Time: 1, Place: Cut{Line: [16]byte{1}, N: 1}, Went: 2})
	v := d.sign(Draft{Meta: m})
	d.Add(&Version{Header: v.Header}, false)
	whole := d.Get(v.Dot)
	whole.Meta = m
	d.Add(whole, true)
	if root, err := d.Lookup(""); err != nil || !root.IsDir() {
		t.Fatalf("the root is of kind %v: %v", root.Kind, err)
	}
}
