package files

import (
	"context"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// Symlink saves a link at path, making its parents.
func (f *Folder) Symlink(ctx context.Context, path, target string, opts PutOptions) (Result, error) {
	if target == "" {
		return Result{}, pathError("link", path, syscall.EINVAL)
	}
	w := opts.write(content.Ref{}, content.Key{})
	w.Target = target
	return f.writing(ctx, "link", path, func() (Result, error) {
		return f.create(path, f.intent(opts.Base), func(p *folder.Plan) error { return p.Put(path, w) })
	})
}

// Mkdir makes a directory. With parents it behaves as mkdir -p.
func (f *Folder) Mkdir(ctx context.Context, path string, attrs Attrs, parents bool) (Result, error) {
	return f.writing(ctx, "make directory", path, func() (Result, error) {
		return f.create(path, ignored.Intent{Dir: true}, func(p *folder.Plan) error { return p.Mkdir(path, attrs, parents) })
	})
}

// create makes one entry that has no content.
func (f *Folder) create(path string, to ignored.Intent, plan func(*folder.Plan) error) (Result, error) {
	return f.writeAt(path, to, func(l *layer) (Result, error) {
		return l.apply(lane.Urgent, path, plan)
	})
}

// remove calls remove with each layer that has something to delete at path.
func (f *Folder) remove(path string, recursive bool, remove func(*layer) (Result, error)) (res Result, err error) {
	condition := f.shared.condition // It concerns what shows, which goes first.
	err = f.ignored.Remove(ignored.Removal{Dir: f.shared.dir, Name: path, Recursive: recursive, ByProgram: f.shared.forPrograms, Program: f.shared.program}, func(place ignored.Place) error {
		l := f.at(place)
		l.condition, condition = condition, nil
		gone, err := remove(l)
		res.add(&gone)
		return err
	})
	return res, err
}

// Remove deletes a file, a link or an empty directory, or with recursive a
// directory and all that is in it.
func (f *Folder) Remove(ctx context.Context, path string, recursive bool) (Result, error) {
	return f.writing(ctx, "remove", path, func() (Result, error) {
		return f.remove(path, recursive, func(l *layer) (Result, error) { return l.remove(path, recursive) })
	})
}

// Unlink is Remove for one of a run of names. If nothing short of a failing disk
// can stop it, it may call sure ahead of the slow part, with the folder locked.
func (f *Folder) Unlink(ctx context.Context, path string, sure func()) (Result, error) {
	unlink := func(l *layer) (Result, error) {
		return l.apply(lane.Urgent, path, func(p *folder.Plan) error {
			err := l.planRemoval(p, path, false)
			if err == nil && len(p.Drafts) == 1 && p.Drafts[0].IsStrike() && l.r.DeletesInBurst() && l.meetsCondition(p) {
				sure()
			}
			return err
		})
	}
	return f.writing(ctx, "remove", path, func() (Result, error) { return f.remove(path, false, unlink) })
}

// SetAttrs changes attributes.
func (f *Folder) SetAttrs(ctx context.Context, path string, attrs Attrs) (Result, error) {
	return f.writing(ctx, "set attributes of", path, func() (Result, error) {
		l, done := f.holder(path)
		defer done()
		return l.setAttrs(path, attrs)
	})
}
