package files

import (
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// WouldSync reports whether a new file at path could be saved now, and would not be ignored.
func (f *Folder) WouldSync(path string) bool {
	place, err := f.ignored.Guess(f.shared.dir, path, f.intent(&Entry{}))
	return err == nil && place.Side == ignored.Shared
}

// Accompanied is ignored.Store.Accompanied.
func (f *Folder) Accompanied(name string, copyDir folder.DirID, copyName string) {
	f.ignored.Accompanied(f.shared.dir, name, copyDir, copyName)
}

// Keeps is ignored.Store.Keeps.
func (f *Folder) Keeps(e *Entry) bool { return f.ignored.Keeps(e) }

// Moved is ignored.Store.Moved.
func (f *Folder) Moved(name string, toDir folder.DirID, toName string) {
	f.ignored.Moved(f.shared.dir, name, toDir, toName)
}
