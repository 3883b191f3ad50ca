package foldersim

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/ignore"
)

// A token names one save. It is also the file's size, so a listing shows which it is.
type token int64

// An entry is a file, or with no token a directory.
type entry struct {
	token           token
	ignored, absent bool
}

// A view is all that a device lists, by path. Its methods are the naive model: what a
// plain directory would do, and what git would ignore.
type view map[string]entry

func under(name, dir string) bool { return name == dir || strings.HasPrefix(name, dir+"/") }

func (v view) isDir(name string) bool {
	e, ok := v[name]
	return name == "." || ok && e.token == 0
}

func (v view) hasChildren(dir string) bool {
	for name := range v {
		if name != dir && under(name, dir) {
			return true
		}
	}
	return false
}

func (v view) hasFiles(dir string) bool {
	for name, e := range v {
		if e.token != 0 && under(name, dir) {
			return true
		}
	}
	return false
}

// hasOnlyHusks reports whether a directory has nothing but deleted ones, which had stayed for the sake of ignored files.
func (v view) hasOnlyHusks(dir string, rules map[token][]string) bool {
	for name, e := range v {
		if covered, _ := v.matches(name+"/", rules); name != dir && under(name, dir) && (e.token != 0 || !e.ignored || covered) {
			return false
		}
	}
	return dir != "" && v.hasChildren(dir)
}

// madeUp reports whether a device chose the name. Such names depend on what else is there.
func madeUp(name string) bool {
	return strings.Contains(name, "conflict") || strings.Contains(name, ".ignored-here-") || strings.HasPrefix(name, "lost-")
}

func (v view) hasMadeUpNames() bool { return slices.ContainsFunc(slices.Collect(maps.Keys(v)), madeUp) }

// put makes the parents too. It and the other changes report whether they can be made.
func (v view) put(name string, t token) bool {
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if v[dir].token != 0 {
			return false
		}
	}
	if v.isDir(name) {
		return false
	}
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		v[dir] = entry{}
	}
	v[name] = entry{token: t}
	return true
}

func (v view) mkdir(name string) bool {
	if _, taken := v[name]; taken || !v.isDir(path.Dir(name)) {
		return false
	}
	v[name] = entry{}
	return true
}

func (v view) remove(name string, recursive bool) bool {
	if _, ok := v[name]; !ok || !recursive && v.hasChildren(name) {
		return false
	}
	maps.DeleteFunc(v, func(other string, _ entry) bool { return under(other, name) })
	return true
}

func (v view) rename(from, to string) bool {
	_, found := v[from]
	if _, taken := v[to]; !found || from == to {
		return found
	} else if under(to, from) || !v.isDir(path.Dir(to)) || taken && v.isDir(from) != v.isDir(to) || v.hasChildren(to) {
		return false
	}
	for name, e := range maps.Clone(v) {
		if under(name, from) {
			delete(v, name)
			v[to+name[len(from):]] = e
		}
	}
	return true
}

// matches reports whether the rules above a file match it or one of its
// directories. A pattern is a name or a glob, and with a final slash matches only a
// directory. unsure says that some of those rules are not on the device.
func (v view) matches(name string, rules map[token][]string) (matched, unsure bool) {
	parts := strings.Split(name, "/")
	for i := range parts {
		e := v[path.Join(path.Join(parts[:i]...), ignore.FileName)]
		unsure = unsure || e.absent
		for _, pattern := range rules[e.token] {
			matched = matched || globs(pattern, parts[i:])
		}
	}
	return matched, unsure
}

// globs reports whether a pattern matches one of the names in a file's path.
func globs(pattern string, names []string) bool {
	glob, dirOnly := strings.CutSuffix(pattern, "/")
	if dirOnly {
		names = names[:len(names)-1]
	}
	return slices.ContainsFunc(names, func(name string) bool { ok, _ := path.Match(glob, name); return ok })
}

// count returns how many files have a save. Two devices that move it over different files leave it in both.
func (v view) count(t token) (n int) {
	for _, e := range v {
		if e.token == t {
			n++
		}
	}
	return n
}

func (v view) rulesFiles() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v)), func(name string) bool { return path.Base(name) != ignore.FileName || madeUp(name) })
}

// tokens drops all but which save is where.
func (v view) tokens() map[string]token {
	tokens := map[string]token{}
	for name, e := range v {
		tokens[name] = e.token
	}
	return tokens
}

func (v view) shared() view {
	shared := maps.Clone(v)
	maps.DeleteFunc(shared, func(_ string, e entry) bool { return e.ignored })
	return shared
}

// hasRulesInConflict reports whether the device may cover more than matches says.
func (v view) hasRulesInConflict() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(v)), func(name string) bool { return strings.Contains(name, ignore.FileName+" (conflict") })
}

func TestOnlyEmptyDeletedDirectoriesAreHusks(t *testing.T) {
	rules, husk := map[token][]string{1: {"x/"}}, entry{ignored: true}
	for i, v := range []view{
		{"a": {}, "a/x": husk},
		{"a": {}},
		{"a": {}, "a/x": {}},
		{"a": {}, "a/x": husk, "a/x/f": {token: 2, ignored: true}},
		{"a": {}, "a/x": husk, ignore.FileName: {token: 1}},
	} {
		if got := v.hasOnlyHusks("a", rules); got != (i == 0) {
			t.Errorf("%v: got %t", v, got)
		}
	}
}
