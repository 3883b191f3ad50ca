package checkout

import (
	"bytes"
	"encoding/base32"
	"path"
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// A copy of an ignored file is saved as an ignored file, whatever has become of the rules and of its name.

// ignoredID stands in a note for the id of whatever was ignored. No rename of that can be followed.
var ignoredID = folder.FileID(bytes.Repeat([]byte{0xff}, len(folder.FileID{})))

// wasIgnored reports whether an item is a copy of something ignored. With only the device's note, its time must fit that.
func (m *merge) wasIgnored(item *files.Item) bool {
	if m.base.file != ignoredID || m.own {
		return m.base.file == ignoredID
	}
	s := m.Ledger.stateOf(&files.Entry{Meta: folder.Meta{Kind: item.Kind, MTime: *item.MTime, Extra: &folder.Extra{Target: item.Target}}})
	return s.time() == m.base.time() && (item.Kind == folder.File || s.content() == m.base.content())
}

// keepIgnored has such an item saved on this device alone, unless its user has sent the file since. If a synced
// entry has its name, it goes beside that, as the ignored one did. A plain directory merges with a synced one.
func (m *merge) keepIgnored(item *files.Item, k key) (aside bool) {
	if !m.wasIgnored(item) {
		return false
	}
	at := clean(item.Path)
	var synced files.Entry
	var history []folder.Revision
	m.view(func(t *folder.Tree) {
		synced, _ = t.Lookup(at)                      // There is usually none.
		history, _ = t.At(folder.DirID{}).History(at) // as above
	})
	sent := slices.ContainsFunc(history, func(r folder.Revision) bool {
		return r.Version != nil && m.placedHere(&r.Entry) && r.Version.Name == path.Base(at) && m.Ledger.stateOf(&r.Entry).content() == m.base.content()
	})
	if item.Kind == folder.Dir {
		sent = synced.IsDir() && (item.Unit == nil || synced.Author == m.Self)
	}
	if item.Ignored = !sent; sent || synced.Kind == folder.Stub {
		return false
	} else if item.Was == "" {
		item.Was = at
	}
	item.Path = path.Join(path.Dir(at), ignore.AsideName(path.Base(at), base32.StdEncoding.EncodeToString(k[:])))
	m.gone, m.lost = true, false
	return true
}
