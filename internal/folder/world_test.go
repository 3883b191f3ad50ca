package folder

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	"unique"

	"lockbox/internal/circle"
	"lockbox/internal/content"
)

// A device stands in for a replica: it gives drafts their headers, and passes
// versions to other devices. A file's text is kept in its Ref.
type device struct {
	testing.TB
	*Tree
	id     circle.DeviceID
	rand   *rand.ChaCha8
	clock  int64
	skew   int64 // of the times that it signs
	seq    uint64
	own    map[LineID]bool
	vacant []Place   // the ends of its lines that it has linked to
	log    []Version // as made, without links
	has    map[VersionID]bool
}

func nameOf(id circle.DeviceID) string { return strings.TrimRight(string(id[:]), "\x00") }

func newDevice(tb testing.TB, name string) *device {
	return &device{
		TB: tb, id: newID(name), Tree: NewTree(nameOf), rand: rand.NewChaCha8(sha256.Sum256([]byte(name))),
		clock: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(),
		own:   map[LineID]bool{}, has: map[VersionID]bool{},
	}
}

func newID(name string) (id circle.DeviceID) {
	copy(id[:], name)
	return id
}

// pair returns two devices that both hold the given files.
func pair(t *testing.T, paths ...string) (a, b *device) {
	a, b = newDevice(t, "A"), newDevice(t, "B")
	for _, path := range paths {
		a.put(path, "old")
	}
	meet(a, b)
	return a, b
}

func ref(text string) content.Ref {
	sum := sha256.Sum256([]byte(text))
	r := content.Ref{ID: sum, Sum: [16]byte(sum[:16]), Size: int64(len(text))}
	copy(r.Key[:], text)
	return r
}

func textOf(m *Meta) string { return strings.TrimRight(string(m.Content.Key[:]), "\x00") }

func (d *device) wait(span time.Duration) { d.clock += int64(span) }

func (d *device) try(fn func(*Plan) error) error {
	p := d.At(DirID{}).Plan(d.rand, d.clock)
	if err := fn(p); err != nil {
		return err
	}
	d.commit(p.Drafts)
	return nil
}

func (d *device) do(fn func(*Plan) error) {
	if err := d.try(fn); err != nil {
		d.Helper()
		d.Fatal(err)
	}
}

func (d *device) commit(drafts []Draft) {
	for _, draft := range drafts {
		if err := draft.Validate(); err != nil {
			d.Fatalf("planned an invalid version: %v", err)
		}
		d.seq++
		d.clock++
		h := Header{Author: unique.Make(d.id), Seq: d.seq, Time: d.clock + d.skew, Replaces: draft.Replaces}
		_, _ = d.rand.Read(h.ID[:])
		placed := false
		if r := h.Replaces; len(r) == 0 && len(d.vacant) > 0 && draft.Kind == File {
			h.Place, placed = d.vacant[0].NextStretch()
			d.vacant = d.vacant[1:]
		} else if len(r) > 0 && d.own[r[0].Line] && d.Tip(r[0].Line) == r[0].N && !d.Replaced(r[0]) {
			if h.Place, placed = r[0].Next(); placed {
				h.Replaces = r[1:]
			}
		}
		if !placed {
			h.Place = Place{NewLine(d.id, 0, [8]byte(h.ID[:])), 1}
			d.own[h.Place.Line] = true
		}
		v := Version{Header: h, Meta: draft.Meta}
		if v.Vacates() && d.Tip(h.Replaces[0].Line) == h.Replaces[0].N && !d.Replaced(h.Replaces[0]) {
			d.vacant = append(d.vacant, h.Replaces[0])
		}
		d.receive(v)
	}
}

func (d *device) receive(v Version) {
	if d.has[v.ID] {
		return
	}
	d.has[v.ID] = true
	d.log = append(d.log, v)
	d.SetNow(d.clock)
	d.Add(&v)
	d.Show(&v)
}

func (d *device) pull(from *device) {
	d.clock = max(d.clock, from.clock)
	for _, v := range from.log {
		d.receive(v)
	}
}

