package files

import (
	"maps"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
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
	Replace  Choice = iota // it replaces what is there
	Merge                  // likewise, with the mode and extended attributes that the Chooser has given it
	KeepBoth               // what is there survives, as a conflict copy
	Drop                   // nothing is saved
)

// A Chooser is shown what is at a path, nil for nothing, and the kind, content
// and attributes that are to be saved there. Its choice takes effect in the same
// step. The Author of what is there is the device that gave it its bytes. It must not use the folder, and may be asked again.
type Chooser func(now, next *Entry) Choice

// adjust makes w follow the choice, and reports whether it is to be saved.
func (choose Chooser) adjust(now *Entry, w *folder.Write, ignored bool) bool {
	next := Entry{Ignored: ignored, Meta: folder.Meta{Kind: folder.File, Content: w.Content, Extra: &folder.Extra{Target: w.Target, Xattrs: w.Xattrs}}}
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
	case Merge:
		w.Base, w.Mode, w.Xattrs = now, &next.Mode, next.Xattrs()
	case Replace:
		w.Base = now
	}
	if tie := next.Xattrs()[TieAttr]; tie != nil && w.Xattrs == nil && now != nil { // It goes with the bytes.
		w.Xattrs = map[string][]byte{}
		maps.Copy(w.Xattrs, now.Xattrs())
		w.Xattrs[TieAttr] = tie
	}
	return true
}

// A Reviewer is shown a file that is sealed and about to be saved.
// It is called once, before the last call of any Chooser, and may use the folder.
type Reviewer func(*File)

func (review Reviewer) show(lease *replica.Lease, ref content.Ref) {
	if review == nil {
		return
	}
	r := content.NewReader(lease, ref)
	defer r.Close()
	review(&File{Entry: Entry{Meta: folder.Meta{Kind: folder.File, Content: ref}}, Reader: r, Local: true})
}
