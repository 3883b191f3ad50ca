package mount

import (
	"slices"
	"time"

	"lockbox/internal/rules/folder"
)

// The mount sees only its own reads. A copy may also come from a command, a web page, an export
// or another device. So a file that has had an earlier version counts as having been read then.

// presumeRead is called before n is changed, replaced or made a backup.
func (s *seen) presumeRead(n *node) {
	if earlier, ok := s.presumed(n); ok && !anyBehind(s.sightingsOf(n)) {
		s.fellBehind(earlier, n)
	}
}

// presumed returns the earlier version that counts as read.
func (s *seen) presumed(n *node) (version, bool) {
	if n.kind != folder.File || !n.foreign || !n.attached() {
		return version{}, false
	}
	earlier, ok := s.earlierVersion(n, func(*folder.Entry) bool { return true })
	if !ok { // No save can be shown to contain the change from bytes that no file has.
		earlier, ok = version{n.stored.place, nothing.sum, 1}, s.hasLostEarlier(n)
	}
	return earlier, ok && !n.owned()
}

// newFor is how long after another device has made a file its user may not know of it.
const newFor = 10 * time.Minute

// isUnheardOf reports whether n, which nobody here has read, has just been made elsewhere and has been in no listing.
// A program that saves under its name may then mean to make a new file, as it would have a moment earlier.
// e is its entry, if the caller has that.
func (s *seen) isUnheardOf(n *node, e *folder.Entry) bool {
	if n.kind != folder.File || !n.foreign || !n.attached() {
		return false
	} else if e == nil {
		found, err := n.parent.dir.view.Stat(s.ctx, n.name)
		return err == nil && s.isUnheardOf(n, &found)
	}
	if !n.is(e) || e.Version == nil || n.parent.dir.listedAt >= e.Arrived() {
		return false
	}
	_, _, made := e.Version.Byline()
	return s.now()-made < int64(newFor) && !n.owned()
}

// fellBehind records that something here may have a version from before n.
func (s *seen) fellBehind(earlier version, n *node) {
	for _, key := range n.keys() {
		s.opened.replace(key, slices.Concat([]sighting{{version: earlier, day: dayOf(s.now()), behind: true}}, s.opened.all(key)))
	}
}

// earlierVersion returns the last one in n's history that has other bytes and counts.
func (s *seen) earlierVersion(n *node, counts func(*folder.Entry) bool) (version, bool) {
	if n.isFirst || folder.LooksLikeCopy(n.name) {
		return version{}, false
	}
	history, err := n.parent.dir.view.History().Of(s.ctx, n.name) // With none, nothing says so.
	n.isFirst = err == nil && len(history) == 1
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && !n.stored.sameBytes(e) && counts(e) {
			return versionOf(e), true
		}
	}
	return version{}, false
}

// hasLostEarlier reports whether n's bytes have replaced a version that history does not have.
func (s *seen) hasLostEarlier(n *node) (lost bool) {
	if folder.LooksLikeCopy(n.name) {
		return false
	}
	_ = s.folder.Replica().View(func(t *folder.Tree) { // The change meets any failure.
		for _, v := range t.Siblings(&folder.Meta{Kind: folder.File, File: n.fileID}) {
			for _, ref := range v.Replaces {
				lost = lost || v.Role == folder.Edit && !t.Past.Has(ref.Dot)
			}
		}
	})
	return lost
}
