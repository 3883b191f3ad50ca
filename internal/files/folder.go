// Package files is the folder as programs use it: blocking operations on paths,
// built from a replica, the planners of package folder and a content codec.
//
// Errors about a path are *fs.PathError, and wrap a syscall.Errno or one of the
// replica's errors. A device that is still catching up never says that a file
// is missing.
package files

import (
	"context"
	"io/fs"
	"slices"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

type (
	// Entry describes a file, link or directory.
	Entry = folder.Entry
	// Attrs are changes to attributes.
	Attrs = folder.Attrs
	// RenameOptions qualify a rename.
	RenameOptions = folder.RenameOptions
)

// writePatience is how long a write waits for the device to catch up. Going
// ahead loses nothing: at worst the write becomes a conflict.
const writePatience = 2 * time.Second

// Folder is safe for concurrent use.
type Folder struct {
	r     *replica.Replica
	codec *content.Codec
	dir   folder.DirID

	forPrograms bool
	condition   *condition

	overlay *Overlay // nil for one replica by itself
	// ignoredBy is the shared replica, if r is the private one of an overlay.
	ignoredBy *replica.Replica
	settled   bool // the wait for the device to catch up is over
}

// New returns r's folder. codec must be that of r's circle.
func New(r *replica.Replica, codec *content.Codec) *Folder { return &Folder{r: r, codec: codec} }

// In returns the same folder with paths relative to a directory, wherever that
// has moved. Writing there revives the directory if it has been deleted.
func (f *Folder) In(dir folder.DirID) *Folder {
	in := *f
	in.dir = dir
	return &in
}

// ForPrograms returns the same folder as a file system needs it. It never waits
// for the device to catch up, though it still refuses to give an answer that the
// device doubts. Its changes reach each peer in order.
func (f *Folder) ForPrograms() *Folder {
	mounted := *f
	mounted.forPrograms = true
	return &mounted
}

// Replica returns the replica under the folder.
func (f *Folder) Replica() *replica.Replica { return f.r }

// Lease returns a store for content that will be passed to Commit.
func (f *Folder) Lease() *replica.Lease { return f.r.Lease(lane.Urgent) }

// Result says what a change did. The change is visible here at once; Wait says
// when it is safe.
type Result struct {
	// Entry is what the change left at its path, if it wrote a single one.
	Entry    Entry
	Replaced []folder.VersionID
	Receipts []Receipt
	// Files and Bytes count the files and links written, and Ignored those of them
	// that stay on this device.
	Files, Ignored int
	Bytes          int64
	// Undone is the report of Undo.
	Undone []folder.Undone
}

// A Receipt stands for a part of a change on its way to being safe.
type Receipt struct {
	*replica.Receipt
	private *replica.Replica
}

// Ignored reports whether that part stays on this device.
func (r Receipt) Ignored() bool { return r.private != nil }

// Latest returns the receipts of a change, after those of earlier ones that they do
// not cover. What is ignored reaches the disk apart from what is shared.
func Latest(earlier, change []Receipt) []Receipt {
	for _, r := range earlier {
		if !slices.ContainsFunc(change, func(c Receipt) bool { return c.private == r.private }) {
			change = append(slices.Clip(change), r)
		}
	}
	return change
}

func (f *Folder) receipt(r *replica.Receipt) Receipt {
	if f.ignoredBy != nil {
		return Receipt{r, f.r}
	}
	return Receipt{Receipt: r}
}

func (res *Result) add(more *Result) {
	res.Replaced = append(res.Replaced, more.Replaced...)
	res.Receipts = append(res.Receipts, more.Receipts...)
	res.Files += more.Files
	res.Ignored += more.Ignored
	res.Bytes += more.Bytes
}

func (res *Result) count(m *folder.Meta) {
	if m.Kind == folder.File || m.Kind == folder.Symlink {
		res.Files++
		res.Bytes += m.Content.Size
	}
}

// read runs fn under the replica's lock, once the device has caught up as far
// as it can.
func (f *Folder) read(ctx context.Context, op, path string, fn func(*folder.Tree) error) error {
	var err error
	if !f.forPrograms && !f.settled {
		err = f.r.Ready(ctx)
	}
	if err == nil {
		err = f.view(fn)
	}
	return pathError(op, path, err)
}

func (f *Folder) view(fn func(*folder.Tree) error) (err error) {
	if viewErr := f.r.View(func(t *folder.Tree) { err = fn(t) }); viewErr != nil {
		return viewErr
	}
	return err
}

// settle gives the device a moment to catch up before a write.
func (f *Folder) settle(ctx context.Context) error {
	if f.forPrograms || f.settled {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	// Whatever else is wrong, the write itself reports.
	if err := f.r.Ready(brief); ctx.Err() == nil && (err == nil || brief.Err() != nil) && f.hasIgnored() {
		return f.overlay.doubt() // There are rules, and they may be among what has yet to arrive.
	}
	return ctx.Err()
}

// change settles, and then makes the change that fn plans.
func (f *Folder) change(ctx context.Context, op, path string, fn func(*folder.Plan) error) (Result, error) {
	return f.changeOn(ctx, lane.Urgent, op, path, fn)
}

func (f *Folder) changeOn(ctx context.Context, l lane.Lane, op, path string, fn func(*folder.Plan) error) (Result, error) {
	if err := f.settle(ctx); err != nil {
		return Result{}, pathError(op, path, err)
	}
	res, err := f.apply(l, path, fn)
	return res, pathError(op, path, err)
}

// apply plans and makes a change in one step, whose subject will be at path.
func (f *Folder) apply(l lane.Lane, path string, fn func(*folder.Plan) error) (Result, error) {
	var plan *folder.Plan
	var res Result
	change := f.r.ChangeInOrder
	if !f.forPrograms {
		change = func(plan func(*folder.Tree) ([]folder.Draft, error)) (*replica.Receipt, error) {
			return f.r.Change(l, plan)
		}
	}
	receipt, err := change(func(t *folder.Tree) ([]folder.Draft, error) {
		plan = t.At(f.dir).Plan(f.r.Rand(), f.r.Now().UnixNano())
		if err := fn(plan); err != nil {
			return nil, f.doubt(err)
		}
		if err := f.checkCondition(t); err != nil {
			return nil, err
		}
		if plan.Kept != nil {
			res.Receipts = append(res.Receipts, f.receipt(f.r.ReceiptFor(plan.Kept...)))
		}
		for _, v := range plan.Kept {
			res.count(&v.Meta)
		}
		if len(plan.Drafts) == 0 {
			res.Entry, _ = plan.Lookup(path)
		}
		return plan.Drafts, nil
	})
	if err != nil {
		return Result{}, err
	}
	res.Replaced = plan.Replaced
	if len(plan.Drafts) > 0 {
		res.Receipts = append(res.Receipts, f.receipt(receipt))
	}
	for i := range plan.Drafts {
		res.count(&plan.Drafts[i].Meta)
	}
	if i := plan.Subject; i >= 0 {
		path, _ = folder.CleanPath(path)
		res.Entry = folder.NewEntry(receipt.Versions[i], plan.Drafts[i].Meta, path)
		res.Entry.Role = folder.Edit
	}
	if f.present(&res.Entry); f.ignoredBy != nil {
		res.Ignored = res.Files
	}
	// An import would hold them all. The last is what the change was for.
	receipt.Versions = slices.Clone(receipt.Versions[max(len(receipt.Versions)-1, 0):])
	return res, nil
}

func pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}
