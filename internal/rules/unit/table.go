// Package unit says which directories are units, and how their states follow each other.
//
// A unit is a directory whose files make sense only together, such as a repository. It conflicts
// as a whole. This package has all that Lockbox knows about the programs that keep
// such directories. It does no I/O.
package unit

import (
	"regexp"
	"slices"
	"strings"
)

// MarkerName is the file with which a user makes any directory a unit.
const MarkerName = ".lockboxunit"

// A Kind is a row of the table. Indexes store these numbers.
type Kind uint8

// The kinds. The first that fits a directory is its kind.
const (
	None Kind = iota
	git
	mercurial
	subversion
	levelDB
	borg
	bundle
	marked
	restic
)

type row struct {
	// A directory is a unit if it has one of the names or extensions, or all the entries of one list
	// of markers. A marker that ends in / is a directory, and one that ends in * starts a file's name.
	names, extensions []string
	markers           [][]string
	// locks, scratch, looks, owned and logs match paths from the top of the unit: see Use.
	// Nothing that matches data is scratch or a look.
	locks, scratch, looks, owned, logs, data *regexp.Regexp
}

func paths(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile(`(?s)^(?:` + strings.Join(patterns, "|") + `)$`)
}

// gitDirs matches the start of a path in a repository, a linked work tree's part of it, or a submodule's.
const gitDirs = `(?:worktrees/[^/]+/|modules/.+/)?`

// gitLocked matches what git locks there. A bare repository may have a working tree in the same place, with its Cargo.lock.
const gitLocked = `(?:(?:refs|logs|reftable|objects|info|rebase-merge|sequencer)/.+|` +
	`[A-Z_]+|index(?:\..+)?|next-index-\d+|config(?:\.worktree)?|packed-refs|shallow|gc\.pid|gc\.log|gitdir)`

var table = [...]row{
	git: {
		names:   []string{".git"},
		markers: [][]string{{"HEAD", "objects/", "refs/"}},
		locks:   paths(`[^/]+\.lock`, gitDirs+gitLocked+`\.lock`),
		scratch: paths(gitDirs + `(?:[A-Z]+_EDITMSG|FETCH_HEAD|gc\.pid|gc\.log|lfs/tmp/.+)`),
		looks:   paths(gitDirs + `index`),
		owned: paths(`[A-Z_]+|index|packed-refs|shallow|info/refs`,
			`(?:refs|logs|reftable|objects|worktrees|modules|rebase-merge|rebase-apply|sequencer)/.+`),
		data: paths(`.*/refs/.*`),
	},
	mercurial: {
		names:   []string{".hg"},
		markers: [][]string{{"00changelog.i", "requires", "store/"}},
		locks:   paths(`(?:wlock|store/lock)(?:\.break)?`),
		scratch: paths(`w?cache(?:/.+)?`, `last-message\.txt`, `blackbox\.log[^/]*`, `(?:.+/)?\.[^/]+~`, `tmp[^/]+`),
		looks:   paths(`dirstate`),
		owned:   paths(`.+/.+|dirstate.*|branch|bookmarks.*|undo\..+|journal\..+`),
		logs:    paths(`store/journal(?:\.backupfiles)?`),
	},
	subversion: {
		names:   []string{".svn"},
		markers: [][]string{{"wc.db", "pristine/"}},
		scratch: paths(`tmp/.+`),
		owned:   paths(`.+`),
	},
	levelDB: { // and RocksDB
		markers: [][]string{{"CURRENT", "MANIFEST-*"}},
		scratch: paths(`LOCK`, `LOG(?:\.old[.0-9]*)?`),
		owned:   paths(`CURRENT|IDENTITY|(?:MANIFEST|OPTIONS)-\d+|\d+\.[a-z]+`),
		logs:    paths(`MANIFEST-\d+|\d+\.log`),
	},
	borg: {
		markers: [][]string{{"config", "data/", "hints.*"}},
		locks:   paths(`lock\.(?:exclusive|roster)`),
		scratch: paths(`lock\.(?:exclusive|roster).*`),
		owned:   paths(`data/.+|nonce|config\.old|(?:hints|index|integrity)\..+`),
	},
	bundle: {
		extensions: []string{
			".app", ".band", ".fcpbundle", ".imovielibrary", ".key", ".logicx", ".musiclibrary", ".numbers", ".pages",
			".photoslibrary", ".rtfd", ".scriv", ".sparsebundle", ".xcodeproj",
		},
	},
	marked: {markers: [][]string{{MarkerName}}},
	restic: {
		markers: [][]string{{"snapshots/", "keys/", "index/", "data/", "config"}},
		locks:   paths(`locks/.+`),
		owned:   paths(`(?:data|index|keys|snapshots)/.+`),
	},
}

