package checkout

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// A unitMerge weighs a unit of the copy as a whole. The notes on its entries say what it was when it
// last matched the folder. A zero state stands for an entry that has since gone from both.
type unitMerge struct {
	*Put
	name, top string
	was       string // the top that the notes have, which differs after a rename
	twice     bool   // The copy has it under both names, whose entries would be mixed.
	unit      *files.WholeUnit
	choice    files.Choice
	seen      []sighting
	state     state   // of the copy's own directory
	outline   outline // likewise
	// wasIgnored says that it is a copy of an ignored unit, and staysIgnored that its user has not sent that since.
	wasIgnored, staysIgnored bool
}

// admitToUnit returns the unit that an item is or is in, or nil, and has that weighed once it is complete.
func (p *Put) admitToUnit(ctx context.Context, name string, item *files.Item) *unitMerge {
	at := clean(item.Path)
	for dir := at; len(p.units) > 0 && dir != "."; dir = path.Dir(dir) {
		if m := p.units[dir]; m != nil {
			if m.top != dir {
				item.Path, item.Was = m.top+at[len(dir):], at
			} else if m.was != dir {
				m.twice = true
			}
			item.Ignored = m.staysIgnored
			return m
		}
	}
	if item.Unit == nil {
		return nil
	} else if p.units == nil {
		p.units = map[string]*unitMerge{}
	}
	m := &unitMerge{Put: p, name: name, top: at, was: at, unit: item.Unit}
	if to := p.movedTo(name, at, true); to != "" && !p.followed[to] && p.Folder.TakesWhole(to) {
		m.top, item.Path, item.Was = to, to, at
	}
	m.keepIgnored(item)
	if first := p.units[m.top]; first != nil {
		first.twice, p.units[at] = true, first
		return first
	}
	p.units[at], p.units[m.top] = m, m
	item.Unit.Done, m.outline = m.done, p.Ledger.outlineOf(*item.Mode, item.Xattrs)
	m.state = p.Ledger.stateOf(&files.Entry{Meta: folder.Meta{Kind: folder.Dir, Mode: *item.Mode, MTime: *item.MTime, Extra: &folder.Extra{Xattrs: item.Xattrs}}})
	m.mergeTop(ctx, item)
	item.Unit.Choose = func(now, next map[string]*files.Entry) files.Choice {
		if m.choice = m.choose(ctx, now, next); m.choice == files.Drop {
			m.seen = nil
		}
		return m.choice
	}
	return m
}

// keepIgnored is merge.keepIgnored, for the whole unit.
func (m *unitMerge) keepIgnored(item *files.Item) {
	top, k := merge{Put: m.Put}, m.Ledger.keys(path.Join(m.Local, m.name), m.was)
	var err error
	top.base, top.own, top.known, err = m.Ledger.find(k)
	m.fail(err)
	if m.wasIgnored = top.wasIgnored(item); top.keepIgnored(item, k[0]) {
		m.top = item.Path
	}
	m.staysIgnored = item.Ignored
}

// mergeTop has the unit's own directory keep the attributes that the copy has not changed.
func (m *unitMerge) mergeTop(ctx context.Context, item *files.Item) {
	base, _, known, err := m.Ledger.find(m.Ledger.keys(path.Join(m.Local, m.name), m.was))
	if m.fail(err); !known || m.Replace {
		return
	}
	atOnce, cancel := context.WithCancel(ctx) // A put does not wait for a device to catch up.
	cancel()
	if now, _ := m.Folder.Stat(atOnce, m.top); now.IsDir() {
		local := &files.Entry{Meta: folder.Meta{Kind: folder.Dir, Mode: *item.Mode, MTime: *item.MTime, Extra: &folder.Extra{Xattrs: item.Xattrs}}}
		m.mergeAttrs(&base, local, &now)
		item.Attrs = files.Attrs{Mode: &local.Mode, MTime: &local.MTime, Xattrs: local.Xattrs()}
	}
}

