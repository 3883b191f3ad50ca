package checkout

import (
	"cmp"
	"path"
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// view runs fn on the synced files. If the device has stopped, the save says so.
func (p *Put) view(fn func(*folder.Tree)) { _ = p.Folder.Replica().ViewFor(lane.Bulk, fn) }

// idAt returns the id of what has just been saved at a path with a state, or zero.
func (p *Put) idAt(at string, saved state) folder.FileID {
	var e files.Entry
	p.view(func(t *folder.Tree) { e, _ = t.Lookup(at) }) // An ignored file is not there.
	if p.Ledger.stateOf(&e).content() != saved.content() {
		return folder.FileID{}
	}
	return idOf(&e)
}

// whereIs returns the file or directory with an id, or else the zero Entry.
func (p *Put) whereIs(id folder.FileID, kind folder.Kind) (e files.Entry) {
	p.view(func(t *folder.Tree) {
		at := folder.Link{Parent: folder.DirID(id)}
		if kind != folder.Dir {
			names := t.NamesOf(cmp.Or(t.HeirOf(id), id))
			if names == nil {
				return
			}
			at = names[0]
		}
		if dir, shown, _ := t.DirPath(at.Parent); shown {
			e, _ = t.Lookup(path.Join(dir, at.Name)) // It may be a conflict copy by now.
		}
		if kind != folder.Dir && e.File != cmp.Or(t.HeirOf(id), id) {
			e = files.Entry{}
		}
	})
	return e
}

// followRename is called with an item whose path in the folder is empty. If its file has been
// renamed, it sends the item there, and returns what is there.
//
// A path that was only ever put to may be an inbox, from which each file is moved away as it comes.
// The next is no edit of that one. So such a copy follows only the renames within its own tree.
func (m *merge) followRename(name string, item *files.Item) (now files.Entry) {
	if m.base.file == (folder.FileID{}) {
		return now
	}
	there := m.whereIs(m.base.file, item.Kind)
	if there.Kind == folder.Stub {
		return now
	}
	top := strings.TrimSuffix(clean(item.Path), name)
	newName, inTree := strings.CutPrefix(there.Path, top)
	inTree = inTree && !m.lone
	m.gone = m.gone || inTree || there.Author != m.Self
	setAside := folder.IsBackupOf(folder.Link{Name: there.Name}, folder.Link{Name: path.Base(item.Path)})
	if item.Kind == folder.Dir || setAside || !m.base.got && !inTree {
		return now
	}
	k := m.Ledger.key(path.Join(m.Local, newName), there.Path)
	if _, both, _, _ := m.Ledger.find(keys{k, k}); both && inTree { // Admit has just loaded the notes.
		return now // The copy has been got again, and has the file under both names.
	}
	if m.followed == nil {
		m.followed = map[string]bool{}
	}
	item.Path, item.Alone, m.followed[there.Path] = there.Path, true, true
	m.renamed = true
	return there
}
