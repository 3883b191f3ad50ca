// Package ignore says which names a folder's ignore rules cover. It does no I/O.
//
// Rules have git's syntax. Wherever they are in doubt they cover more rather than
// less, since a file can be sent later but never taken back.
package ignore

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/git-pkgs/gitignore"
	"golang.org/x/text/unicode/norm"
	"lockbox/internal/rules/unit"
)

// FileName is the name of a file that says what to ignore in and below its directory.
const FileName = ".lockboxignore"

// ExportList is the name of a file at the top of an export that has ignored files. It has rules for those that the
// export's own do not cover. Any rules cover it, so the folder never has it.
const ExportList = FileName + ".ignored-here-export"

// A Level is one directory's rules file and its conflict copies.
type Level struct {
	Dir string // "" for the root
	// Texts come from Decode. The first is that of the file itself.
	Texts [][]byte
	// Unread says that the file, or a copy, cannot be read.
	Unread bool
	// Awaited says that one of those has only yet to arrive.
	Awaited bool
	// Via has the paths that the file leads to, if it is a symbolic link.
	Via []string
}

// Rules are those in force in one directory. The zero value covers only the names that
// AsideName makes. They are safe for concurrent use.
type Rules struct {
	// matchers has one for the files themselves, and one for each conflict copy in its file's place.
	matchers []*gitignore.Matcher
	// inRepository is the same, with only the patterns that are meant for the inside of a repository's directory.
	inRepository []*gitignore.Matcher
	unread       bool
	awaited      bool
	via          []string
	find         func(dir string) Store // see Among
}

// Compile joins the levels from the root down to a directory.
func Compile(levels []Level) (r Rules) {
	forGit := slices.Clone(levels)
	for i, l := range levels {
		r.unread, r.awaited, r.via = r.unread || l.Unread, r.awaited || l.Awaited, append(r.via, l.Via...)
		if _, inside := unit.Enclosing(l.Dir + "/"); !inside {
			forGit[i].Texts = nil
			for _, text := range l.Texts {
				forGit[i].Texts = append(forGit[i].Texts, bytes.Join(repositoryPattern.FindAll(text, -1), []byte("\n")))
			}
		}
	}
	r.matchers, r.inRepository = matchersOf(levels), matchersOf(forGit)
	return r
}

// repositoryPattern finds the lines that name a repository's directory. git itself applies no pattern
// there, and db/ or release/ would take objects and branches out of a repository.
var repositoryPattern = regexp.MustCompile(`(?m)^(?:!|.*/)?(?:\Q` + strings.Join(unit.Trackers(), `\E|\Q`) + `\E)/.*$`)

func matchersOf(levels []Level) (all []*gitignore.Matcher) {
	with := func(level int, text []byte) *gitignore.Matcher {
		m := gitignore.New("")
		for i, l := range levels {
			if i == level {
				m.AddPatterns(text, norm.NFC.String(l.Dir))
			} else if len(l.Texts) > 0 {
				m.AddPatterns(l.Texts[0], norm.NFC.String(l.Dir))
			}
		}
		return m
	}
	if len(levels) > 0 {
		all = append(all, with(-1, nil))
	}
	for i, l := range levels {
		for _, text := range l.Texts[min(1, len(l.Texts)):] {
			all = append(all, with(i, text))
		}
	}
	return all
}

// Empty reports whether there is no rules file in or above the directory.
func (r Rules) Empty() bool { return r.matchers == nil }

// Awaited reports whether some rules have yet to arrive, so that Cover may soon answer otherwise.
func (r Rules) Awaited() bool { return r.awaited }

// Unread reports whether some rules cannot be read, so that Cover is true of every name.
func (r Rules) Unread() bool { return r.unread }

// ComeFrom reports whether a file holds rules, or a link to them.
func (r Rules) ComeFrom(name string) bool {
	return path.Base(name) == FileName || slices.Contains(r.via, name)
}

// Match reports whether a pattern matches an entry of the directory, given by its path from
// the root. A file that holds rules matches only along with its directory.
func (r Rules) Match(name string, isDir bool) bool {
	if !isDir && r.ComeFrom(name) {
		if name, isDir = path.Dir(name), true; name == "." {
			return false
		}
	}
	name = norm.NFC.String(name) // An accent may be typed one way, and be in a name the other.
	if dir, inside := unit.Enclosing(name); inside {
		return matches(r.matchers, dir, true) || matches(r.inRepository, name, isDir)
	}
	return matches(r.matchers, name, isDir)
}

func matches(all []*gitignore.Matcher, name string, isDir bool) bool {
	return slices.ContainsFunc(all, func(m *gitignore.Matcher) bool { return m.MatchPath(name, isDir) })
}

// AsksFor reports whether the pattern that decides about an entry has a !.
func (r Rules) AsksFor(name string, isDir bool) bool {
	if isDir {
		name += "/"
	}
	return !r.Empty() && r.matchers[0].MatchDetail(norm.NFC.String(name)).Negate
}

// Originals is the function of that name, but gives none for a file that a pattern with ! asks
// for. A database's log still goes with its database.
func (r Rules) Originals(name string) []string {
	all := Originals(name)
	if _, isLog := DatabaseOf(name); all != nil && !isLog && r.AsksFor(name, false) {
		return nil
	}
	return all
}

// Cover reports whether a new entry is to be ignored: a pattern matches it, or some
// rules cannot be read, or its name is from AsideName. The first two yield to Spares.
func (r Rules) Cover(name string, isDir bool) bool {
	return (r.Match(name, isDir) || r.unread && (isDir || !r.ComeFrom(name))) && !r.Spares(name, isDir) || isAside(name)
}
