package mount

import (
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// git writes a message to COMMIT_EDITMSG, closes that, runs its hooks and an editor, and reads it back. Another
// device's git may write its own there meanwhile. So the git that has written the file, and the
// programs that it starts, go on reading what was last saved here.

func isMessage(name string) bool { return strings.HasSuffix(name, "_EDITMSG") }

// noteMessage is told of each save.
func (n *node) noteMessage(by program, saved *folder.Entry) {
	if !isMessage(n.name) {
		return
	}
	dir := n.parent.dir
	if dir.amended, dir.amendedAs = new(*saved), n.name; by[0] != 0 && describeProcess(by[0].id()).name == "git" {
		dir.composer = by[0]
	}
}

// ownMessage opens the version that a thread is to read in place of the folder's, or returns nil.
func (s *seen) ownMessage(thread uint32, at spot) *files.File {
	if !isMessage(at.name) || at.parent.dir.composer == 0 {
		return nil
	} else if by := s.programs.of(thread); !slices.ContainsFunc(by[:], at.parent.dir.composer.is) {
		return nil
	}
	view := at.parent.dir.view
	history, _ := view.History().Of(s.ctx, at.name) // With none, there is only the folder's.
	var last *folder.Entry
	if at.parent.dir.amendedAs == at.name {
		last = at.parent.dir.amended
	}
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && (last == nil || e.Time > last.Time) && view.WroteHere(e) {
			last = e
		}
	}
	if last == nil {
		return nil
	}
	own, _ := view.OpenEntry(s.ctx, last) // as above
	return own
}

// usesBytes reports whether an open is to read a file or add to it. touch does neither, and could not set the times of an earlier version.
func usesBytes(flags uint32) bool {
	return flags&syscall.O_TRUNC == 0 && (flags&accessMode != syscall.O_WRONLY || flags&syscall.O_APPEND != 0)
}

// isOthersMessage reports whether a thread that opens n is to look its name up again, and get its own message.
func (s *seen) isOthersMessage(thread uint32, n *node) bool {
	if !n.foreign || n.held() {
		return false
	}
	own := s.ownMessage(thread, n.spot)
	defer closeSource(own)
	return own != nil && !n.is(&own.Entry)
}
