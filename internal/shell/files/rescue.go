package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/ignored"
)

// HasNoPlace reports whether an error says that a path leads to no file, and can take none.
func HasNoPlace(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG}, func(errno error) bool { return errors.Is(err, errno) })
}

// CommitSomewhere is Commit for bytes whose writer cannot try again. If their place
// is gone they are saved in the root, with "rescued" in the name.
func (f *Folder) CommitSomewhere(ctx context.Context, name string, ref content.Ref, key content.Key, opts PutOptions) (Result, error) {
	res, err := f.Commit(ctx, name, ref, key, opts)
	if !HasNoPlace(err) {
		return res, err
	}
	place, err := f.ignored.Guess(f.shared.dir, name, f.intent(opts.Base))
	if err != nil {
		return Result{}, err
	}
	stays := place.Side == ignored.Private || opts.Ignored || opts.From != nil && f.Ignores(opts.From)
	opts.Base, opts.Follow = &Entry{}, folder.FileID{}
	return f.In(folder.DirID{}).Commit(ctx, MarkedName(path.Base(name), "rescued", f.shared.r.Now(), stays), ref, key, opts)
}

// MarkedName returns a name for bytes that cannot take their file's. For an ignored file it
// is one that any rules cover.
func MarkedName(name, word string, at time.Time, isIgnored bool) string {
	mark, ext := " ("+word+at.UTC().Format(" 2006-01-02 15.04.05)"), path.Ext(name)
	if ext == name || len(ext) > 32 || strings.HasSuffix(ext, ")") { // An earlier mark has dots in its time.
		ext = ""
	}
	stem := clipName(strings.TrimSuffix(name, ext), folder.MaxName-len(mark)-len(ext))
	if isIgnored {
		return ignore.AsideName(stem+mark+ext, rand.Text())
	}
	return stem + mark + ext
}

func clipName(name string, room int) string {
	if len(name) <= room {
		return name
	}
	return strings.ToValidUTF8(name[:room], "")
}

// OpenBytes opens the version in path's history whose content has a sum.
func (f *Folder) OpenBytes(ctx context.Context, path string, sum [16]byte) (*File, error) {
	history, err := f.History().Of(ctx, path)
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && e.Content.Sum == sum {
			return f.History().Open(ctx, path, e.ID.String())
		}
	}
	return nil, cmp.Or(err, error(syscall.ENOENT))
}

// LeaseOn returns a lease of the ignored files' content or of the others'. The first is
// nil if no file has ever been ignored.
func (f *Folder) LeaseOn(isIgnored bool) *replica.Lease {
	if r := f.ignored.Replica(ignored.Side(isIgnored)); r != nil {
		return r.Lease(lane.Urgent)
	}
	return nil
}

// PutBehind brings back a synced version that has left the folder, as a conflict copy of path.
func (f *Folder) PutBehind(ctx context.Context, path string, e *Entry) (Result, error) {
	if e.Kind == folder.File {
		old, err := f.OpenEntry(ctx, e)
		if err != nil {
			return Result{}, err
		}
		defer old.Close()
	}
	res, err := f.shared.apply(lane.Urgent, path, func(p *folder.Plan) error { return p.PutBehind(path, e) })
	return res, pathError("keep a copy of", path, err)
}

// PutUnitBehind is PutBehind for a file that was deleted with the whole of its unit, which all comes back. It reports whether e is one.
func (f *Folder) PutUnitBehind(path string, e *Entry) (res Result, whole bool, err error) {
	res, err = f.shared.changeInSteps(lane.Urgent, path, func(p *folder.Plan) (err error) {
		whole, err = p.PutUnitBehind(path, e.Version)
		return err
	})
	return res, whole, pathError("keep a copy of", path, err)
}

// PutDirBehind brings back, as a conflict copy, what was deleted together with e from the directory that had a name.
func (f *Folder) PutDirBehind(name string, e *Entry) (Result, error) {
	res, err := f.shared.changeInSteps(lane.Urgent, name, func(p *folder.Plan) error { return p.PutDirBehind(name, e.Version) })
	return res, pathError("keep a copy of", name, err)
}

// PutUnitBeside keeps a copy of the unit from which deleted has gone, as it was before. It returns the versions that the copy has.
func (f *Folder) PutUnitBeside(deleted *folder.Version) (res Result, copied causal.Set, err error) {
	res, err = f.shared.changeInSteps(lane.Urgent, "", func(p *folder.Plan) (err error) {
		copied, err = p.PutUnitBeside(deleted, func(name string) bool { return ignore.Staged(name) != nil })
		return err
	})
	return res, copied, pathError("keep a copy of", deleted.Name, err)
}