// mergeAttrs gives a local entry the folder's mode, attributes and time, but for what the copy has changed.
func (m *unitMerge) mergeAttrs(base *note, local, now *files.Entry) {
	if m.Replace || base.state == (state{}) || local == nil || now == nil || local.Kind != now.Kind {
		return
	}
	ours := m.Ledger.stateOf(local)
	if ours.content() == m.Ledger.stateOf(now).content() && (ours.time() == base.time() || hasTimeOf(local, now)) {
		local.MTime = now.MTime
	}
	if local.Kind != folder.Symlink {
		mode, xattrs := m.Ledger.mergeAttrs(m.Ledger.startedWith(base, local, now), local, now)
		local.Mode, local.Extra = mode, &folder.Extra{Xattrs: xattrs}
	}
}

// done also notes the unit's directory, which may be a new one, so that a rename of it can be followed.
func (m *unitMerge) done() {
	var top files.Entry
	m.view(func(t *folder.Tree) { top, _ = t.Lookup(m.top) }) // It may have gone already.
	k := m.Ledger.keys(path.Join(m.Local, m.name), m.was)
	if m.choice != files.Drop && m.unit.Ignored {
		m.seen = append(m.seen, sighting{keys: k, state: m.state, file: ignoredID, outline: m.outline})
	} else if m.choice != files.Drop && top.IsDir() {
		m.seen = append(m.seen, sighting{keys: k, state: m.Ledger.stateOf(&top), file: idOf(&top), outline: m.outline})
	}
	m.note(m.choice, m.seen...)
}

func (m *unitMerge) keysOf(at string) keys {
	return m.Ledger.keys(path.Join(m.Local, m.name, at[len(m.top):]), m.was+at[len(m.top):])
}

// isOnlyMoved reports whether a copy has no notes of its own, as after a move on its disk, and yet has
// only files that this device saw last or that the folder has had. One that lacks a file which this device
// has seen may have had it deleted, unless the device has seen a later state, and the file is newer than all of the copy's.
// An empty directory that neither this device nor the folder knows is new.
func (m *unitMerge) isOnlyMoved(ctx context.Context, now, next map[string]*files.Entry) bool {
	filled, newest, older := map[string]bool{}, int64(math.MinInt64), false
	for at := range next {
		filled[path.Dir(at)] = true
	}
	for at, e := range next {
		base, own, known, err := m.Ledger.find(m.keysOf(at))
		made := e.IsDir() && !filled[at] && !known && now[at] == nil
		same := m.Ledger.stateOf(e).content() == base.content()
		if !same && m.unit.IsLook(m.Folder, m.top, at) {
			same = !m.workedOn(ctx, e, base)
		}
		if m.fail(err); own || made || err != nil || !e.IsDir() && (!same || base.unsynced) && !m.isVersion(ctx, e, false) {
			return false
		} else if !e.IsDir() && !m.unit.IsLook(m.Folder, m.top, at) {
			newest, older = max(newest, e.MTime), older || known && !same
		}
	}
	for at, e := range now {
		if next[at] == nil && (!older || e.MTime <= newest) {
			base, _, _, err := m.Ledger.find(m.keysOf(at))
			if m.fail(err); err != nil || base.state != (state{}) {
				return false
			}
		}
	}
	return true
}

