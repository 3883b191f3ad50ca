package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A file is one file or link of the view: the heads of one name that have the
// same bytes, best first.
type file struct {
	heads []*Version
	name  string // as shown
	copy  bool
}

// nameOrder ranks the claims on a name, best first. Time only picks which of
// two surviving versions looks like the original.
func nameOrder(a, b *Version) int {
	return cmp.Or(cmp.Compare(b.Rank, a.Rank), cmp.Compare(b.Time, a.Time), bytes.Compare(a.ID[:], b.ID[:]))
}

// body is equal for versions that have the same bytes.
type body struct {
	kind   Kind
	sum    [16]byte
	size   int64
	target string
}

func (m *Meta) body() body { return body{m.Kind, m.Content.Sum, m.Content.Size, m.Target()} }

// files returns the files that were written as name, best first. Copies do not
// have their own names yet.
func (g group) files(name string) []file {
	heads := g.versions(filesOf, name)
	if len(heads) == 0 {
		return nil
	}
	out := []file{{heads: heads, name: name}}
	if len(heads) > 1 {
		slices.SortFunc(heads, nameOrder)
		out = out[:0]
		index := map[body]int{}
		for _, v := range heads {
			i, ok := index[v.body()]
			if !ok {
				i, index[v.body()] = len(out), len(out)
				out = append(out, file{name: name, copy: true})
			}
			out[i].heads = append(out[i].heads, v)
		}
	}
	out[0].copy = g.withholds(name, heads[0].Rank)
	return out
}

// withholds reports whether a directory or a deletion keeps name from a file of
// the given rank.
func (g group) withholds(name string, rank int16) bool {
	for _, d := range g {
		if d.subs[name] != nil {
			return true
		}
		for v := d.graves[name]; v != nil; v = v.next {
			if v.Rank > max(rank, 0) {
				return true
			}
		}
	}
	return false
}

// named is files, with each copy named so as to hide nothing else.
func (t *Tree) named(g group, name string) []file {
	files := g.files(name)
	var taken map[string]bool
	for i := range files {
		f := &files[i]
		if !f.copy {
			continue
		}
		if taken == nil {
			taken = map[string]bool{}
		}
		for attempt := 1; f.name == name || taken[f.name] || g.reserves(f.name); attempt++ {
			f.name = t.copyName(f.heads[0], attempt)
		}
		taken[f.name] = true
	}
	return files
}

// reserves reports whether a copy must avoid name. A deletion counts, or the
// copy would slip into the place of a file that was just removed.
func (g group) reserves(name string) bool {
	return slices.ContainsFunc(g, func(d *dir) bool {
		return d.files[name] != nil || d.subs[name] != nil || d.graves[name] != nil
	})
}

const (
	copyMarker  = " (conflict from "
	maxCopyExt  = 32
	maxCopyFrom = 40
)

// copyName gives "notes (conflict from laptop 3fa2c1d0).txt". The tag comes from
// the line, so the name holds still while that device goes on saving, and does
// not depend on which other copies exist.
func (t *Tree) copyName(v *Version, attempt int) string {
	stem, ext := v.Name, ""
	if i := strings.LastIndexByte(stem, '.'); i > 0 && len(stem)-i <= maxCopyExt {
		stem, ext = stem[:i], stem[i:]
	}
	sum := sha256.Sum256(slices.Concat(v.Place.Line[:], []byte(v.Name)))
	label := fmt.Sprintf("%s%s %x", copyMarker, t.label(v.Author), sum[:4])
	if attempt > 1 {
		label += fmt.Sprint(" ", attempt)
	}
	return clip(stem, MaxName-len(label)-1-len(ext)) + label + ")" + ext
}

// label returns a device's name in a form that any file system accepts.
func (t *Tree) label(a author) string {
	name := strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) || strings.ContainsRune(`/\:*?"<>|()`, r) {
			return '_'
		}
		return r
	}, t.deviceName(a.Value()))
	return cmp.Or(clip(name, maxCopyFrom), a.Value().String()[:8])
}

// clip cuts s to at most n bytes, without splitting a character.
func clip(s string, n int) string {
	if len(s) <= n {
		return s
	}
	for least := n - (utf8.UTFMax - 1); n > least && !utf8.RuneStart(s[n]); {
		n--
	}
	return s[:n]
}

// originals returns the names of which name could be a conflict copy.
func (t *Tree) originals(g group, name string) []string {
	var out []string
	for at := 0; ; at++ {
		i := strings.Index(name[at:], copyMarker)
		if i < 0 {
			break
		}
		at += i
		if _, ext, ok := strings.Cut(name[at:], ")"); ok {
			out = append(out, name[:at]+ext)
		}
	}
	if out != nil && len(name) > MaxName-utf8.UTFMax { // the stem may have been cut
		for s := range t.counted().contested {
			if s.dir == g[0] && strings.HasPrefix(s.name, name[:strings.Index(name, copyMarker)]) {
				out = append(out, s.name)
			}
		}
		slices.Sort(out)
	}
	return out
}

// ConflictCopies returns every conflict copy, sorted by path.
func (t *Tree) ConflictCopies() []Entry {
	var out []Entry
	for s := range t.counted().contested {
		dirPath, ok := t.dirPath(s.dir)
		if !ok {
			continue
		}
		for _, f := range t.named(t.group(s.dir), s.name) {
			if f.copy {
				out = append(out, f.entry(dirPath))
			}
		}
	}
	slices.SortFunc(out, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	return out
}
