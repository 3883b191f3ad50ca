package files

import (
	"context"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// Symlink saves a link at path, making its parents.
func (f *Folder) Symlink(ctx context.Context, path, target string, opts PutOptions) (Result, error) {
	if target == "" {
		return Result{}, pathError("link", path, syscall.EINVAL)
	}
	w := opts.write(content.Ref{}, content.Key{})
	w.Target = target
	return f.writing(ctx, "link", path, func() (Result, error) {
		return f.overlay.create(&f.shared, path, intent{base: opts.Base}, func(p *folder.Plan) error { return p.Put(path, w) })
	})
}

// Mkdir makes a directory. With parents it behaves as mkdir -p.
func (f *Folder) Mkdir(ctx context.Context, path string, attrs Attrs, parents bool) (Result, error) {
	return f.writing(ctx, "make directory", path, func() (Result, error) {
		return f.overlay.create(&f.shared, path, intent{dir: true}, func(p *folder.Plan) error { return p.Mkdir(path, attrs, parents) })
	})
}

// Rename moves a file, link or directory, by the rules of rename(2).
func (f *Folder) Rename(ctx context.Context, from, to string, opts RenameOptions) (Result, error) {
	return f.writing(ctx, "move "+from+" to", to, func() (Result, error) { return f.overlay.rename(ctx, &f.shared, from, to, opts) })
}

// Link gives the file or link at from another name, by the rules of link(2). to starts
// from the directory in, unless that is nil.
func (f *Folder) Link(ctx context.Context, from, to string, in *folder.DirID) (Result, error) {
	return f.writing(ctx, "link "+from+" as", to, func() (Result, error) { return f.overlay.link(&f.shared, from, to, in) })
}

// Remove deletes a file, a link or an empty directory, or with recursive a
// directory and all that is in it.
func (f *Folder) Remove(ctx context.Context, path string, recursive bool) (Result, error) {
	return f.writing(ctx, "remove", path, func() (Result, error) {
		return f.overlay.remove(&f.shared, path, recursive, func(l *layer) (Result, error) { return l.remove(path, recursive) })
	})
}

// Unlink is Remove for one of a run of names. If nothing short of a failing disk
// can stop it, it may call sure ahead of the slow part, with the folder locked.
func (f *Folder) Unlink(ctx context.Context, path string, sure func()) (Result, error) {
	unlink := func(l *layer) (Result, error) {
		return l.apply(lane.Urgent, path, func(p *folder.Plan) error {
			err := p.Remove(path, false)
			if err == nil && len(p.Drafts) == 1 && p.Drafts[0].IsStrike() && l.r.DeletesInBurst() {
				sure()
			}
			return err
		})
	}
	return f.writing(ctx, "remove", path, func() (Result, error) { return f.overlay.remove(&f.shared, path, false, unlink) })
}

// SetAttrs changes attributes.
func (f *Folder) SetAttrs(ctx context.Context, path string, attrs Attrs) (Result, error) {
	return f.writing(ctx, "set attributes of", path, func() (Result, error) {
		l, done := f.overlay.holder(&f.shared, path)
		defer done()
		return l.setAttrs(path, attrs)
	})
}
