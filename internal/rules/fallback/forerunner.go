package fallback

import (
	"bytes"
	"maps"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Some saves make a new file, where the user sees a new version. Until that is whole, the last whole
// version of the file before it is kept. It is chosen as the new one shows, so history that is
// fetched later, as after a lost disk, never stands in.

// Shown is called with each version that enters the view.
func (e *Keeper) Shown(v *folder.Version) {
	if len(e.Tree.Past) == 0 || v.Kind != folder.File || v.Role != folder.Edit || !v.Content.Stored() || e.Has(v) || e.byFile[v.File] != nil || !e.Keeps(v) {
		return
	} else if old := e.Tree.Forerunner(v, e.Has); old != nil && !e.lent.Has(old.Dot) {
		e.lend(v.File, old.Dot)
	}
}

// Forerunner returns what stands in for a file that has yet to be whole here, or nil.
func (e *Keeper) Forerunner(id folder.FileID) *folder.Version {
	if d, ok := e.forerunners[id]; ok {
		return e.Tree.Get(d)
	}
	return nil
}

// Forerunners returns them all, by the files that they stand in for.
func (e *Keeper) Forerunners() map[folder.FileID]causal.Dot { return maps.Clone(e.forerunners) }

func (e *Keeper) lend(to folder.FileID, d causal.Dot) {
	if e.forerunners == nil {
		e.forerunners = map[folder.FileID]causal.Dot{}
	}
	e.lent.Remove(e.forerunners[to])
	e.forerunners[to] = d
	e.lent.Add(d)
}

// reviewForerunner lets it go once v's file has a whole version, or has been deleted.
func (e *Keeper) reviewForerunner(v *folder.Version) {
	if d, ok := e.forerunners[v.File]; ok && (e.byFile[v.File] != nil || len(e.AbsentEdits(v, e.Keeps)) == 0) {
		delete(e.forerunners, v.File)
		e.lent.Remove(d)
	}
}

// AppendForerunners encodes them for LoadForerunners.
func (e *Keeper) AppendForerunners(b []byte) []byte {
	files := slices.SortedFunc(maps.Keys(e.forerunners), func(x, y folder.FileID) int { return bytes.Compare(x[:], y[:]) })
	return compact.AppendList(b, files, func(b []byte, id folder.FileID) []byte {
		return causal.AppendDot(append(b, id[:]...), e.forerunners[id])
	})
}

// LoadForerunners takes those of an earlier run.
func (e *Keeper) LoadForerunners(r *compact.Reader) {
	compact.ReadList(r, func(r *compact.Reader) (id folder.FileID) {
		id = folder.FileID(r.Fixed(len(id)))
		e.lend(id, causal.ReadDot(r))
		return id
	})
}
