package folder

import (
	"testing"
	"time"
)

func TestChangesMadeApartMerge(t *testing.T) {
	edit := func(d *device) { d.put("f", "edit") }
	move := func(d *device) { d.move("f", "g") }
	chmod := func(d *device) { d.chmod("f", 0o700) }
	remove := func(d *device) { d.remove("f") }
	for name, c := range map[string]struct {
		first, second func(*device)
		want          []string
		mode          uint32
	}{
		"an edit follows a rename":     {edit, move, []string{"g=edit"}, 0o644},
		"a mode joins an edit":         {edit, chmod, []string{"f=edit"}, 0o700},
		"a mode follows a rename":      {move, chmod, []string{"g=old"}, 0o700},
		"a mode keeps nothing alive":   {remove, chmod, nil, 0},
		"a rename outlives a deletion": {remove, move, []string{"g=old"}, 0o644},
		"an edit stays off a link":     {edit, func(d *device) { d.link("f", "g") }, []string{"f=edit", "g=old"}, 0o644},
		"two further names": {
			func(d *device) { d.link("f", "h") }, func(d *device) { d.link("f", "g") }, []string{"f=old", "g=old", "h=old"}, 0o644,
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, lead := range []time.Duration{-time.Hour, time.Hour} {
				a, b := pair(t, "f")
				a.skew = int64(lead)
				c.first(a)
				c.second(b)
				meet(a, b)
				b.want(c.want...)
				for _, e := range walk(t, b.Tree, "") {
					if e.Mode != c.mode {
						t.Errorf("%s has mode %o", e.Path, e.Mode)
					}
				}
			}
		})
	}
}

func TestFileWithAConflictCopyKeepsItsIdentity(t *testing.T) {
	edit := func(d *device, _ string) { d.put("f", "edit") }
	move := func(d *device, _ string) { d.move("f", "g") }
	chmod := func(d *device, _ string) { d.chmod("f", 0o700) }
	for name, c := range map[string]struct {
		first, second func(d *device, copyPath string)
		want          []string
	}{
		"an edit follows a rename":   {move, edit, []string{"g=edit", "f~A=a"}},
		"a mode joins an edit":       {chmod, edit, []string{"f=edit", "f~A=a"}},
		"a mode follows a rename":    {chmod, move, []string{"g=b", "f~A=a"}},
		"both rename it":             {move, move, []string{"g=b", "f~A=a"}},
		"a mode keeps nothing alive": {chmod, func(d *device, _ string) { d.remove("f") }, []string{"f~A=a"}},
		"an edit stays off a link":   {func(d *device, _ string) { d.link("f", "g") }, edit, []string{"f=edit", "g=b", "f~A=a"}},
		"the copy stays deleted":     {move, (*device).remove, []string{"g=b"}},
		"the copy is moved away":     {move, func(d *device, c string) { d.move(c, "h") }, []string{"g=b", "h=a"}},
		"the copy is moved over it":  {move, func(d *device, c string) { d.move(c, "f") }, []string{"g=a"}},
	} {
		t.Run(name, func(t *testing.T) {
			for turn := range 4 {
				a, b := pair(t, "f")
				a.put("f", "a")
				b.wait(time.Second)
				b.put("f", "b")
				meet(a, b)
				copyPath, both := a.copyPath(), []*device{a, b}
				both[turn/2].skew = int64(time.Hour)
				c.first(both[turn%2], copyPath)
				c.second(both[1-turn%2], copyPath)
				meet(a, b)
				if a.want(c.want...); a.ConflictCopies() != nil && a.copyPath() != copyPath {
					t.Errorf("the copy's name changed to %q", a.copyPath())
				}
				a.fromCheckpoint("C").want(c.want...)
			}
		})
	}
}

func TestSaveOfAnOpenFileFollowsARenameThatHasJustArrived(t *testing.T) {
	a, b := pair(t, "f")
	opened := a.stat("f")
	b.move("f", "g")
	a.pull(b)
	a.do(func(p *Plan) error { return p.Put("f", Write{Content: ref("new"), Base: opened, Follow: opened.File}) })
	a.want("g=new")
}

func TestEditAmidTheVersionsOfARenameLetsNoCopyTakeTheName(t *testing.T) {
	for turn := range 4 {
		heard, stale := 1+turn%2, turn >= 2
		a, b := pair(t, "f")
		opened := b.stat("f")
		a.put("f", "a")
		b.wait(time.Second)
		b.put("f", "b")
		meet(a, b)
		before, want := len(a.log), []string{"g=edit", "f~A=a", "g~A=b"}
		if !stale {
			opened, want = b.stat("f"), want[:2]
		}
		a.move("f", "g")
		for _, v := range a.log[before : before+heard] {
			b.receive(v)
		}
		b.do(func(p *Plan) error { return p.Put("f", Write{Content: ref("edit"), Base: opened, Follow: opened.File}) })
		meet(a, b)
		a.want(want...)
	}
}

