package files

import (
	"cmp"
	"context"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// Rename moves a file, link or directory, by the rules of rename(2).
func (f *Folder) Rename(ctx context.Context, from, to string, opts RenameOptions) (Result, error) {
	return f.writing(ctx, "move "+from+" to", to, func() (res Result, err error) {
		m := f.move(from, to, opts.To)
		m.NoReplace, m.Base = opts.NoReplace, opts.Base
		uncovered, err := f.ignored.Rename(m, func(src, dst ignored.Place) (err error) {
			if opts.To = &dst.Dir; src.Side == dst.Side {
				res, err = f.at(src).rename(from, to, opts)
			} else {
				res, err = f.cross(ctx, f.at(src), f.at(dst), &m)
			}
			return err
		})
		if err == nil {
			err = f.In(m.ToDir).foldAround(ctx, to, &res)
		}
		if err != nil || len(uncovered.Dirs) == 0 {
			return res, err
		} else if f.shared.forPrograms { // The mount would stand still while the tree is copied.
			f.outbox.add(uncovered)
			return res, nil
		}
		sent, err := f.outbox.send(ctx, uncovered)
		res.Receipts, res.Entry = append(res.Receipts, sent.Receipts...), Entry{}
		return res, err
	})
}

// WasIgnored reports whether a version is or was that of an ignored file. A rename that has it as its base sends nothing.
func (f *Folder) WasIgnored(version causal.Dot) bool { return f.ignored.WasIgnored(version) }

func (f *Folder) move(from, to string, in *folder.DirID) ignored.Move {
	return ignored.Move{FromDir: f.shared.dir, ToDir: *cmp.Or(in, &f.shared.dir), From: from, To: to, ByProgram: f.shared.forPrograms}
}

// cross moves a file to the other side. Unless it is scratch, it goes from its own only once it is on the disk there.
func (f *Folder) cross(ctx context.Context, source, target *layer, m *ignored.Move) (Result, error) {
	var e Entry
	var here bool
	lease := source.lease()
	defer lease.Release()
	err := source.view(func(t *folder.Tree) (err error) {
		if e, err = source.pinExisting(t, lease, m.From); err == nil && (e.IsDir() || e.Kind == folder.Stub) {
			return syscall.ENOENT
		}
		here = source.local(&e)
		return cmp.Or(err, source.checkCondition(t))
	})
	if err == nil && !here {
		err = source.mayRead(ctx, e)
	}
	if err != nil {
		return Result{}, err
	}
	target.condition, source.condition = nil, nil
	w := folder.Write{Content: e.Content, Target: e.Target(), Attrs: ignored.AttrsOf(&e), Base: m.Base, Exclusive: m.NoReplace}
	if target.ignoredBy != nil {
		ignored.NoteSource(&w.Attrs, &e)
	}
	if use, _ := f.In(m.ToDir).Use(m.To); use.Look {
		w.Meaning, w.OldMeaning = source.meaningAt(ctx, m.From, m.To), target.meaningAt(ctx, m.To, m.To)
	}
	release, err := target.takeIn(lease, &w)
	defer release()
	if err != nil {
		return Result{}, err
	}
	res, err := target.apply(lane.Urgent, m.To, func(p *folder.Plan) error { return p.Put(m.To, w) })
	if use, _ := f.Use(m.From); err == nil && !use.Scratch {
		_, err = f.Wait(ctx, res, replica.Saved, 0)
	}
	if err != nil {
		return Result{}, err
	}
	gone, err := source.apply(lane.Urgent, m.From, func(p *folder.Plan) error { return removeIfStill(p, m.From, &e) })
	res.Receipts = append(res.Receipts, gone.Receipts...)
	return res, err
}

// removeIfStill removes the file at path if it still has e's bytes.
func removeIfStill(p *folder.Plan, path string, e *Entry) error {
	if now, _ := p.Lookup(path); now.File != e.File || now.Content != e.Content || now.Target() != e.Target() {
		return nil
	}
	return p.Remove(path, false)
}
