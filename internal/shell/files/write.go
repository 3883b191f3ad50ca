package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// PutOptions qualify a write.
type PutOptions struct {
	Attrs
	// Base is the version that the writer opened. Any other survives, as a
	// conflict copy. The zero Entry means that the writer saw no file. If Base
	// is nil, the write replaces what is there when it starts.
	Base *Entry
	// Follow is as in folder.Write.
	Follow folder.FileID
	// Exclusive refuses a name that is taken.
	Exclusive bool
	// UnlessSame, Part, Unordered and Fleeting are as in folder.Write.
	UnlessSame, Part, Unordered, Fleeting bool
	// Choose, if set, takes the place of Base.
	Choose Chooser
	// Review is optional, and not for Commit.
	Review Reviewer
	// From is the lease that holds the content given to Commit, if that came from
	// LeaseFor or from a File.
	From *replica.Lease
	// Model is an open file that the editor of that content was told it may resemble.
	Model *File
	// Twin, for Commit, is as in ignored.Intent.
	Twin *Entry
	// Ignored has Commit make a new file an ignored one, whatever the rules say.
	Ignored bool
}

func (o *PutOptions) write(ref content.Ref, key content.Key) folder.Write {
	return folder.Write{Content: ref, Key: key, Attrs: o.Attrs, Base: o.Base, Follow: o.Follow, Exclusive: o.Exclusive, UnlessSame: o.UnlessSame, Part: o.Part, Unordered: o.Unordered, Fleeting: o.Fleeting}
}

// Put saves all that r yields as path, making its parents.
func (f *Folder) Put(ctx context.Context, path string, r io.Reader, opts PutOptions) (Result, error) {
	return f.save(ctx, path, opts, func(l *layer, lease *replica.Lease, old *Entry) (content.Ref, content.Key, error) {
		return l.stream(lease, &source{ctx: ctx, rest: r}, l.basis(old))
	})
}

// Edit saves path as edit leaves it, at a cost in step with the edit. The editor
// starts with opts.Base's bytes, or else with those at path, which may be
// missing, and are fetched first if they are not here. Of two concurrent edits, one becomes a conflict copy.
func (f *Folder) Edit(ctx context.Context, path string, opts PutOptions, edit func(e *content.Editor, size int64) error) (Result, error) {
	base := new(Entry)
	given := opts.Base
	opts.Base = base
	return f.save(ctx, path, opts, func(l *layer, lease *replica.Lease, old *Entry) (content.Ref, content.Key, error) {
		if *base = *old; given != nil {
			*base = *given
			if err := l.view(func(t *folder.Tree) error { return pinBase(t, lease, base) }); err != nil {
				return content.Ref{}, content.Key{}, err
			}
		}
		if base.Content.Stored() && (base.Version == nil || !l.presenceNow(base).Local) {
			if err := lease.Fetch(base); err != nil {
				return content.Ref{}, content.Key{}, err
			}
		}
		e := l.codec.NewEditor(lease, base.Content)
		defer e.Close()
		if err := edit(e, e.Size()); err != nil {
			return content.Ref{}, content.Key{}, err
		}
		return e.Commit()
	})
}

var errBaseGone = errors.New("the version to edit is no longer in history; start from the current one")

func pinBase(t *folder.Tree, lease *replica.Lease, base *Entry) error {
	if base.Version != nil && !hasBody(t, base) {
		return errBaseGone
	}
	lease.PinEntry(base)
	lease.Keep(base)
	return nil
}

// save has encode store content while the file at path is pinned, and commits it.
func (f *Folder) save(ctx context.Context, path string, opts PutOptions, encode func(*layer, *replica.Lease, *Entry) (content.Ref, content.Key, error)) (Result, error) {
	return f.writing(ctx, "save", path, func() (Result, error) {
		place, err := f.ignored.Guess(f.shared.dir, path, f.intent(opts.Base))
		if err != nil {
			return Result{}, err
		}
		likely := f.at(place)
		lease := likely.lease().Until(ctx)
		defer lease.Release()
		old, err := inTree(likely, func(t *folder.Tree) (Entry, error) { return likely.pinExisting(t, lease, path) })
		if err != nil {
			return Result{}, err
		} else if old.IsDir() && opts.Base == nil && !opts.Exclusive {
			return Result{}, syscall.EISDIR
		}
		ref, key, err := encode(likely, lease, &old)
		if err != nil {
			return Result{}, err
		}
		opts.Review.show(lease, ref)
		res, err := f.commit(ctx, path, f.intent(cmp.Or(opts.Base, &old)), lease, opts.write(ref, key), func(l *layer, p *folder.Plan, w folder.Write) error {
			return l.put(p, path, w, &old, opts.Choose)
		})
		if err == nil {
			err = f.foldAround(ctx, path, &res)
		}
		return res, err
	})
}

