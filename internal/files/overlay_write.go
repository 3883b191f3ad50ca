package files

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

// An intent is what a change means to leave at a path.
type intent struct {
	dir  bool
	base *Entry // as in PutOptions
}

// sideFor returns the side that takes a write at s.
func (o *Overlay) sideFor(f *Folder, s *spot, to intent) side {
	switch {
	case exists(&s.shared):
		// A writer who has seen no shared version there did not mean to share.
		if to.base == nil || s.shared.IsDir() || o.sharedKnows(to.base) {
			return shared
		}
	case exists(&s.private), isAside(s.path) && o.Private() != nil:
		return private
	case to.base != nil && o.sharedKnows(to.base), !to.dir && o.vacancies.has(s.path, o.shared.Now()):
		return shared
	case f.forPrograms && o.inIgnoredDir(s.path):
		return private
	}
	return side(o.rulesIn(parentOf(s.path)).match(s.path, to.dir))
}

func (o *Overlay) sharedKnows(e *Entry) (known bool) {
	if e.Dot.Seq != 0 {
		_ = o.shared.View(func(t *folder.Tree) { known = t.Get(e.Dot) != nil }) // The write reports a failure.
	}
	return known
}

// inIgnoredDir reports whether the directory that name is in has yet to be shared.
func (o *Overlay) inIgnoredDir(name string) (ignored bool) {
	if r := o.Private(); r != nil && parentOf(name) != "" {
		_ = r.View(func(t *folder.Tree) { // The write reports a failure.
			e, _ := t.Lookup(parentOf(name))
			_, mirror := mirrored(&e)
			ignored = e.IsDir() && !mirror
		})
	}
	return ignored
}

// guess returns the side that would take a write now.
func (o *Overlay) guess(f *Folder, path string, to intent) (*Folder, error) {
	defer o.enter()()
	s, err := o.find(f.dir, path)
	if err != nil || o.sideFor(f, &s, to) == shared {
		return o.on(f, shared, &s), nil //nolint:nilerr // The write reports it.
	} else if err := o.openPrivate(); err != nil {
		return nil, err
	}
	return o.on(f, private, &s), nil
}

// prepare settles before a save. It returns f, which then waits no more, and f on
// the side that is likely to take the save.
func (f *Folder) prepare(ctx context.Context, path string, to intent) (settled, likely *Folder, err error) {
	if err := f.settle(ctx); err != nil {
		return nil, nil, err
	}
	settled = new(*f)
	if settled.settled = true; f.overlay.idle() {
		return settled, settled, nil
	}
	likely, err = f.overlay.guess(f, path, to)
	if err == nil && likely.ignoredBy != nil && !f.forPrograms && !f.overlay.rulesIn(parentOf(path)).match(path, false) {
		_ = f.overlay.Publish(ctx) // If that fails, the save says that the file is still ignored.
		likely, err = f.overlay.guess(f, path, to)
	}
	return settled, likely, err
}

// create is change for a plan that makes one entry with no content.
func (f *Folder) create(ctx context.Context, op, path string, to intent, fn func(*folder.Plan) error) (Result, error) {
	return f.writeAt(ctx, op, path, to, func(f *Folder) (Result, error) { return f.apply(lane.Urgent, path, fn) })
}

// writeAt calls write with f on the side that is to take a change at path.
func (f *Folder) writeAt(ctx context.Context, op, path string, to intent, write func(*Folder) (Result, error)) (res Result, err error) {
	o := f.overlay
	if err := f.settle(ctx); err != nil {
		return Result{}, pathError(op, path, err)
	} else if o.idle() {
		res, err = write(f)
		return res, pathError(op, path, err)
	}
	defer o.enter()()
	s, err := o.find(f.dir, path)
	if err == nil {
		on := o.sideFor(f, &s, to)
		if err = o.makeWay(on, parentOf(s.path)); err == nil {
			res, err = write(o.on(f, on, &s))
			o.mender.wrote(on, &res.Entry)
		}
	}
	return res, pathError(op, path, err)
}

