// Package localname gives each name in the folder one that a local disk can hold, and turns that back.
//
// The folder's names are any bytes. A disk may forbid some, or take two for one. Such a name gets
// an alias, as "what%3F (lockbox 5e1c07a2).txt" for "what?.txt". The digits are a checksum of the
// name. They keep aliases apart however a disk folds them, and tell an alias from a name that only
// looks like one. So the way back needs no table, and no knowledge of the disk.
package localname

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

const (
	maxName      = 255
	maxExtension = 32
	marker       = " (lockbox "
	cutMark      = "cut "
)

var (
	aliasForm = regexp.MustCompile(`(?s)^(.*) \(lockbox (cut )?[0-9a-f]{8}\)(\.[^.]*)?$`)
	reserved  = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)
)

// ErrCut means that an alias has only the start of its name. Dir.Find still tells which that is.
var ErrCut = errors.New("it stands for a name that is too long to be spelt on this disk")

// A Disk says which names a file system cannot hold. The zero Disk holds all.
type Disk struct {
	// Windows forbids some characters, the names of devices, and a dot or space at the end.
	Windows bool
	// Unicode forbids what is not UTF-8.
	Unicode bool
	// Folds takes names for one that differ only by case, or by Unicode form.
	Folds bool
	// Respells lists a name in one Unicode form, whichever it was given, as HFS+ does.
	// No way leads back from that to a name that mixes forms.
	Respells bool
}

var (
	// Windows is any disk, or a mount, as programs on Windows see it.
	Windows = Disk{Windows: true, Unicode: true, Folds: true}
	// Strictest is a disk that forbids all that any does.
	Strictest = Disk{true, true, true, true}
)

// Forms returns a name in each Unicode form, the composed one first.
func Forms(name string) []string { return []string{norm.NFC.String(name), norm.NFD.String(name)} }

func mixesForms(name string) bool {
	return !norm.NFC.IsNormalString(name) && !norm.NFD.IsNormalString(name)
}

// Forbidden reports whether Windows allows a character in no name.
func Forbidden(r rune) bool { return r < ' ' || strings.ContainsRune(`"*:<>?\|`, r) }

// Holds reports whether d can hold a name, if nothing else is in its directory.
func (d Disk) Holds(name string) bool {
	badEnd := strings.TrimRight(name, ". ") != name
	if d.Windows && (strings.ContainsFunc(name, Forbidden) || badEnd || reserved.MatchString(name)) {
		return false
	}
	return (!d.Unicode || utf8.ValidString(name)) && (!d.Respells || !mixesForms(name))
}

// Name returns what a name is called on d, unless that folds it into another. Its Alias is then free.
func (d Disk) Name(name string) string {
	if original, _ := Original(name); original != name || !d.Holds(name) {
		return Alias(name)
	}
	return name
}

// Key is the same for local names that d may take for one.
func (d Disk) Key(local string) string {
	if !d.Folds {
		return local
	}
	return norm.NFD.String(cases.Fold().String(strings.ToUpper(norm.NFD.String(local))))
}

// Alias returns a name's other name, which every disk can hold.
func Alias(name string) string {
	var escaped strings.Builder
	onlyASCII, escapes := !utf8.ValidString(name) || mixesForms(name), false
	for i, c := range []byte(name) {
		if c < utf8.RuneSelf {
			escapes = c == '%' || Forbidden(rune(c)) || i == 0 && reserved.MatchString(name) || i == len(name)-1 && (c == '.' || c == ' ')
		} else if onlyASCII || utf8.RuneStart(c) { // A disk could join an accent to the last digit of an escape.
			escapes = onlyASCII || escapes && !norm.NFC.PropertiesString(name[i:]).BoundaryBefore()
		}
		if escapes {
			fmt.Fprintf(&escaped, "%%%02X", c)
		} else {
			escaped.WriteByte(c)
		}
	}
	stem := escaped.String()
	extension := path.Ext(stem)
	if len(extension) > maxExtension || extension == stem || strings.Contains(extension, marker) {
		extension = ""
	}
	stem = strings.TrimSuffix(stem, extension)
	sum := sha256.Sum256([]byte(name))
	tail := fmt.Sprintf("%x)%s", sum[:4], extension)
	if len(stem)+len(marker)+len(tail) > maxName {
		tail = cutMark + tail
		stem = strings.ToValidUTF8(stem[:maxName-len(marker)-len(tail)], "")
	}
	return stem + marker + tail
}

// MayBeAlias reports whether a local name has the mark of one.
func MayBeAlias(local string) bool { return strings.Contains(local, marker) }

// Original returns the name that a local one stands for, which is mostly itself. An alias may be in any Unicode form.
func Original(local string) (string, error) {
	if !MayBeAlias(local) {
		return local, nil
	}
	parts := aliasForm.FindStringSubmatch(local)
	if parts == nil {
		return local, nil
	} else if parts[2] == cutMark && max(len(local), len(norm.NFD.String(local))) > maxName-utf8.UTFMax {
		return "", ErrCut
	}
	name, err := url.PathUnescape(parts[1] + parts[3])
	isName := !strings.ContainsAny(name, "/\x00") && name != "" && name != "." && name != ".."
	for _, name := range append(Forms(name), name) {
		if err == nil && isName && norm.NFD.String(Alias(name)) == norm.NFD.String(local) {
			return name, nil
		}
	}
	return local, nil
}