func TestStraysFollowWhatHasBeenRenamed(t *testing.T) {
	a, laptop := pair(t, "work/f", "work/g", "work/gone/h", "mine")
	laptop.put("work/f", "f2")
	laptop.put("work/g", "g2")
	laptop.put("work/gone/h", "h2")
	laptop.put("work/new/i", "i")
	laptop.link("work/new/i", "j")
	laptop.move("mine", "moved")
	laptop.put("moved", "mine2")
	a.move("work", "done")
	a.move("done/g", "g")
	a.remove("done/gone")
	for range 2 { // The second time there is nothing left to do.
		for _, s := range laptop.Strays() {
			a.do(func(p *Plan) error { return p.Beside(s, func(*Version) bool { return true }) })
		}
	}
	a.put("j", "i2")
	a.want("done/", "done/f=old", "done/f~B=f2", "g=old", "g~B=g2", "done/gone/", "done/gone/h=h2", "done/new/", "done/new/i=i", "j=i2", "mine=old", "moved=mine2")
}

func TestEditDoesNotFollowAnEditorsBackup(t *testing.T) {
	a, b := pair(t, "f")
	b.put("f", "b")
	a.wait(time.Second)
	a.move("f", "f~")
	a.put("f", "a")
	a.remove("f~")
	meet(a, b)
	a.want("f=a", "f~B=b")
}

func TestSettlingAConflictMovesNoOtherSide(t *testing.T) {
	a, b := pair(t, "f")
	a.move("f", "g")
	a.chmod("g", 0o700)
	a.put("g", "a")
	b.wait(time.Second)
	b.put("f", "b")
	meet(a, b)
	a.remove(a.copyPath())
	meet(a, b)
	if b.want("g=b"); b.stat("g").Mode != 0o700 {
		t.Error("the mode went with the copy")
	}
}

func TestCopiesOfARunningMachineChooseDifferentIDs(t *testing.T) {
	a, clone := pair(t, "first")
	clone.ids = a.ids
	a.put("d/x", "x")
	clone.put("e/y", "y")
	meet(a, clone)
	a.want("first=old", "d/", "d/x=x", "e/", "e/y=y")
}

func TestCycleThroughADeletedDirectory(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		kept, deleted := names[0], names[1]
		a, b := pair(t, "a/f", "b/f")
		a.move(kept, deleted+"/"+kept)
		b.move(deleted, kept+"/"+deleted)
		b.remove(kept + "/" + deleted)
		meet(a, b)
		fresh := a.fromCheckpoint("C")
		fresh.ShowOrphans(true)
		fresh.want(a.listing()...)
	}
}

func (d *device) echo(path string) { d.commit([]Draft{d.stat(path).Version.Echo()}) }

func TestEchoLastsAsLongAsItsOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*device)
		want   []string
	}{
		"nothing":           {func(*device) {}, []string{"f=old"}},
		"another echo":      {func(d *device) { d.echo("f"); d.echo("f") }, []string{"f=old"}},
		"an edit":           {func(d *device) { d.put("f", "new") }, []string{"f=new"}},
		"a rename":          {func(d *device) { d.move("f", "g") }, []string{"g=old"}},
		"a deletion":        {func(d *device) { d.remove("f") }, nil},
		"an edited echo":    {func(d *device) { d.echo("f"); d.put("f", "new") }, []string{"f=new"}},
		"a deleted echo":    {func(d *device) { d.echo("f"); d.remove("f") }, nil},
		"a restored delete": {func(d *device) { d.remove("f"); d.restore("f", "") }, []string{"f=old"}},
	} {
		t.Run(name, func(t *testing.T) {
			for side := range 2 { // Either alone must do.
				a, b := pair(t, "f")
				a.echo("f")
				c.change(b)
				both := []*device{a, b}
				both[side].pull(both[1-side])
				both[side].tidy()
				both[side].want(c.want...)
			}
		})
	}
}

func TestUndoSeesThroughAnEcho(t *testing.T) {
	for side := range 2 {
		a, b := pair(t, "deleted", "edited")
		thief := newDevice(t, "thief")
		thief.pull(a)
		since := thief.clock + 1
		a.echo("deleted")
		a.echo("edited")
		thief.remove("deleted")
		thief.put("edited", "junk")
		b.pull([]*device{a, thief}[side])
		meet(b, a, thief)
		b.want("edited=junk")
		b.undo(thief, since)
		meet(a, b)
		a.want("deleted=old", "edited=old")
	}
}
