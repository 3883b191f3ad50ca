package files

import (
	"lockbox/internal/rules/folder"
)

type condition struct {
	path  string
	check func(now *Entry) error
}

// If returns the same folder, except that a change is made only if check accepts
// what is at path in that very step: nil for nothing. A change that would fail
// anyway gives its own error. check must not use the folder.
func (f *Folder) If(path string, check func(now *Entry) error) *Folder {
	conditional := *f
	conditional.shared.condition = &condition{path, check}
	return &conditional
}

// A Choice is what becomes of a file or link that is about to be saved.
type Choice int

// The choices.
const (
	Replace        Choice = iota // it replaces what is there
	ReplaceContent               // likewise, but the mode and extended attributes stay
	KeepMode                     // likewise, but only the mode stays
	KeepXattrs                   // likewise, but only the extended attributes stay
	KeepBoth                     // what is there survives, as a conflict copy
	Drop                         // nothing is saved
)

// A Chooser is shown what is at a path, nil for nothing, and the kind, content
// and attributes that are to be saved there. Its choice takes effect in the same
// step. The Author of what is there is the device that gave it its bytes. It must not use the folder, and may be asked again.
type Chooser func(now, next *Entry) Choice

// adjust makes w follow the choice, and reports whether it is to be saved.
func (choose Chooser) adjust(now *Entry, w *folder.Write) bool {
	next := Entry{Meta: folder.Meta{Kind: folder.File, Content: w.Content, Extra: &folder.Extra{Target: w.Target, Xattrs: w.Xattrs}}}
	if w.Target != "" {
		next.Kind = folder.Symlink
	}
	if w.Mode != nil {
		next.Mode = *w.Mode
	}
	switch choose(now, &next) {
	case Drop:
		return false
	case KeepBoth:
		w.Base = &Entry{}
	case ReplaceContent:
		w.Base, w.Mode, w.Xattrs = now, nil, nil
	case KeepMode:
		w.Base, w.Mode = now, nil
	case KeepXattrs:
		w.Base, w.Xattrs = now, nil
	case Replace:
		w.Base = now
	}
	return true
}
