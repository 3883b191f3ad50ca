package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

// PutOptions qualify a write.
type PutOptions struct {
	Attrs
	// Base is the version that the writer opened. Any other survives, as a
	// conflict copy. The zero Entry means that the writer saw no file. If Base
	// is nil, the write replaces what is there when it starts.
	Base *Entry
	// Exclusive refuses a name that is taken.
	Exclusive bool
	// Choose, if set, takes the place of Base.
	Choose Chooser
	// From is the lease that holds the content given to Commit, if that came from
	// LeaseFor or from a File.
	From *replica.Lease
}

func (o *PutOptions) write(ref content.Ref, key content.Key) folder.Write {
	return folder.Write{Content: ref, Key: key, Attrs: o.Attrs, Base: o.Base, Exclusive: o.Exclusive}
}

// Put saves all that r yields as path, making its parents.
func (f *Folder) Put(ctx context.Context, path string, r io.Reader, opts PutOptions) (Result, error) {
	return f.save(ctx, path, opts, func(f *Folder, lease *replica.Lease, old *Entry) (content.Ref, content.Key, error) {
		return f.stream(lease, &source{ctx: ctx, rest: r}, f.basis(old))
	})
}

// basis returns the content that a whole new one may share chunks with. One that is
// not all here would leave the new one incomplete.
func (f *Folder) basis(old *Entry) content.Ref {
	if !old.Content.Stored() || !f.Presence(old).Local {
		return content.Ref{}
	}
	return old.Content
}

// stream stores a whole content, which peers may start to receive meanwhile.
func (f *Folder) stream(lease *replica.Lease, r io.Reader, base content.Ref) (ref content.Ref, key content.Key, err error) {
	err = lease.Stream(func(s content.Store) error {
		ref, key, err = f.codec.Write(s, r, base)
		return err
	})
	return ref, key, err
}

// Edit saves path as edit leaves it, at a cost in step with the edit. The editor
// starts with opts.Base's bytes, or else with those at path, which may be
// missing. Of two concurrent edits, one becomes a conflict copy.
func (f *Folder) Edit(ctx context.Context, path string, opts PutOptions, edit func(e *content.Editor, size int64) error) (Result, error) {
	base := new(Entry)
	given := opts.Base
	opts.Base = base
	return f.save(ctx, path, opts, func(f *Folder, lease *replica.Lease, old *Entry) (content.Ref, content.Key, error) {
		if *base = *old; given != nil {
			*base = *given
			if err := f.view(func(t *folder.Tree) error { return pinBase(t, lease, base) }); err != nil {
				return content.Ref{}, content.Key{}, err
			}
		}
		e := f.codec.NewEditor(lease, base.Content)
		defer e.Close()
		if err := edit(e, e.Size()); err != nil {
			return content.Ref{}, content.Key{}, err
		}
		return e.Commit()
	})
}

var errBaseGone = errors.New("the version to edit is no longer in history; start from the current one")

func pinBase(t *folder.Tree, lease *replica.Lease, base *Entry) error {
	if base.Version != nil && !t.Shown.Has(base.Dot) && !t.Past.Has(base.Dot) {
		return errBaseGone
	}
	lease.PinEntry(base)
	return nil
}

// save has encode store content while the file at path is pinned, and commits it.
func (f *Folder) save(ctx context.Context, path string, opts PutOptions, encode func(*Folder, *replica.Lease, *Entry) (content.Ref, content.Key, error)) (Result, error) {
	to := intent{base: opts.Base}
	f, likely, err := f.prepare(ctx, path, to)
	if err != nil {
		return Result{}, pathError("save", path, err)
	}
	lease := likely.Lease().Until(ctx)
	defer lease.Release()
	var old Entry
	err = likely.view(func(t *folder.Tree) (err error) {
		old, err = likely.pinExisting(t, lease, path)
		if old.IsDir() && opts.Base == nil && !opts.Exclusive {
			return syscall.EISDIR
		}
		return err
	})
	if err != nil {
		return Result{}, pathError("save", path, err)
	}
	ref, key, err := encode(likely, lease, &old)
	if err != nil {
		return Result{}, pathError("save", path, err)
	}
	if to.base == nil {
		to.base = &old
	}
	return f.commit(ctx, path, to, lease, opts.write(ref, key), func(f *Folder, p *folder.Plan, w folder.Write) error {
		return f.put(p, path, w, &old, opts.Choose)
	})
}

// commit has plan write w, whose content from holds.
func (f *Folder) commit(ctx context.Context, path string, to intent, from *replica.Lease, w folder.Write, plan func(*Folder, *folder.Plan, folder.Write) error) (Result, error) {
	return f.writeAt(ctx, "save", path, to, func(f *Folder) (Result, error) {
		release, err := f.takeIn(from, &w)
		defer release()
		if err != nil {
			return Result{}, err
		}
		return f.apply(lane.Urgent, path, func(p *folder.Plan) error { return plan(f, p, w) })
	})
}

// pinExisting returns what is at path, or the zero Entry.
func (f *Folder) pinExisting(t *folder.Tree, lease *replica.Lease, path string) (Entry, error) {
	e, err := t.At(f.dir).Lookup(path)
	if errors.Is(err, syscall.ENOENT) {
		return Entry{}, nil
	}
	if e.Content.Stored() {
		lease.PinEntry(&e)
	}
	return e, err
}

