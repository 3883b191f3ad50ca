package ignore

import (
	"path"
	"regexp"
	"strings"

	"lockbox/internal/rules/folder"
)

// asideMark is in the name of an ignored file that has made way for a synced one.
const asideMark = ".ignored-here-"

func isAside(name string) bool { return strings.Contains(name, asideMark) }

// AsideName returns another name for an ignored file, which any rules cover. It takes
// its tag from random, which is from crypto/rand.Text.
func AsideName(name, random string) string {
	const tagLength, longestExt = 6, 16
	stem, ext := name, path.Ext(name)
	if ext == stem || len(ext) > longestExt {
		ext = ""
	}
	tail := asideMark + strings.ToLower(random[:tagLength]) + ext
	return strings.ToValidUTF8(stem[:min(len(stem)-len(ext), folder.MaxName-len(tail))], "") + tail
}

var (
	backupPrefix = regexp.MustCompile(`^[.#~_]*$`)
	backupSuffix = regexp.MustCompile(`^($|[.#~_-])`)
	// workingCopy has the backups, swap files and autosaves of vim, Emacs, nano, Kate and JetBrains.
	workingCopy = regexp.MustCompile(`^(?:(.+)~|#(.+)#|(.+)\.(?:sw[a-p]|kate-swp|save)|(.+)___jb_(?:tmp|old)___)$`)
)

// SetsAside reports whether a rename only adds to a name, as a program does to make
// room for a new version: notes~, notes.bak, app.log.1.
func SetsAside(from, to string) bool {
	before, after, found := strings.Cut(path.Base(to), path.Base(from))
	return found && path.Dir(from) == path.Dir(to) && backupPrefix.MatchString(before) && backupSuffix.MatchString(after)
}

// Originals returns the paths of which an editor would keep a working copy at name.
func Originals(name string) []string {
	parts := workingCopy.FindStringSubmatch(path.Base(name))
	if parts == nil {
		return nil
	}
	dir, original := path.Dir(name), strings.Join(parts[1:], "")
	return []string{path.Join(dir, original), path.Join(dir, strings.TrimPrefix(original, "."))}
}
