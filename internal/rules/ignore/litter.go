package ignore

import (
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

// BeforeAside takes AsideName back. It leaves any other name as it is.
func BeforeAside(name string) string {
	if !isAside(name) {
		return name
	}
	return asideTag.ReplaceAllString(name, "")
}

// IsLitter reports whether a file has such a name, or had before AsideName.
func IsLitter(name string) bool {
	name = BeforeAside(path.Base(name))
	return litter.MatchString(name) && // The working copies of _config.yml start like Finder's files.
		(!strings.HasPrefix(name, "._") || Originals(name) == nil && Staged(name) == nil)
}

// Litter is IsLitter, unless a pattern with ! asks for the file.
func (r Rules) Litter(name string) bool { return IsLitter(name) && !r.AsksFor(name, false) }

// HeadSize is how much of a file Disposable needs.
const HeadSize = 1 << 10

var (
	explorerView = regexp.MustCompile(`^\s*\[(?:\.ShellClassInfo|ViewState|LocalizedFileNames)\]`)
	libreLock    = regexp.MustCompile(`,\d\d\.\d\d\.\d{4} \d\d:\d\d,.*;$`)
)

// Disposable reports whether litter may be deleted: it is empty, or starts as its program writes it.
// A user's own file may happen to have such a name, and has no other copy.
func Disposable(name string, size int64, head []byte) bool {
	start, small := string(head), size <= HeadSize
	switch name = path.Base(name); {
	case size == 0:
		return true
	case strings.HasPrefix(name, "._"):
		return strings.HasPrefix(start, "\x00\x05\x16\x07")
	case strings.HasPrefix(name, ".DS_Store"):
		return strings.HasPrefix(start, "\x00\x00\x00\x01Bud1")
	case strings.HasPrefix(name, "~$"): // It has its owner's name in UTF-16. A document is a zip file, or text.
		return small && strings.Contains(start, "\x00") && !strings.HasPrefix(start, "PK")
	case strings.HasPrefix(name, ".~"):
		return small && libreLock.MatchString(start)
	case strings.HasSuffix(name, ".ini"): // It may be in UTF-16.
		return explorerView.MatchString(strings.ReplaceAll(strings.TrimPrefix(start, "\xff\xfe"), "\x00", ""))
	}
	return strings.HasPrefix(start, "\xd0\xcf\x11\xe0") // Thumbnails are in a compound file.
}
