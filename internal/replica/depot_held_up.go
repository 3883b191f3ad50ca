package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A whole save that follows one which never arrived must not take effect: it may empty a file whose content was to
// live on in the other. So a recovery copies it to a directory of its own, where it replaces nothing and joins no unit.

// copyHeldUp returns once the copies are durable.
func (x *recovery) copyHeldUp(ctx context.Context) error {
	r := x.r
	device, _ := r.Log().Device(x.of)
	dir := "Recovered from " + strings.ReplaceAll(device.Name, "/", "-")
	var saves []heldUpSave
	r.mu.Do(func() { saves = x.heldUpSaves() })
	var failure error
	var receipts []*Receipt
	for _, s := range saves {
		receipt, err := r.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) { return r.planCopy(t, path.Join(dir, s.path), s.Version) })
		if failure = cmp.Or(failure, err); err == nil { // One that fails must not keep the rest out.
			receipts = append(receipts, receipt)
		}
	}
	for _, receipt := range receipts {
		if _, err := r.Wait(ctx, receipt, Saved); err != nil {
			return errors.Join(failure, err)
		}
	}
	if failure == nil && saves != nil {
		x.copiedTo = dir
	}
	return failure
}

type heldUpSave struct {
	*folder.Version
	path string
}

// heldUpSaves returns the last whole save of each file among the changes that were taken, and cannot show. It may let go of the lock.
func (x *recovery) heldUpSaves() (saves []heldUpSave) {
	r, tree := x.r, x.r.archive.tree
	heldUp := r.heldUp(x.of).Intersect(x.taken)
	names := leftNames{tree: tree, dirs: map[folder.DirID]*folder.Version{}}
	var edits causal.Set
	for v := range r.each(heldUp) {
		if v.Kind == folder.Dir {
			names.dirs[v.Dir] = v
		} else if v.Kind == folder.File && v.Role == folder.Edit {
			edits.Add(v.Dot)
		}
	}
	for v := range r.each(edits.Minus(tree.Ancestors(edits))) {
		saves = append(saves, heldUpSave{v, names.pathAside(v)})
	}
	return saves
}

// pathAside returns v's path, in which its unit is named as incomplete. The copy of that has only the changed files.
func (n *leftNames) pathAside(v *folder.Version) string {
	whole := n.describe(v).Path
	top := path.Dir(n.describe(&folder.Version{Meta: folder.Meta{Kind: folder.File, Parent: v.UnitDir(), Name: v.Name}}).Path)
	if inside, ok := strings.CutPrefix(whole, top+"/"); ok {
		return path.Join(path.Dir(top), folder.IncompleteName(path.Base(top)), inside)
	}
	return whole
}

// planCopy saves v's bytes at a name, or beside whatever else has that. It plans nothing if they are there already.
func (r *Replica) planCopy(t *folder.Tree, name string, v *folder.Version) ([]folder.Draft, error) {
	root, ext := t.At(folder.DirID{}), path.Ext(name)
	for at, n := name, 2; ; at, n = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(name, ext), n, ext), n+1 {
		if e, err := root.Lookup(at); err != nil {
			plan := root.Plan(r.cfg.Rand, r.cfg.Now().UnixNano())
			err = plan.Put(at, folder.CopyOf(&v.Meta))
			return plan.Drafts, err
		} else if !e.IsDir() && e.Content == v.Content {
			return nil, nil
		}
	}
}
