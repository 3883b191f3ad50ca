package replica

import (
	"crypto/sha256"
	"path"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

// A device that joins again, or founds a new circle, starts an empty index and
// leaves its old one as an attic. A thief may have written anything there, so
// none of it is offered as it is. Once the device has caught up, the files that
// only the attic has are saved anew, replacing nothing, and the attic is deleted.
// Chunks are shared, so no content is copied. The founder of a new circle has no one
// else's files to protect, and takes its history along too: see carry.

func (r *Replica) findAttic() ([]string, error) {
	dirs, err := store.IndexDirs(r.cfg.Disk)
	return slices.DeleteFunc(dirs, func(dir string) bool { return dir == store.IndexDir(r.cfg.Tenure) }), err
}

func (r *Replica) bringBack() error {
	r.mu.Lock()
	attic, ready := r.upkeep.attic, !r.catchUp.behind() && r.usable() == nil
	r.mu.Unlock()
	if len(attic) == 0 || !ready {
		return nil
	}
	defer r.locked(func() {
		r.upkeep.atticTried = true
		r.signal(Progress)
	})
	for i, dir := range attic {
		old, err := r.readAttic(dir)
		if err != nil {
			return err
		}
		if err := r.copyAttic(old); store.IsFull(err) {
			return err
		} else if err != nil {
			return nil // removed again, or stopped: the attic stays
		}
		if err := r.store.Commit(lane.Bulk); err != nil {
			return err
		}
		if err := store.RemoveIndex(r.cfg.Disk, dir); err != nil {
			return err
		}
		r.locked(func() { r.upkeep.attic = attic[i+1:] })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.upkeep.garbage++
	r.sayHello()
	r.signal(Membership)
	return nil
}

// An attic is what an earlier tenure's index holds.
type attic struct {
	circle circle.ID
	tree   *folder.Tree
	// files has the current files, links and directories, parents first.
	files []atticFile
}

func (r *Replica) copyAttic(old attic) error {
	if old.tree != nil && old.circle != r.cfg.Circle && r.Log().Records()[0].Subject == r.self {
		if steps, ok := old.tree.PlanCarry(); ok {
			return r.carry(steps)
		}
	}
	for _, v := range old.files {
		if _, err := r.Change(lane.Bulk, v.plan(r)); err != nil {
			return err
		}
	}
	return nil
}

// atticFile is a version that was current when its tenure ended.
type atticFile struct {
	path string
	*folder.Version
}

// receipt is a place on a line that nobody writes. The version that brings a
// file back replaces it, so that any other attic with that file can tell, even
// after the file is deleted. Replacing its real place would replace all that
// stands before it too.
func (a atticFile) receipt() folder.Place {
	sum := sha256.Sum256(append([]byte("lockbox brought back\x00"), a.ID[:]...))
	return folder.Place{Line: folder.LineID(sum[:len(folder.LineID{})]), N: 1}
}

func (a atticFile) plan(r *Replica) func(*folder.Tree) ([]folder.Draft, error) {
	return func(tree *folder.Tree) ([]folder.Draft, error) {
		if e := r.catalog.of(a.Version); e != nil && e.shown || tree.Replaced(a.Place) || tree.Replaced(a.receipt()) {
			return nil, nil
		}
		// A conflict copy goes back under its file's name, and so stays a copy.
		drafts, err := tree.PlanBeside(r.cfg.Rand, path.Join(path.Dir(a.path), a.Name), a.Meta)
		if len(drafts) > 0 {
			last := &drafts[len(drafts)-1]
			last.Replaces = append(last.Replaces, a.receipt())
		}
		return drafts, err
	}
}

func (r *Replica) readAttic(dir string) (attic, error) {
	// What is left of it may lack the versions that replaced the rest.
	if partly, err := store.PartlyRemoved(r.cfg.Disk, dir); partly || err != nil {
		return attic{}, err
	}
	tree := folder.NewTree(func(id circle.DeviceID) string { return id.String()[:8] })
	tree.ShowOrphans(true)
	var table *envelope.Table
	var openers []*envelope.Opener
	versions := map[protocol.Key]*folder.Version{}
	var order []protocol.Key
	err := scanIndex(r.cfg.Disk, dir, func(s StoredEnvelope) {
		if s.Table != table {
			table, openers = s.Table, nil
			for _, kem := range r.cfg.KEM {
				if opener, err := table.Opener(table.Sender, kem); err == nil {
					openers = append(openers, opener)
				}
			}
		}
		v := &folder.Version{Header: s.Header}
		for _, opener := range openers {
			if key, err := opener.Unwrap(v.ID, s.Envelope.Wraps); err == nil && s.Envelope.Open(key, &v.Meta) != nil {
				v.Meta = folder.Meta{}
			}
		}
		key := protocol.KeyOf(v.ID)
		if versions[key] == nil {
			order = append(order, key)
		}
		if versions[key] == nil || v.Kind != folder.Stub {
			versions[key] = v
		}
	})
	walker := r.newWalker(nil)
	for _, key := range order {
		v := versions[key]
		if tree.Add(v); v.Kind != folder.Stub && walker.whole(v.Content) {
			tree.Show(v)
		}
	}
	if err == nil {
		err = walker.err
	}
	var files []atticFile
	for _, key := range order {
		v := versions[key]
		if (v.Kind == folder.File || v.Kind == folder.Symlink || v.Kind == folder.Dir) && !tree.Replaced(v.Place) && walker.whole(v.Content) {
			files = append(files, atticFile{tree.Path(v), v})
		}
	}
	slices.SortStableFunc(files, func(a, b atticFile) int { return len(a.path) - len(b.path) })
	if table == nil {
		return attic{}, err
	}
	return attic{table.Circle, tree, files}, err
}