// makeWay gives one side the directories down to dir that only the other has.
func (o *Overlay) makeWay(on side, dir string) error {
	if on == private {
		if err := o.openPrivate(); err != nil {
			return err
		}
	}
	if o.Private() == nil || dir == "" {
		return nil
	} else if s, err := o.find(folder.DirID{}, dir); err != nil || s.entry(on).IsDir() {
		return err
	}
	for _, dir := range lineage(dir) {
		s, err := o.find(folder.DirID{}, dir)
		switch from := s.entry(!on); {
		case err != nil:
			return err
		case s.entry(on).IsDir():
		case from.IsDir():
			if _, err := o.graft(on, from); err != nil && !errors.Is(err, syscall.EEXIST) {
				return err
			}
		case exists(s.shown()):
			return syscall.ENOTDIR
		case on == private: // The change may make parents that no rule matches.
			o.publisher.later(rulesSettle)
		}
	}
	return nil
}

// graft makes on one side a directory of the other. It keeps its id, so that
// programs that are inside it notice nothing.
func (o *Overlay) graft(on side, dir *Entry) (Result, error) {
	attrs := attrsOf(dir)
	if on == private {
		attrs.Xattrs = map[string][]byte{mirrorAttr: dir.Dir[:]}
	}
	res, err := o.root(on).apply(lane.Urgent, dir.Path, func(p *folder.Plan) error { return p.Graft(dir.Path, dir.Dir, attrs) })
	if err == nil && on == private {
		o.mender.link(dir.Dir, res.Entry.Dir)
	}
	o.mender.wrote(on, &res.Entry)
	return res, err
}

func attrsOf(e *Entry) Attrs {
	attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: map[string][]byte{}}
	maps.Copy(attrs.Xattrs, e.Xattrs())
	delete(attrs.Xattrs, mirrorAttr)
	return attrs
}

// LeaseFor is Lease for content that starts as source's, or if that is nil is a new
// file at path. The lease goes to Commit as PutOptions.From.
func (f *Folder) LeaseFor(path string, source *File) *replica.Lease {
	if source != nil {
		return source.lease.Replica().Lease(lane.Urgent)
	} else if !f.overlay.idle() {
		if g, err := f.overlay.guess(f, path, intent{base: &Entry{}}); err == nil {
			return g.Lease()
		}
	}
	return f.Lease()
}

// NewEditor returns an editor that writes through a lease from LeaseFor. What is
// ignored is never sent, so programs do not wait for it to be compressed.
func (f *Folder) NewEditor(lease *replica.Lease, base content.Ref) *content.Editor {
	if lease.Replica() != f.r {
		return f.codec.NewEditor(content.Uncompressed{Store: lease}, base)
	}
	return f.codec.NewEditor(lease, base)
}

// takeIn makes a write's content, which from holds, one that f's side holds until
// release is called. It is sealed anew, so that nothing comes along that the file
// once had and has no longer.
func (f *Folder) takeIn(from *replica.Lease, w *folder.Write) (release func(), err error) {
	if from == nil || from.Replica() == f.r || !w.Content.Stored() {
		return func() {}, nil
	}
	lease := f.Lease()
	w.Content, w.Key, err = f.reseal(from, lease, w.Content)
	return lease.Release, err
}

func (f *Folder) reseal(from, to *replica.Lease, ref content.Ref) (content.Ref, content.Key, error) {
	r := content.NewReader(from, ref)
	defer r.Close()
	return f.codec.Write(to, &runs{r: r})
}

// runs reads content in order, and can skip its holes.
type runs struct {
	r  *content.Reader
	at int64
}

func (s *runs) Read(p []byte) (int, error) {
	if s.at >= s.r.Size() {
		return 0, io.EOF
	}
	end, _, err := s.r.Run(s.at)
	if err != nil {
		return 0, err
	}
	n, err := s.r.ReadAt(p[:min(int64(len(p)), end-s.at)], s.at)
	s.at += int64(n)
	return n, err
}

func (s *runs) SkipHole() (n int64) {
	if s.at < s.r.Size() {
		if end, hole, err := s.r.Run(s.at); hole && err == nil {
			n, s.at = end-s.at, end
		}
	}
	return n
}

// vacancyTime bounds the gap between an editor's moving a file aside and making the
// new one, which must stay shared even if a rule matches it.
const vacancyTime = 10 * time.Second

// vacancies is a ring of the paths that programs have last moved shared files from.
type vacancies struct {
	mu   sync.Mutex
	last [16]vacancy
	next int
}

type vacancy struct {
	path string
	at   time.Time
}

func (v *vacancies) add(path string, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.last[v.next], v.next = vacancy{path, now}, (v.next+1)%len(v.last)
}

func (v *vacancies) has(path string, now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.last[:], func(v vacancy) bool { return v.path == path && now.Sub(v.at) < vacancyTime })
}
