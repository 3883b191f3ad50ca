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

// carry writes what an upgrade would for a directory with one file.
func (d *device) carry() {
	dir := Meta{Kind: Dir, Dir: DirID{1}, Name: "d", Mode: 0o755}
	file := Meta{Kind: File, File: FileID{2}, Parent: dir.Dir, Name: "f", Content: ref("old")}
	dir.SetOrigin(&Origin{ID: VersionID{1}, Time: 1, Place: Cut{Line: [16]byte{1}, N: 1}})
	file.SetOrigin(&Origin{ID: VersionID{2}, Time: 1, Place: Cut{Line: [16]byte{2}, N: 1}})
	d.commit([]Draft{{Meta: dir}, {Meta: file}})
}

func TestTwinThatArrivesBetweenPlanningAndWritingIsReplacedToo(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Plan) error
		want   []string
	}{
		"a deletion": {func(p *Plan) error { return p.Remove("d", true) }, nil},
		"an edit":    {func(p *Plan) error { return p.Put("d/f", Write{Content: ref("new")}) }, []string{"d/", "d/f=new"}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, names := range [][2]string{{"A", "B"}, {"B", "A"}} { // Either twin may be the one that is kept.
				a, b := newDevice(t, names[0]), newDevice(t, names[1])
				a.carry()
				b.carry()
				a.do(func(p *Plan) error {
					defer meet(a, b)
					return c.change(p)
				})
				meet(a, b)
				a.want(c.want...)
			}
		})
	}
}
