package folder

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
)

func TestAwkwardNames(t *testing.T) {
	a, b := pair(t, "Notes")
	a.move("Notes", "notes")
	all := []string{"X", "x", "\u00e9", "e\u0301", "a b", `"'`, "a\nb", "\x1b[2J", "<script>", "-rf", "\xff\xfe", `a\b`, "..."}
	want := []string{"notes=old"}
	for i, name := range all {
		a.put(name, fmt.Sprint(i))
		want = append(want, fmt.Sprint(name, "=", i))
	}
	meet(a, b)
	b.want(want...)
	for _, name := range all {
		b.remove(name)
	}
	b.want("notes=old")
}

func TestRefusals(t *testing.T) {
	put := func(path string, w Write) func(*Plan) error { return func(p *Plan) error { return p.Put(path, w) } }
	move := func(from, to string) func(*Plan) error {
		return func(p *Plan) error { return p.Rename(from, to, RenameOptions{}) }
	}
	huge := Attrs{Xattrs: map[string][]byte{"user.a": make([]byte, MaxXattrs)}}
	a, _ := pair(t, "d/e/f", "full/f", "f")
	for i, c := range []struct {
		want error
		plan func(*Plan) error
	}{
		{syscall.EISDIR, put("d", Write{})},
		{syscall.EISDIR, put("/", Write{})},
		{syscall.ENOTDIR, put("f/g", Write{})},
		{syscall.EEXIST, put("f", Write{Exclusive: true})},
		{syscall.EINVAL, put("d/../g", Write{})},
		{syscall.EINVAL, put("a\x00", Write{})},
		{syscall.ENAMETOOLONG, put(strings.Repeat("n", 256), Write{})},
		{syscall.E2BIG, put("g", Write{Attrs: huge})},
		{syscall.ENOENT, move("none", "g")},
		{syscall.ENOENT, move("f", "none/g")},
		{syscall.EISDIR, move("f", "d")},
		{syscall.ENOTDIR, move("d", "f")},
		{syscall.ENOTEMPTY, move("d", "full")},
		{syscall.EINVAL, move("d", "d/e/d")},
		{syscall.EBUSY, move("", "g")},
		{syscall.EEXIST, func(p *Plan) error { return p.Rename("f", "d/e/f", RenameOptions{NoReplace: true}) }},
		{syscall.ENOTEMPTY, func(p *Plan) error { return p.Remove("d", false) }},
		{syscall.EBUSY, func(p *Plan) error { return p.Remove("/", true) }},
		{syscall.EEXIST, func(p *Plan) error { return p.Mkdir("d", Attrs{}, false) }},
		{syscall.EEXIST, func(p *Plan) error { return p.Mkdir("f", Attrs{}, true) }},
		{syscall.ENOENT, func(p *Plan) error { return p.Mkdir("x/y", Attrs{}, false) }},
		{syscall.ENOTDIR, func(p *Plan) error { return errors.Join(p.Put("n", Write{}), p.Put("n/x", Write{})) }},
		{syscall.EISDIR, func(p *Plan) error { return errors.Join(p.Put("n/x", Write{}), p.Put("n", Write{})) }},
	} {
		if err := a.try(c.plan); !errors.Is(err, c.want) {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
	}
}

func TestRenameBetweenDirectoriesByID(t *testing.T) {
	a, _ := pair(t, "from/f", "to/f")
	a.put("from/f", "moved")
	p := a.At(a.stat("from").Dir).Plan(a.rand, a.clock)
	if err := p.Rename("f", "f", RenameOptions{To: &a.stat("to").Dir}); err != nil {
		t.Fatal(err)
	}
	a.commit(p.Drafts)
	a.want("from/", "to/", "to/f=moved")
}

func TestOnePlanForManyFiles(t *testing.T) {
	a, _ := pair(t, "f")
	before := len(a.log)
	a.do(func(p *Plan) error {
		return errors.Join(
			p.Mkdir("d", Attrs{}, true),
			p.Put("/d//e/./1", Write{Content: ref("1")}),
			p.Put("d/e/2", Write{Content: ref("2")}),
			p.Put("f", Write{Content: ref("first")}),
			p.Put("f", Write{Content: ref("second")}))
	})
	a.want("d/", "d/e/", "d/e/1=1", "d/e/2=2", "f=second")
	if made := len(a.log) - before; made != 5 {
		t.Errorf("made %d versions, want 5", made)
	}
}

func TestAttributesSurviveEditsAndMoves(t *testing.T) {
	a, b := pair(t)
	mode, mtime := uint32(0o755), int64(12345)
	attrs := Attrs{Mode: &mode, MTime: &mtime, Xattrs: map[string][]byte{"user.tag": []byte("red")}}
	a.do(func(p *Plan) error {
		return errors.Join(p.Put("run", Write{Attrs: attrs}), p.Put("link", Write{Target: "../out"}), p.Mkdir("empty", attrs, false))
	})
	a.put("run", "text")
	a.move("run", "empty/run")
	meet(a, b)
	if e := b.stat("empty/run"); e.Mode != mode || e.MTime == mtime || string(e.Xattrs()["user.tag"]) != "red" {
		t.Errorf("file: %+v", e)
	}
	if e := b.stat("empty"); e.MTime != mtime || len(e.Xattrs()) != 1 {
		t.Errorf("directory: %+v", e)
	}
	if e := b.stat("link"); e.Kind != Symlink || e.Target() != "../out" || e.Size() != 6 {
		t.Errorf("link: %+v", e)
	}
}

func TestNamesThatComeAndGoLeaveNoHead(t *testing.T) {
	a, _ := pair(t)
	for range 100 {
		a.put("lock/pid", "1")
		a.remove("lock")
	}
	if a.tidy(); a.Shown.Len() != 0 || len(a.dirs) != 2 {
		t.Errorf("%d heads and %d directories are left", a.Shown.Len(), len(a.dirs))
	}
}

func TestVersionWaitsForItsContent(t *testing.T) {
	a, b := pair(t, "f")
	a.put("f", "2")
	a.put("f", "3")
	second, third := a.log[1], a.log[2]
	stub := Version{Header: third.Header}
	b.Add(&second, false)
	b.Add(&stub, true)
	b.want("f=old")
	if !b.Outdated(b.stat("f").Version) {
		t.Error("the file is not known to be outdated")
	}
	stub.Meta = third.Meta
	b.Add(&stub, true)
	b.want("f=3")
	b.Show(b.Get(second.Dot))
	b.check()
	b.want("f=3")
	b.wantHistory("f", "3", "2", "old")
}

func TestOrphans(t *testing.T) {
	a, b := pair(t)
	a.put("d/f", "x")
	b.receive(a.log[1])
	b.want()
	b.ShowOrphans(true)
	lost := fmt.Sprintf("lost-%x/", a.log[0].Dir[8:])
	b.want(lost, lost+"f=x")
	b.pull(a)
	b.want("d/", "d/f=x")
}
