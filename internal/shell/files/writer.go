package files

import "lockbox/internal/rules/folder"

// WroteHere reports whether e's version was written with this very home: see Replica.WroteHere.
func (f *Folder) WroteHere(e *Entry) (here bool) {
	if r := f.shared.r; !e.Ignored && e.Author == r.Self() {
		_ = r.View(func(*folder.Tree) { here = r.WroteHere(e.Author, e.Dot) }) // A removed device writes nothing.
	}
	return here || e.Ignored
}