// CompareRules waits, while the device catches up, until it has the same rules for a new entry
// at path as the members in reach. A folder that is ForPrograms leaves that to its caller.
func (f *Folder) CompareRules(ctx context.Context, path string) error {
	return f.ignored.CompareRules(ctx, f.shared.dir, path)
}

// CheckNew says why a new file at path cannot be saved yet: the rules for it have yet to arrive.
func (f *Folder) CheckNew(path string) error {
	_, err := f.ignored.Guess(f.shared.dir, path, f.intent(&Entry{}))
	return err
}

// LeaseFor returns a store for content that starts as source's, or if that is nil is a new
// file at path. The lease goes to Commit as PutOptions.From.
func (f *Folder) LeaseFor(path string, source *File) *replica.Lease {
	if source != nil {
		return source.lease.Replica().Lease(lane.Urgent)
	} else if place, err := f.ignored.Guess(f.shared.dir, path, f.intent(&Entry{})); err == nil {
		return f.at(place).lease()
	}
	return f.shared.lease()
}

// IgnoredLease is LeaseFor a new file that is to be ignored, whatever the rules say.
func (f *Folder) IgnoredLease() (*replica.Lease, error) {
	r, err := f.ignored.OpenPrivate()
	if err != nil {
		return nil, err
	}
	return r.Lease(lane.Urgent), nil
}

// Ignores reports whether a lease holds the content of an ignored file. A file that has never been written has none.
func (f *Folder) Ignores(lease *replica.Lease) bool {
	return lease != nil && lease.Replica() != f.shared.r
}

// NewEditor returns an editor that writes through a lease from LeaseFor. What is
// ignored is never sent, so programs do not wait for it to be compressed.
func (f *Folder) NewEditor(lease *replica.Lease, base content.Ref) *content.Editor {
	if f.Ignores(lease) {
		return f.shared.codec.NewEditor(content.Uncompressed{Store: lease}, base)
	}
	return f.shared.codec.NewEditor(lease, base)
}

// Commit saves content that was written through a lease, which the caller must
// hold until Commit returns. A nil opts.Base replaces whatever is there. Its Links get the content too.
func (f *Folder) Commit(ctx context.Context, path string, ref content.Ref, key content.Key, opts PutOptions) (Result, error) {
	return f.writing(ctx, "save", path, func() (Result, error) {
		from := cmp.Or(opts.From, f.shared.lease())
		defer from.EndAhead(ref)()
		cut := opts.Model.sharesWith(from, ref)
		to := ignored.Intent{Base: opts.Base, Twin: opts.Twin, Begun: ignored.Side(opts.Ignored)}
		return f.commit(ctx, path, to, from, opts.write(ref, key), func(l *layer, p *folder.Plan, w folder.Write) error {
			err := p.PutThrough(path, w)
			if err == nil && cut && p.Subject >= 0 && l.r == from.Replica() {
				p.Drafts[p.Subject].CutFrom = opts.Model.Version.Ref()
			}
			return err
		})
	})
}

// sharesWith reports whether much of a content that a lease holds is in the file's chunks. The file may be nil.
func (f *File) sharesWith(lease *replica.Lease, ref content.Ref) bool {
	return f != nil && f.Version != nil && f.lease.Replica() == lease.Replica() && lease.Replica().Resembles(ref, f.Content)
}

// commit has plan write w, whose content from holds, on the layer that takes it.
func (f *Folder) commit(ctx context.Context, path string, to ignored.Intent, from *replica.Lease, w folder.Write, plan func(*layer, *folder.Plan, folder.Write) error) (Result, error) {
	if f.Ignores(from) {
		to.Begun = ignored.Private
	}
	return f.writeAt(path, to, func(l *layer) (Result, error) {
		release, err := l.takeIn(from, &w)
		defer release()
		if err != nil {
			return Result{}, err
		}
		return l.apply(lane.Urgent, path, func(p *folder.Plan) error { return plan(l, p, w) })
	})
}

func (f *Folder) intent(base *Entry) ignored.Intent {
	return ignored.Intent{Base: base}
}

// writeAt calls write with the layer that is to take a change at path.
func (f *Folder) writeAt(path string, to ignored.Intent, write func(*layer) (Result, error)) (res Result, err error) {
	err = f.ignored.Write(f.shared.dir, path, to, func(place ignored.Place) (err error) {
		res, err = write(f.at(place))
		return err
	})
	return res, err
}
