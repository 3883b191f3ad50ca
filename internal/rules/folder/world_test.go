package folder

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

// A device stands in for a replica: it gives drafts their headers, and passes
// versions to other devices. A file's text is kept in its Ref.
type device struct {
	testing.TB
	*Tree
	id    circle.DeviceID
	rand  *rand.ChaCha8
	clock int64
	skew  int64 // of the times that it signs
	tip   causal.Dot
	log   []Version // as made
	has   map[VersionID]bool
}

func nameOf(id circle.DeviceID) string { return strings.TrimRight(string(id[:]), "\x00") }

func newTree() *Tree { return NewTree(table.New(table.Config{}), Hooks{DeviceName: nameOf}) }

func newDevice(tb testing.TB, name string) *device {
	d := &device{
		TB: tb, id: newID(name), Tree: newTree(), rand: rand.NewChaCha8(sha256.Sum256([]byte(name))),
		clock: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(),
		has:   map[VersionID]bool{},
	}
	d.hooks.Self = d.id
	return d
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
	d.split()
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
	for _, draft := range slices.Concat(drafts, d.CutsAfter(drafts)) {
		v := d.sign(draft)
		if !v.Strike {
			if err := ParseMeta(AppendMeta(nil, &draft.Meta), &v.Meta); err != nil || len(v.Replaces) > causal.MaxRefs {
				d.Fatalf("planned an invalid version: %+v, %v", draft, err)
			}
		}
		d.receive(v)
	}
	d.Settle()
}

func (d *device) sign(draft Draft) Version {
	if d.tip.Seq%causal.MaxSeq == 0 {
		d.tip = causal.Dot{}
		_, _ = d.rand.Read(d.tip.Chain[:])
	}
	d.tip.Seq++
	d.clock++
	h := causal.Header{
		Author: d.id, Dot: d.tip, Time: d.clock + d.skew, Strike: draft.IsStrike(),
		Intent: draft.Intent, Undoes: draft.Undoes,
		Repeats: draft.Repeats, Replaces: draft.Replaces, Needs: slices.Concat(draft.Needs, d.Needs(&draft)),
	}
	_, _ = d.rand.Read(h.ID[:])
	return Version{Header: h, Meta: draft.Meta}
}

// tidy does the chores, and reports whether that wrote anything.
func (d *device) tidy() bool {
	before := len(d.log)
	d.split()
	for rounds := 0; d.HasChores(); rounds++ {
		if d.commit(d.Chores()); rounds > 100 {
			d.Fatal("the chores never end")
		}
	}
	return len(d.log) > before
}

// reloaded returns the Tree that the next run would have.
func reloaded(t *Tree) *Tree {
	next := NewTree(t.rows, t.hooks)
	next.crowd = t.crowd
	next.Load(compact.NewReader(t.Save(nil)))
	return next
}

func (d *device) check() {
	if err := Check(d.Tree); err != nil {
		d.Helper()
		d.Fatal(err)
	}
}

func (d *device) receive(v Version) {
	if d.has[v.ID] {
		return
	}
	d.has[v.ID] = true
	d.log = append(d.log, v)
	d.SetNow(d.clock)
	d.Add(&v, true)
}

func (d *device) pull(from *device) {
	d.clock = max(d.clock, from.clock)
	for _, v := range from.log {
		d.receive(v)
	}
	d.Settle()
}

// meet brings devices into step, lets them tidy up, and checks that they then agree.
func meet(devices ...*device) {
	first := devices[0]
	first.Helper()
	for rounds, busy := 0, true; busy; rounds++ {
		for _, d := range devices {
			first.pull(d)
		}
		busy = false
		for _, d := range slices.Backward(devices) {
			d.pull(first)
			busy = d.tidy() || busy
		}
		if rounds > 20 {
			first.Fatal("the chores never end")
		}
	}
	for _, d := range devices {
		if d.check(); !slices.Equal(details(d, d.Tree), details(d, first.Tree)) {
			d.Fatalf("devices disagree:\n%q\n%q", details(d, d.Tree), details(d, first.Tree))
		}
	}
}

// details lists all that a user can see.
func details(tb testing.TB, t *Tree) []string {
	tb.Helper()
	var out []string
	for _, e := range walk(tb, t, "") {
		out = append(out, fmt.Sprintf("%s=%s %o %d %v %.4s", e.Path, textOf(&e.Meta), e.Mode, e.MTime%1e6, e.Xattrs(), e.ID))
	}
	return out
}

// story lists the versions that d has, for the report of a failure.
func (d *device) story() (s string) {
	for _, v := range d.log {
		s += fmt.Sprintf("%v %s kind %d role %d rank %d moves %d id %.2x at %.2x/%s=%s replaces", v.Dot, nameOf(v.Author), v.Kind, v.Role, v.Rank, v.Moves,
			sha256.Sum256(new(v.object().id)[:]), sha256.Sum256(v.Parent[:]), v.Name, textOf(&v.Meta))
		for _, ref := range v.Replaces {
			s += " " + ref.String()
		}
		s += "\n"
	}
	return s
}

func (d *device) link(from, to string) { d.do(func(p *Plan) error { return p.Link(from, to, nil) }) }

func (d *device) chmod(path string, mode uint32) {
	d.do(func(p *Plan) error { return p.SetAttrs(path, Attrs{Mode: &mode}) })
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
	for _, k := range r.Judge(d.Keepsakes(), d.clock, d.id).Expired {
		d.Expire(d.Get(k.Dot))
	}
	d.Prune(func() {})
}

// fromCheckpoint returns a new device that is given only what d shows.
func (d *device) fromCheckpoint(name string) *device {
	fresh, dead := newDevice(d.TB, name), d.Past.Union(d.Stubs)
	fresh.clock, fresh.hooks.Forgotten = d.clock, dead.Has
	for _, v := range d.log {
		if fresh.has[v.ID] = dead.Has(v.Dot); !fresh.has[v.ID] {
			fresh.receive(v)
		}
	}
	return fresh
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
		if got, err := t.Lookup(e.Path); err != nil || !reflect.DeepEqual(got, e) {
			tb.Fatalf("%q is listed as %+v, but looks up as %+v, %v", e.Path, e, got, err)
		}
		if e.Version != nil && len(t.headsOf(e.Version.File).names()) < 2 && t.Path(e.Version) != e.Path {
			tb.Fatalf("%q has the path %q", e.Path, t.Path(e.Version))
		}
		if all = append(all, e); e.IsDir() {
			all = append(all, walk(tb, t, e.Path)...)
		}
	}
	return all
}

func summary(entries []Entry, path func(*Entry) string) (out []string) {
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
	return summary(walk(d, d.Tree, ""), func(e *Entry) string { return e.Path })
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
	if got := summary(walk(d, d.Tree, ""), shortPath); !slices.Equal(got, want) {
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

func (t *Tree) ConflictCopies() (copies []Entry) {
	t.At(DirID{}).EachConflictCopy(func(e Entry) { copies = append(copies, e) })
	return SortEntries(copies)
}
