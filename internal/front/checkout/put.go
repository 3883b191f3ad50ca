package checkout

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A Put decides what becomes of each item of a checkout that is being saved.
type Put struct {
	Ledger *Ledger
	Folder *files.Folder
	Self   circle.DeviceID
	Local  string // the absolute path of the checkout's top
	// Replace saves every item over whatever is there.
	Replace bool

	// Skipped counts the untouched files that had changed in the folder, and
	// Conflicts the edited ones.
	Skipped, Conflicts int

	files, dirs []sighting // choices are made on another goroutine than Admit's
	err         error
}

// Admit prepares an item, whose name is relative to the top, and reports whether
// it is to be saved.
func (p *Put) Admit(ctx context.Context, name string, item *files.Item) bool {
	at, m := clean(item.Path), merge{Put: p, lone: name == "."}
	k := p.Ledger.keys(path.Join(p.Local, name), at)
	var err error
	if m.base, m.own, m.known, err = p.Ledger.find(k); err != nil {
		p.err = err
		return false
	}
	if m.own && !m.lone && !p.Replace {
		m.deleted = p.deletedElsewhere(ctx, at)
	}
	if item.Kind == folder.Dir {
		s := p.Ledger.stateOf(&files.Entry{Meta: folder.Meta{
			Kind: folder.Dir, Mode: *item.Mode, MTime: *item.MTime, Extra: &folder.Extra{Xattrs: item.Xattrs},
		}})
		p.dirs = append(p.dirs, sighting{k, s})
		if p.Replace || !m.own || s.attrs() != m.base.attrs() {
			return true
		}
		now, err := p.Folder.Stat(ctx, at)
		changed := err == nil && p.Ledger.stateOf(&now).attrs() != s.attrs()
		return !changed && !m.deleted
	}
	mtime := *item.MTime
	item.Choose = func(now, next *files.Entry) files.Choice {
		next.MTime = mtime
		s := p.Ledger.stateOf(next)
		choice := m.choose(now, s)
		if choice != files.Drop {
			p.files = append(p.files, sighting{k, s})
		}
		return choice
	}
	return true
}

func (p *Put) deletedElsewhere(ctx context.Context, path string) bool {
	if _, err := p.Folder.Stat(ctx, path); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	history, err := p.Folder.History().Of(ctx, path)
	return err == nil && len(history) > 0 && history[0].Author != p.Self
}

// A merge weighs one file against what its copy started from.
type merge struct {
	*Put
	base    note
	known   bool // base is set
	own     bool // it is this checkout's, and not just the device's
	lone    bool // the file is the whole checkout
	deleted bool // another device has deleted it
}

func (m *merge) choose(now *files.Entry, next state) files.Choice {
	edited := next.content() != m.base.content()
	switch {
	case m.Replace:
		return files.Replace
	case !m.known:
		return files.Undecided
	case now == nil && m.deleted && !edited:
		m.Skipped++
		return files.Drop
	case now == nil:
		return files.Replace
	case now.Author == m.Self && (!m.own || m.lone && !m.base.got):
		return files.Replace // Nothing says that this is an old copy coming back.
	}
	theirs := m.Ledger.stateOf(now)
	switch {
	case theirs == m.base.state || theirs == next:
		return files.Replace
	case theirs.content() != m.base.content() && theirs.content() != next.content():
		if edited {
			m.Conflicts++
			return files.KeepBoth
		}
		m.Skipped++
		return files.Drop
	case next.attrs() != m.base.attrs():
		return files.Replace
	case next == m.base.state:
		m.Skipped++
		return files.Drop
	}
	return files.ReplaceContent
}

// Err reports why items were left out unjudged.
func (p *Put) Err() error { return p.err }

// Saved notes that all the admitted items are on the device's disk. Noted any
// sooner, an edit that a crash undid would pass for untouched the next time.
func (p *Put) Saved() error {
	return p.Ledger.record(append(p.files, p.dirs...), false)
}