// put plans a write that began when old was at path. With no Base, it replaces
// this device's own later writes, as a local disk would, but not a version that
// came from another device meanwhile, which nobody here has seen.
func (f *Folder) put(p *folder.Plan, path string, w folder.Write, old *Entry, choose Chooser) error {
	if choose != nil && !choose.adjust(p, path, &w) {
		return nil
	}
	if w.Base == nil {
		if now, err := p.Lookup(path); err == nil && now.ID != old.ID && now.Author != f.r.Self() {
			w.Base = old
		}
	}
	return p.Put(path, w)
}

// Commit saves content that was written through a Lease, which the caller must
// hold until Commit returns. A nil opts.Base replaces whatever is there.
func (f *Folder) Commit(ctx context.Context, path string, ref content.Ref, key content.Key, opts PutOptions) (Result, error) {
	from := cmp.Or(opts.From, f.Lease())
	return f.commit(ctx, path, intent{base: opts.Base}, from, opts.write(ref, key), func(_ *Folder, p *folder.Plan, w folder.Write) error {
		return p.Put(path, w)
	})
}

// Symlink saves a link at path, making its parents.
func (f *Folder) Symlink(ctx context.Context, path, target string, opts PutOptions) (Result, error) {
	if target == "" {
		return Result{}, pathError("link", path, syscall.EINVAL)
	}
	w := opts.write(content.Ref{}, content.Key{})
	w.Target = target
	return f.create(ctx, "link", path, intent{base: opts.Base}, func(p *folder.Plan) error { return p.Put(path, w) })
}

// Mkdir makes a directory. With parents it behaves as mkdir -p.
func (f *Folder) Mkdir(ctx context.Context, path string, attrs Attrs, parents bool) (Result, error) {
	return f.create(ctx, "make directory", path, intent{dir: true}, func(p *folder.Plan) error { return p.Mkdir(path, attrs, parents) })
}

// Rename moves a file, link or directory, by the rules of rename(2).
func (f *Folder) Rename(ctx context.Context, from, to string, opts RenameOptions) (Result, error) {
	if !f.overlay.idle() {
		res, err := f.overlay.rename(ctx, f, from, to, opts)
		return res, pathError("move "+from+" to", to, err)
	}
	return f.change(ctx, "move "+from+" to", to, func(p *folder.Plan) error {
		return f.doubt(p.Rename(from, to, opts))
	})
}

// Link gives the file or link at from another name, by the rules of link(2). to starts
// from the directory in, unless that is nil.
func (f *Folder) Link(ctx context.Context, from, to string, in *folder.DirID) (Result, error) {
	if !f.overlay.idle() {
		res, err := f.overlay.link(ctx, f, from, to, in)
		return res, pathError("link "+from+" as", to, err)
	}
	return f.change(ctx, "link "+from+" as", to, func(p *folder.Plan) error { return p.Link(from, to, in) })
}

// Remove deletes a file, a link or an empty directory, or with recursive a
// directory and all that is in it.
func (f *Folder) Remove(ctx context.Context, path string, recursive bool) (Result, error) {
	return f.removeAt(ctx, path, recursive, func(f *Folder) (Result, error) { return f.remove(ctx, path, recursive) })
}

func (f *Folder) remove(ctx context.Context, path string, recursive bool) (Result, error) {
	l := lane.Urgent
	if recursive {
		l = lane.Bulk
	}
	return f.changeOn(ctx, l, "remove", path, func(p *folder.Plan) error {
		if e, err := p.Lookup(path); recursive && err == nil && e.IsDir() {
			if err := f.r.Doubt(nil); err != nil {
				return err // what has yet to arrive would stay
			}
		}
		return p.Remove(path, recursive)
	})
}

// Unlink is Remove for one of a run of names. If nothing short of a failing disk
// can stop it, it may call sure ahead of the slow part, with the folder locked.
func (f *Folder) Unlink(ctx context.Context, path string, sure func()) (Result, error) {
	return f.removeAt(ctx, path, false, func(f *Folder) (Result, error) { return f.unlink(ctx, path, sure) })
}

func (f *Folder) unlink(ctx context.Context, path string, sure func()) (Result, error) {
	return f.change(ctx, "remove", path, func(p *folder.Plan) error {
		err := p.Remove(path, false)
		if err == nil && len(p.Drafts) == 1 && p.Drafts[0].IsStrike() && f.r.DeletesInBurst() {
			sure()
		}
		return err
	})
}

// SetAttrs changes attributes.
func (f *Folder) SetAttrs(ctx context.Context, path string, attrs Attrs) (Result, error) {
	f, done := f.holder(ctx, path)
	defer done()
	return f.change(ctx, "set attributes of", path, func(p *folder.Plan) error { return p.SetAttrs(path, attrs) })
}

// A source is content to be saved: head, and then rest. It stops a long copy when
// its context ends.
type source struct {
	ctx  context.Context
	head []byte
	rest io.Reader
}

func (s *source) Read(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if len(s.head) == 0 {
		return s.rest.Read(p)
	}
	n := copy(p, s.head)
	s.head = s.head[n:]
	return n, nil
}

func (s *source) SkipHole() int64 {
	if sparse, ok := s.rest.(content.HoleSkipper); ok && len(s.head) == 0 {
		return sparse.SkipHole()
	}
	return 0
}
