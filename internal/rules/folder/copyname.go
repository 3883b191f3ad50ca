package folder

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lockbox/internal/rules/circle"
)

const (
	copyMarker = " (conflict from "
	// plainMarker takes its place where a unit's program reads every name, and may stop at a space.
	plainMarker = "-conflict-from-"
	maxCopyExt  = 32
	maxCopyFrom = 40
)

// LooksLikeCopy reports whether a conflict copy could have a name.
func LooksLikeCopy(name string) bool {
	return strings.Contains(name, copyMarker) || strings.Contains(name, plainMarker)
}

// needsPlainNames reports whether a unit's program owns all that is in g.
func (t *naming) needsPlainNames(g group) bool {
	_, use := t.locate(g[0].id, plainMarker)
	return use.Owned
}

// copyName gives "notes (conflict from laptop 3fa2c1d0).txt". The tag does not
// depend on which other copies exist.
func (t *naming) copyName(stand Stand, name string, attempt int, plain bool) string {
	sum := sha256.Sum256([]byte(stand.Tag + name))
	label := fmt.Sprintf("%s %x", t.label(stand.Author), sum[:4])
	if attempt > 1 {
		label += fmt.Sprint(" ", attempt)
	}
	if plain {
		label = plainMarker + strings.Map(plainRune, label)
		return clip(name, MaxName-len(label)) + label
	}
	stem, ext := name, ""
	if i := strings.LastIndexByte(stem, '.'); i > 0 && len(stem)-i <= maxCopyExt {
		stem, ext = stem[:i], stem[i:]
	}
	label = copyMarker + label + ")"
	return clip(stem, MaxName-len(label)-len(ext)) + label + ext
}

func plainRune(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return r
	}
	return '-'
}

// label returns a device's name in a form that any file system accepts.
func (t *naming) label(id circle.DeviceID) (name string) {
	if t.hooks.DeviceName != nil {
		name = t.hooks.DeviceName(id)
	}
	name = strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) || strings.ContainsRune(`/\:*?"<>|()`, r) {
			return '_'
		}
		return r
	}, name)
	return cmp.Or(clip(name, maxCopyFrom), id.String()[:8])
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
func (t *naming) originals(g group, name string) (out []string) {
	if !LooksLikeCopy(name) {
		return nil
	}
	marker := copyMarker
	if t.needsPlainNames(g) {
		marker = plainMarker
	}
	for at := 0; ; at++ {
		i := strings.Index(name[at:], marker)
		if i < 0 {
			break
		}
		if at += i; marker == plainMarker {
			out = append(out, name[:at])
		} else if _, ext, ok := strings.Cut(name[at:], ")"); ok {
			out = append(out, name[:at]+ext)
		}
	}
	if out != nil && len(name) > MaxName-utf8.UTFMax { // the stem may have been cut
		for _, d := range g {
			for k := range t.rows.Scan(contestedKey(d, name[:strings.Index(name, marker)]), "") {
				out = append(out, k[1+len(d.id):])
			}
		}
		slices.Sort(out)
	}
	return out
}
