package folder

import (
	"testing"

	"lockbox/internal/rules/circle"
)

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

// upgradeAfter writes what an upgrade would if A had replaced the file of carry in format 1.
func (d *device) upgradeAfter(name, text string) {
	dir := Meta{Kind: Dir, Dir: DirID{1}, Name: "d", Mode: 0o755}
	old := Meta{Kind: File, File: FileID{3}, Parent: dir.Dir, Name: "f", Content: ref("old")}
	next, place := old, Cut{Line: [16]byte{2}, N: 1}
	next.Name, next.Content = name, ref(text)
	dir.SetOrigin(&Origin{ID: VersionID{1}, Time: 1, Place: Cut{Line: [16]byte{1}, N: 1}})
	next.SetOrigin(&Origin{ID: VersionID{3}, Author: newID("A"), Time: 5, Place: Cut{Line: [16]byte{3}, N: 1}})
	old.SetOrigin(&Origin{ID: VersionID{2}, Time: 1, Place: place, Went: 5, By: Removal{Authors: []circle.DeviceID{newID("A")}, Time: 5}})
	d.commit([]Draft{{Meta: dir}, {Meta: next, Cuts: []Cut{place}}, {Meta: old}})
}

func TestUndoAcrossAnUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		at, edit string
		want     []string
	}{
		"untouched since":     {"f", "", []string{"d/", "d/f=old"}},
		"edited since":        {"f", "d/f", []string{"d/", "d/f=later"}},
		"edited as something": {"g", "d/g", []string{"d/", "d/f=old", "d/g=later"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newDevice(t, "A"), newDevice(t, "B")
			a.upgradeAfter(c.at, "theirs")
			b.carry()
			if meet(a, b); c.edit != "" {
				b.put(c.edit, "later")
			}
			b.undo(a, 3)
			b.want(c.want...)
		})
	}
}

func TestEditAfterAnUpgradeFollowsARenameFromBefore(t *testing.T) {
	for name, c := range map[string]struct {
		text string
		then func(a *device)
		want []string
	}{
		"renamed":             {"old", func(*device) {}, []string{"d/", "d/g=edit"}},
		"renamed and edited":  {"theirs", func(*device) {}, []string{"d/", "d/f=edit", "d/g=theirs"}},
		"edited after it too": {"old", func(a *device) { a.put("d/g", "theirs") }, []string{"d/", "d/f=edit", "d/g=theirs"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, late := newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")
			a.upgradeAfter("g", c.text)
			c.then(a)
			b.carry()
			b.put("d/f", "edit")
			meet(a, b)
			a.want(c.want...)
			late.upgradeAfter("g", c.text)
			meet(a, b, late)
			a.want(c.want...)
		})
	}
}
