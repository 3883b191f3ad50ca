package folder

import (
	"slices"
	"testing"
)

// behind returns two devices, of which the first shows earlier versions in place of the second's edits.
func behind(t *testing.T, prepare func(a *device), paths ...string) (a, b *device, do func(func(*Plan) error)) {
	a, b = pair(t, paths...)
	prepare(a)
	meet(a, b)
	old := map[FileID]*Entry{}
	for _, path := range paths {
		old[a.stat(path).File] = a.stat(path)
		b.put(path, "unseen")
	}
	meet(a, b)
	return a, b, func(fn func(*Plan) error) {
		t.Helper()
		a.do(func(p *Plan) error {
			p.Showing(func(e *Entry) {
				if was := old[e.File]; was != nil && e.ConflictOf == "" && textOf(&e.Meta) == "unseen" {
					e.Content, e.Dot, e.Version = was.Content, was.Dot, was.Version
				}
			})
			return fn(p)
		})
	}
}

func TestNoChangeDropsAVersionForWhichAnEarlierStandsIn(t *testing.T) {
	type step = func(*Plan) error
	rm := func(path string) step { return func(p *Plan) error { return p.Remove(path, true) } }
	put := func(path string) step { return func(p *Plan) error { return p.Put(path, Write{Content: ref("mine")}) } }
	mv := func(from, to string) step { return func(p *Plan) error { return p.Rename(from, to, RenameOptions{}) } }
	const kept = "d/f~B=unseen"
	for name, c := range map[string]struct {
		steps []step
		want  []string
	}{
		"rm":         {[]step{rm("d/f")}, []string{kept}},
		"rm -r":      {[]step{rm("d")}, []string{kept}},
		"put":        {[]step{put("d/f")}, []string{"d/f=mine", kept}},
		"rm and put": {[]step{rm("d/f"), put("d/f")}, []string{"d/f=mine", kept}},
		"mv over":    {[]step{put("new"), mv("new", "d/f")}, []string{"d/f=mine", kept}},
		"ln":         {[]step{func(p *Plan) error { return p.Link("d/f", "g", nil) }}, []string{"d/f=unseen", "g=old"}},
		"mv away":    {[]step{mv("d/f", "d/g")}, []string{"d/g=unseen"}},
		"vim":        {[]step{mv("d/f", "d/f~"), put("d/f"), rm("d/f~")}, []string{"d/f=mine", kept}},
		"emacs":      {[]step{mv("d/f", "d/f~"), put("d/f")}, []string{"d/f=mine", "d/f~=old", kept}},
		"restore":    {[]step{func(p *Plan) error { return p.Restore("d/f", "") }}, []string{"d/f=old", kept}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, do := behind(t, func(*device) {}, "d/f")
			for _, s := range c.steps {
				do(s)
			}
			meet(a, b)
			got := slices.DeleteFunc(summary(walk(t, b.Tree, ""), func(e *Entry) string {
				if e.ConflictOf != "" {
					return e.ConflictOf + "~B"
				}
				return e.Path
			}), func(s string) bool { return s == "d/" })
			if slices.Sort(c.want); !slices.Equal(got, c.want) {
				t.Errorf("the folder has %q, want %q", got, c.want)
			}
		})
	}
}

func TestWriterIsWhoGaveTheBytes(t *testing.T) {
	a, b := pair(t, "f", "g")
	b.put("f", "B")
	b.put("g", "B")
	a.wait(1e9)
	a.put("g", "A")
	meet(a, b)
	a.chmod("f", 0o755)
	a.move("f", "moved")
	a.move(a.copyPath(), "g")
	a.put("own", "A")
	for path, want := range map[string]*device{"moved": b, "g": b, "own": a} {
		if got := a.At(DirID{}).Writer(a.stat(path)); got != want.id {
			t.Errorf("%s is by %s", path, nameOf(got))
		}
	}
}
