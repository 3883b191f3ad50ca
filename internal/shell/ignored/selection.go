package ignored

import (
	"cmp"
	"context"
	"path"
	"slices"
	"syscall"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// A Selection is the ignored entries that a user has chosen to send. The rules are read as
// it is made, so that rules which go while it is being sent add nothing to it.
type Selection struct {
	Dirs  []folder.DirID // parents first
	Files []Pick
	// Covered counts the ignored files and directories that were left out, as a rule covers them.
	Covered int
}

func (sel *Selection) add(e *Entry) {
	if e.IsDir() {
		sel.Dirs = append(sel.Dirs, e.Dir)
	} else {
		sel.Files = append(sel.Files, Pick{e.File, folder.Link{Parent: e.Parent, Name: e.Name}, e.Content.Size})
	}
}

func (sel *Selection) empty() bool { return len(sel.Dirs)+len(sel.Files) == 0 }

// A Pick is one name of an ignored file. It follows the file through renames.
type Pick struct {
	file folder.FileID
	at   folder.Link
	Size int64
}

// Select returns the ignored entries, at and under a path, that no rule covers.
func (s *Store) Select(ctx context.Context, dir folder.DirID, name string) (Selection, error) {
	s.rules.all() // It finds any gap that has only just opened.
	if err := s.awaitGaps(ctx, func(*gap) bool { return true }); err != nil {
		return Selection{}, err
	}
	s.rules.gaps.giveWay()
	defer s.enter()()
	return s.selectUnder(dir, name)
}

func (s *Store) selectUnder(dir folder.DirID, name string) (sel Selection, err error) {
	at, err := s.sides.find(dir, name)
	rules, unruled := s.rules.arrived(parentOf(at.path))
	if err = cmp.Or(unruled, err); err != nil || !exists(at.shown()) {
		return sel, cmp.Or(err, s.sides.doubt(at.path), error(syscall.ENOENT))
	} else if exists(&at.private) {
		err = s.selectEntry(&sel, &at.private, rules)
	}
	return sel, err
}

func (s *Store) selectEntry(sel *Selection, e *Entry, rules ruling) error {
	switch root := e.Path == ""; {
	case !root && (s.covers(rules, e.Path, e.IsDir()) || e.ConflictOf != ""): // No rule may match a conflict copy's name.
		sel.Covered++
		return nil
	case !e.IsDir():
		sel.add(e)
		return nil
	case !root && !IsMirror(e):
		sel.add(e)
	}
	entries, err := s.sides.list(Private, e.Dir)
	rules = s.rules.in(e.Path)
	for i := 0; i < len(entries) && err == nil; i++ {
		entries[i].Path = path.Join(e.Path, entries[i].Name)
		err = s.selectEntry(sel, &entries[i], rules)
	}
	return err
}

// Locate describes the picks that are still ignored files with no rule to cover them.
func (s *Store) Locate(picks []Pick) ([]Entry, error) {
	files, err := s.locate(picks)
	return slices.DeleteFunc(files, func(e Entry) bool { return s.covered(e.Path, false) }), err
}

func (s *Store) locate(picks []Pick) (files []Entry, err error) {
	err = s.sides.view(func(t trees) error {
		for _, pick := range picks {
			if names := t.private.NamesOf(pick.file); len(names) == 1 {
				pick.at = names[0]
			} else if !slices.Contains(names, pick.at) {
				continue
			}
			dir, shown, _ := t.private.DirPath(pick.at.Parent)
			if at, err := t.find(folder.DirID{}, path.Join(dir, pick.at.Name)); err == nil && shown && at.holder() == Private && !at.private.IsDir() {
				files = append(files, at.private)
			}
		}
		return nil
	})
	return files, err
}

// HandOver calls move with what Locate returns, once the shared side has the parents.
// Nothing else uses the folder meanwhile.
func (s *Store) HandOver(picks []Pick, move func(files []Entry) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrors.catchUp()
	files, err := s.Locate(picks)
	for i := 0; i < len(files) && err == nil; i++ {
		s.vacancies.forget(files[i].Path)
		err = s.makeWay(Shared, parentOf(files[i].Path))
	}
	if err != nil {
		return err
	}
	return move(files)
}

// ShareDir gives the shared side a directory of a Selection, without its files. The
// receipt is nil if it has gone, or a rule has come to cover it.
func (s *Store) ShareDir(dir folder.DirID) (receipt *replica.Receipt, err error) {
	defer s.enter()()
	var at string
	var shown bool
	err = s.Private().View(func(t *folder.Tree) { at, shown, _ = t.DirPath(dir) })
	if err != nil || !shown || s.covered(at, true) {
		return nil, err
	} else if err := s.makeWay(Shared, at); err != nil {
		return nil, err
	}
	err = s.sides.shared.View(func(t *folder.Tree) {
		if e, _ := t.Lookup(at); e.Version != nil {
			receipt = s.sides.shared.ReceiptFor(e.Version)
		}
	})
	return receipt, err
}