// meet brings devices into step, and checks that they then agree.
func meet(devices ...*device) {
	first := devices[0]
	first.Helper()
	for _, d := range devices {
		first.pull(d)
	}
	for _, d := range devices {
		if d.pull(first); !slices.Equal(d.listing(), first.listing()) {
			d.Fatalf("devices disagree:\n%q\n%q", d.listing(), first.listing())
		}
	}
}

func (d *device) put(path, text string) { d.putOver(path, text, nil) }

func (d *device) putOver(path, text string, base *Entry) {
	d.do(func(p *Plan) error { return p.Put(path, Write{Content: ref(text), Base: base}) })
}

func (d *device) mkdir(path string) {
	d.Helper()
	d.do(func(p *Plan) error { return p.Mkdir(path, Attrs{}, true) })
}

func (d *device) move(from, to string) {
	d.do(func(p *Plan) error { return p.Rename(from, to, RenameOptions{}) })
}

func (d *device) remove(path string) {
	d.Helper()
	d.do(func(p *Plan) error { return p.Remove(path, true) })
}

func (d *device) restore(path, id string) {
	d.Helper()
	d.do(func(p *Plan) error { return p.Restore(path, id) })
}

func (d *device) stat(path string) *Entry {
	d.Helper()
	e, err := d.Lookup(path)
	if err != nil {
		d.Fatalf("%q: %v; the folder has %q", path, err, d.listing())
	}
	return &e
}

func (d *device) sweep(r Retention) {
	for _, v := range d.Expired(d.clock, r, d.id) {
		d.Forget(v)
	}
	d.DropLinks(func(_, _ *Version) bool { return true })
}

// copyPath returns the path of the only conflict copy.
func (d *device) copyPath() string {
	d.Helper()
	copies := d.ConflictCopies()
	if len(copies) != 1 {
		d.Fatalf("want one conflict copy in %q", d.listing())
	}
	return copies[0].Path
}

// walk lists the whole view, checking that each name is unique, in order, and
// leads to what was listed.
func walk(tb testing.TB, t *Tree, path string) (all []Entry) {
	tb.Helper()
	entries, err := t.List(path)
	if err != nil {
		tb.Fatalf("listing %q: %v", path, err)
	}
	for i, e := range entries {
		if i > 0 && entries[i-1].Name >= e.Name {
			tb.Fatalf("%q is listed after %q", e.Name, entries[i-1].Name)
		}
		if got, err := t.Lookup(e.Path); err != nil || got != e {
			tb.Fatalf("%q is listed as %+v, but looks up as %+v, %v", e.Path, e, got, err)
		}
		if e.Version != nil && t.Path(e.Version) != e.Path {
			tb.Fatalf("%q has the path %q", e.Path, t.Path(e.Version))
		}
		if all = append(all, e); e.IsDir() {
			all = append(all, walk(tb, t, e.Path)...)
		}
	}
	return all
}

func describe(entries []Entry, path func(*Entry) string) (out []string) {
	for _, e := range entries {
		if e.IsDir() {
			out = append(out, e.Path+"/")
		} else {
			out = append(out, path(&e)+"="+textOf(&e.Meta))
		}
	}
	slices.Sort(out)
	return out
}

func (d *device) listing() []string {
	d.Helper()
	return describe(walk(d, d.Tree, ""), func(e *Entry) string { return e.Path })
}

// shortPath writes a conflict copy of f by A as "f~A".
func shortPath(e *Entry) string {
	if e.ConflictOf != "" {
		return fmt.Sprintf("%s~%s", e.ConflictOf, nameOf(e.Author))
	}
	return e.Path
}

// want checks the whole view: "dir/", "file=text" and "file~Author=text".
func (d *device) want(want ...string) {
	d.Helper()
	slices.Sort(want)
	if got := describe(walk(d, d.Tree, ""), shortPath); !slices.Equal(got, want) {
		d.Fatalf("the folder has\n%q, want\n%q", got, want)
	}
}

func (d *device) wantHistory(path string, want ...string) {
	d.Helper()
	history, err := d.At(DirID{}).History(path)
	var got []string
	for _, r := range history {
		if r.Kind == Deleted {
			got = append(got, "deleted")
		} else {
			got = append(got, textOf(&r.Meta))
		}
	}
	if err != nil || !slices.Equal(got, want) {
		d.Fatalf("history of %s is %q, %v; want %q", path, got, err, want)
	}
}