func (m *unitMerge) choose(ctx context.Context, now, next map[string]*files.Entry) files.Choice {
	var edited, overtaken, differ, got bool
	if m.seen = nil; m.twice {
		m.fail(fmt.Errorf("%s is left out, since the copy also has it under a former name: move one away", m.top))
		return files.Drop
	}
	weigh := func(at string) {
		seen := sighting{keys: m.keysOf(at)}
		base, own, _, err := m.Ledger.find(seen.keys)
		m.fail(err)
		ours, theirs := m.stateOrZero(next[at]), m.stateOrZero(now[at])
		if path.Base(at) == ignore.FileName && now[at] != nil && next[at] == nil {
			return // Rules stay.
		} else if path.Base(at) == ignore.FileName && now[at] != nil && own && !m.Replace && ours.content() == base.content() && ours.content() != theirs.content() && !now[at].IsDir() && !next[at].IsDir() {
			next[at].Content, next[at].Extra = now[at].Content, now[at].Extra // So do their changes, on either side of a conflict.
			return
		} else if m.unit.Ignored {
			seen.file = ignoredID
		} else if base.file == ignoredID && next[at] == nil { // The note is of another file, which is saved apart.
			overtaken, differ = true, true
			return
		}
		if e := next[at]; e != nil {
			seen.outline = m.Ledger.outlineOf(e.Mode, e.Xattrs())
		}
		if m.mergeAttrs(&base, next[at], now[at]); !own {
			base = note{}
		}
		seen.state, seen.unsynced = ours, !m.unit.Ignored && (base.unsynced || ours.content() != theirs.content())
		m.seen = append(m.seen, seen)
		if m.unit.IsLook(m.Folder, m.top, at) && next[at] != nil && now[at] != nil {
			if !m.meanSame(next[at], now[at]) {
				differ = true
				edited = edited || m.workedOn(ctx, next[at], base)
				overtaken = overtaken || m.workedOn(ctx, now[at], base)
			}
			return
		}
		if base.unsynced && !edited && ours != (state{}) && theirs.content() != base.content() {
			edited, err = m.lacks(ctx, at, new(files.Entry), base.state)
			m.fail(err)
		}
		edited = edited || ours.content() != base.content()
		overtaken = overtaken || theirs.content() != base.content()
		differ, got = differ || ours.content() != theirs.content(), got || base.got
	}
	for at := range next {
		weigh(at)
	}
	for at := range now {
		if next[at] == nil {
			weigh(at)
		}
	}
	switch {
	case m.Replace, !overtaken, !differ:
		return files.Replace
	case now == nil && !edited:
		gone, err := m.isGone(ctx, next, got)
		if m.fail(err); gone || err != nil {
			return files.Drop
		}
		return files.Replace
	case now == nil:
		return files.Replace
	case edited && !m.isOnlyMoved(ctx, now, next):
		return files.KeepBoth
	}
	return files.Drop
}

// isGone is lookAt's gone. If rules that went ahead have made the directory again, the first file that it lacks tells.
func (m *unitMerge) isGone(ctx context.Context, next map[string]*files.Entry, got bool) (bool, error) {
	for _, at := range append([]string{m.top}, slices.Sorted(maps.Keys(next))...) {
		if there, gone, err := m.lookAt(ctx, at, got); there.Kind == folder.Stub || err != nil {
			return gone, err
		}
	}
	return false, nil
}

// workedOn reports whether more than a look may have changed a file.
func (m *unitMerge) workedOn(ctx context.Context, e *files.Entry, base note) bool {
	if m.Ledger.stateOf(e).content() == base.content() {
		return false
	}
	was := m.versionOf(ctx, e.Path, base)
	return was == nil || !m.meanSame(was, e)
}

// meanSame reports whether one is known to say what the other does.
func (m *unitMerge) meanSame(a, b *files.Entry) bool {
	if a.Size() == b.Size() && a.Content.Sum == b.Content.Sum {
		return true
	}
	meaning := m.Folder.MeaningOf(&a.Meta)
	return meaning != "" && meaning == m.Folder.MeaningOf(&b.Meta)
}

func (m *unitMerge) stateOrZero(e *files.Entry) state {
	if e == nil {
		return state{}
	}
	return m.Ledger.stateOf(e)
}

// GoneToken is for Got, and says that an entry is no longer in the checkout.
var GoneToken = hex.EncodeToString(append(make([]byte, tokenStart), plainOutline(0, nil)...))