// Named returns the kind that a directory has by its name alone.
func Named(name string) Kind {
	dot := strings.LastIndexByte(name, '.')
	for kind := range table {
		r := &table[kind]
		if dot == 0 && slices.Contains(r.names, name) || dot > 0 && slices.Contains(r.extensions, name[dot:]) {
			return Kind(kind)
		}
	}
	return None
}

// A Marker is an entry by which a unit is known.
type Marker struct {
	Name string
	// Dir is set for a directory, and Prefix for any file whose name starts with Name.
	Dir, Prefix bool
}

func markerOf(text string) Marker {
	last := text[len(text)-1]
	if last == '/' || last == '*' {
		text = text[:len(text)-1]
	}
	return Marker{text, last == '/', last == '*'}
}

// Matches reports whether an entry is such a marker.
func (m Marker) Matches(name string, isDir bool) bool {
	return m.Dir == isDir && (name == m.Name || m.Prefix && strings.HasPrefix(name, m.Name))
}

// KindOf returns the kind of a directory. has reports whether a marker is in it.
func KindOf(name string, has func(Marker) bool) Kind {
	if kind := Named(name); kind != None {
		return kind
	}
	for kind := range table {
		for _, all := range table[kind].markers {
			if !slices.ContainsFunc(all, func(text string) bool { return !has(markerOf(text)) }) {
				return Kind(kind)
			}
		}
	}
	return None
}

// IsMarker reports whether an entry's coming or going can change the kind of its directory.
func IsMarker(name string, isDir bool) bool {
	for kind := range table {
		for _, all := range table[kind].markers {
			if slices.ContainsFunc(all, func(text string) bool { return markerOf(text).Matches(name, isDir) }) {
				return true
			}
		}
	}
	return false
}

// IsGuard reports whether a store's program locks a file of some name, even if it is only to destroy the store.
func IsGuard(name string) bool { return name == "LOCK" }

var gitSettings = paths(`config(?:\.worktree)?|description`, `(?:hooks|info)/.+`)

// OnlyHouses reports whether a path in a unit of some name is no part of its program's store. A bare repository may have working trees inside it.
func (k Kind) OnlyHouses(name, path string) bool {
	return k == git && Named(name) != git && !k.Use(path).Owned && !gitSettings.MatchString(path)
}

// Trackers returns the names of the units that describe the files beside them, as a repository does
// its working tree. A file of such a name says that the unit is elsewhere.
func Trackers() []string { return trackers }

var trackers = slices.Concat(table[git].names, table[mercurial].names, table[subversion].names)

// Enclosing returns the outermost of the Trackers that a path is inside.
func Enclosing(path string) (top string, inside bool) {
	for start := 0; ; {
		length := strings.IndexByte(path[start:], '/')
		if length < 0 {
			return "", false
		}
		if slices.Contains(trackers, path[start:start+length]) {
			return path[:start+length], true
		}
		start += length + 1
	}
}

// A Use says what a unit's program does with one of its files. The zero Use is that of any other file.
type Use struct {
	// Scratch means something only on the device that made it, and never leaves that.
	Scratch bool
	// Lock is scratch that says, while it is there, that a program is at work.
	Lock bool
	// Look is rewritten by commands that change nothing: see Meaning.
	Look bool
	// Owned is written only by the program, which means to replace it whether or not it has read it.
	Owned bool
	// Log is kept open and appended to. After a crash the program needs it, and copes with a torn end.
	Log bool
}

// Use describes the entry at a path from the top of a unit.
func (k Kind) Use(path string) Use {
	if int(k) >= len(table) {
		return Use{}
	}
	r := &table[k]
	is := func(pattern *regexp.Regexp) bool { return pattern != nil && pattern.MatchString(path) }
	switch {
	case is(r.locks):
		return Use{Scratch: true, Lock: true, Owned: true}
	case is(r.scratch) && !is(r.data):
		return Use{Scratch: true, Owned: true}
	}
	return Use{Look: is(r.looks) && !is(r.data), Owned: is(r.owned), Log: is(r.logs)}
}
