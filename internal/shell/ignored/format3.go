package ignored

import (
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// heldAttr marks a private entry of format 3 that was only waiting for the end of a copy. Its value is
// a name, and then paths, at which it was to stay ignored. A zero byte comes before each path.
const heldAttr = "lockbox.held"

func isHeld(e *Entry) bool { return len(e.Xattrs()[heldAttr]) > 0 }

// findHeld returns such entries, parents first, and reports whether any file but litter is ignored.
func findHeld(s *sides, dir folder.DirID, at string) (held []Entry, ignores bool) {
	entries, _ := s.list(Private, dir) // A replica that has stopped stops the device.
	for _, e := range entries {
		e.Path = path.Join(at, e.Name)
		if isHeld(&e) {
			held = append(held, e)
		}
		if e.IsDir() {
			below, some := findHeld(s, e.Dir, e.Path)
			held, ignores = append(held, below...), ignores || some
		} else {
			ignores = ignores || !isHeld(&e) && !ignore.IsLitter(e.Name)
		}
	}
	return held, ignores
}

// settleHeld sends those that no rule covers, and takes the mark off the rest. What fails is found
// again at the next start.
func settleHeld(s *Store, held []Entry) {
	var wanted Selection
	for _, e := range held {
		stays := strings.Split(string(e.Xattrs()[heldAttr]), "\x00")
		if stays[0] != e.Name && !slices.Contains(stays[1:], e.Path) && !s.covered(e.Path, e.IsDir()) {
			wanted.add(&e)
		} else if !s.rules.in(parentOf(e.Path)).Awaited() {
			_, _ = s.sides.change(Private, func(p *folder.Plan) error {
				return p.SetAttrs(e.Path, folder.Attrs{Xattrs: AttrsOf(&e).Xattrs})
			})
		}
	}
	if !wanted.empty() {
		s.release(wanted)
	}
}
