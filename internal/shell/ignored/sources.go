package ignored

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

const maxCopies = 16

var (
	errLinkLeaves    = errors.New("it is a link that leaves the folder or is absolute, so make it a relative link or a file")
	errLinkLoops     = errors.New("it is a link that leads in a circle")
	errNoTarget      = errors.New("there is no such file")
	errTooManyCopies = errors.New("it has too many conflict copies: see `lockbox conflicts`")
)

// A source is a file that holds rules, or the reason why a link leads to none.
type source struct {
	Entry // with Ignored set
	err   error
}

// A level is where one directory's rules are. Its first source is the file itself, and
// the rest are conflict copies.
type level struct {
	dir     string
	file    Entry // what is at the name, which may be a link
	sources []source
	via     []string // the paths that links lead through
	gap     *gap
}

// missing reports whether the file itself is not there, or what its link leads to.
func (l *level) missing() bool {
	return l.sources == nil || l.sources[0].ConflictOf != "" || errors.Is(l.sources[0].err, errNoTarget)
}

// level finds the rules file of a directory. shared and private are the directory on each
// side, and zero where that lacks it.
func (t trees) level(dir string, shared, private *Entry, g *gaps) (l level) {
	l.dir = dir
	var found []Entry
	if shared.IsDir() {
		found = versionsAt(t.shared.At(shared.Dir), ignore.FileName, Shared)
	}
	if found == nil && private.IsDir() {
		found = versionsAt(t.private.At(private.Dir), ignore.FileName, Private)
	}
	if l.add(t, dir, found, 0); found != nil {
		l.file = found[0]
	}
	if shared.IsDir() {
		l.gap = g.see(t.shared, shared.Dir, &l)
	}
	return l
}

// levelOf is level for a shared directory, if that shows.
func (t trees) levelOf(id folder.DirID, g *gaps) (l level, shown bool) {
	dir, shown, _ := t.shared.DirPath(id)
	if shown {
		l = t.level(dir, &Entry{Meta: folder.Meta{Kind: folder.Dir, Dir: id}}, &Entry{}, g)
	}
	return l, shown
}

// versionsAt returns the file or link that a view has at a name, and its conflict copies.
func versionsAt(w folder.View, name string, on Side) (found []Entry) {
	if e, err := w.Lookup(name); err == nil && !e.IsDir() {
		found = append(found, e)
	}
	found = append(found, w.CopiesOf(name)...)
	for i := range found {
		found[i].Ignored = bool(on)
	}
	return found
}

// add takes in some entries of a directory, and follows those that are links.
func (l *level) add(t trees, dir string, found []Entry, hops int) {
	for _, e := range found {
		switch {
		case len(l.sources) > maxCopies:
			l.sources[maxCopies].err = errTooManyCopies
			return
		case e.Kind == folder.File:
			l.sources = append(l.sources, source{Entry: e})
		default:
			if err := l.follow(t, dir, e.Target(), hops+1); err != nil {
				l.sources = append(l.sources, source{e, err})
			}
		}
	}
}

// follow adds what a link in dir leads to.
func (l *level) follow(t trees, dir, target string, hops int) error {
	to := path.Join(dir, target)
	if path.IsAbs(target) || to == ".." || strings.HasPrefix(to, "../") {
		return errLinkLeaves
	} else if hops > ignore.MaxLinks {
		return errLinkLoops
	}
	l.via = append(l.via, to)
	for _, above := range lineage(parentOf(to)) {
		if at, _ := t.find(folder.DirID{}, above); at.shown().Kind == folder.Symlink {
			l.via = append(l.via, above)
			return l.follow(t, parentOf(above), at.shown().Target()+to[len(above):], hops+1)
		}
	}
	found := versionsAt(t.shared.At(folder.DirID{}), to, Shared)
	if found == nil && t.private != nil {
		found = versionsAt(t.private.At(folder.DirID{}), to, Private)
	}
	if found == nil {
		return fmt.Errorf("it is a link to %s, and %w", to, errNoTarget)
	}
	l.add(t, parentOf(to), found, hops)
	return nil
}

// levels returns the rules files from the root down to a directory, which need not exist.
func (t trees) levels(dir string, g *gaps) (levels []level) {
	shared, private := Entry{Meta: folder.Meta{Kind: folder.Dir}}, Entry{}
	if t.private != nil {
		private = shared
	}
	descend := func(tree *folder.Tree, e *Entry, name string) {
		if e.IsDir() {
			*e, _ = tree.At(e.Dir).Lookup(name)
		}
	}
	for _, dir := range append([]string{""}, lineage(dir)...) {
		if dir != "" {
			descend(t.shared, &shared, path.Base(dir))
			descend(t.private, &private, path.Base(dir))
		}
		if l := t.level(dir, &shared, &private, g); l.sources != nil || l.gap != nil {
			levels = append(levels, l)
		}
	}
	return levels
}

// rulesPaths returns where the rules for a directory are, or would be.
func rulesPaths(dir string, levels []level) []string {
	paths := []string{ignore.FileName}
	for _, above := range lineage(dir) {
		paths = append(paths, path.Join(above, ignore.FileName))
	}
	for i := range levels {
		paths = append(paths, levels[i].via...)
	}
	return paths
}

// appendKey appends what differs whenever the level's rules may.
func (l *level) appendKey(key []byte) []byte {
	key = append(append(key, l.dir...), 0)
	for i := range l.sources {
		if key = append(key, l.sources[i].ID[:]...); l.sources[i].err != nil {
			key = append(key, l.sources[i].err.Error()...)
		}
	}
	return append(append(key, strings.Join(l.via, "\x00")...), 0)
}
