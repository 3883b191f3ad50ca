package ignore

import (
	"bytes"
	"path"
	"regexp"
	"strings"
)

// Litter is what Finder, Explorer and office programs leave beside files: their views, thumbnails and locks.

var (
	litter = regexp.MustCompile(`^(?:\.DS_Store|Thumbs\.db|ehthumbs(?:_vista)?\.db|[Dd]esktop\.ini|\._.+|\.~lock\..+#|` +
		`~\$.+\.(?i:do[ct][xm]?|rtf|xl[sta][xmb]?|p[po][ts][xm]?|od[tsp]))$`)
	asideTag = regexp.MustCompile(regexp.QuoteMeta(asideMark) + `[0-9a-z]+`)
)

// IsLitter reports whether a file has such a name, or had before AsideName.
func IsLitter(name string) bool {
	if name = path.Base(name); isAside(name) {
		name = asideTag.ReplaceAllString(name, "")
	}
	return litter.MatchString(name) && // The working copies of _config.yml start like Finder's files.
		(!strings.HasPrefix(name, "._") || Originals(name) == nil && Staged(name) == nil)
}

// Litter is IsLitter, unless a pattern with ! asks for the file.
func (r Rules) Litter(name string) bool { return IsLitter(name) && !r.AsksFor(name, false) }

// appleDouble starts each file in which macOS keeps another's attributes.
const appleDouble = "\x00\x05\x16\x07"

// HeadSize is how much of a file Disposable needs.
const HeadSize = len(appleDouble)

// Disposable reports whether litter may be deleted. A user's own file may happen to start with ._ or ~$.
func Disposable(name string, size int64, head []byte) bool {
	const largestLock = 1 << 10
	switch name = path.Base(name); {
	case strings.HasPrefix(name, "._"):
		return size == 0 || bytes.HasPrefix(head, []byte(appleDouble))
	case strings.HasPrefix(name, "~$"), strings.HasPrefix(name, ".~"):
		return size <= largestLock
	}
	return true
}
