package ignore

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// asideMark is in the name of an ignored file that has made way for a synced one.
const asideMark = ".ignored-here-"

func isAside(name string) bool { return strings.Contains(name, asideMark) }

// AsideName returns another name for an ignored file, which any rules cover. It takes
// its tag from random, which is from crypto/rand.Text.
func AsideName(name, random string) string {
	const tagLength = 6
	stem, ext := splitExt(name)
	tail := asideMark + strings.ToLower(random[:tagLength]) + ext
	return strings.ToValidUTF8(stem[:min(len(stem), folder.MaxName-len(tail))], "") + tail
}

// splitExt finds where a mark goes in a name.
func splitExt(name string) (stem, ext string) {
	const longestExt = 16
	if ext = path.Ext(name); ext == name || len(ext) > longestExt {
		return name, ""
	}
	return strings.TrimSuffix(name, ext), ext
}

var (
	backupPrefix = regexp.MustCompile(`^[.#~_]*$`)
	backupSuffix = regexp.MustCompile(`^($|[.#~_-])`)
	// workingCopy has the backups, swap files, autosaves, undo files and locks of vim, Emacs, nano,
	// Kate, JetBrains and LibreOffice, and the usual names of backups and temporary files.
	workingCopy = regexp.MustCompile(`^(?:(.+)\.un~|(.+)\.~\d+~|(.+)~|#(.+)#|\.~lock\.(.+)#|\.#(.+)|(.+)___jb_(?:tmp|old)___|` +
		`(.+?)(?:\.\d+)*\.tmp[-._0-9a-f]*|(.+)\.(?:sw[a-eg-px]|kate-swp|save|bak|old|orig|new|part))$`)
	staged  = regexp.MustCompile(`^\.(.+)\.[[:alnum:]]{6}$`)
	rotated = regexp.MustCompile(`^\.\d+$`)
	swap    = regexp.MustCompile(`^(\..+)?\.sw[a-px]$`)
)

// IsSwap reports whether a name is that of vim's swap file, which is never renamed to another file.
func IsSwap(name string) bool { return swap.MatchString(name) }

// IsBackup reports whether a rename is a program's way to make room for a file's next
// version: notes~, notes.bak, app.log.1, or any name that ends as vim's and Word's do.
func IsBackup(from, to string) bool {
	old, next := path.Base(from), path.Base(to)
	if slices.Contains(Originals(old), next) || slices.Contains(Staged(old), next) {
		return false // A working copy takes its file's name.
	}
	number, longer := strings.CutPrefix(next, old)
	gains := func(end string) bool { return strings.HasSuffix(next, end) && !strings.HasSuffix(old, end) }
	return gains("~") || gains(".tmp") || longer && rotated.MatchString(number) || slices.Contains(Originals(next), old)
}

// SetsAside is IsBackup, or any other rename that only adds to a name.
func SetsAside(from, to string) bool {
	before, after, found := strings.Cut(path.Base(to), path.Base(from))
	return IsBackup(from, to) || found && path.Dir(from) == path.Dir(to) && backupPrefix.MatchString(before) && backupSuffix.MatchString(after)
}

// DatabaseOf returns the SQLite database whose journal, log or index a name would be.
func DatabaseOf(name string) (string, bool) {
	if i := strings.LastIndex(name, sqlite.Unmatched); i > strings.LastIndex(name, "/") {
		name = name[:i]
	}
	database, _ := sqlite.SplitName(name)
	return database, database != ""
}

// unfinished matches the name under which a file is saved while it is still being written.
var unfinished = regexp.MustCompile(`(?s)^(.*) \(unfinished [-0-9]+ [.0-9]+\)(.*)$`)

// Originals returns the paths of the files for which a program would keep a working copy at name.
func Originals(name string) []string {
	if database, ok := DatabaseOf(name); ok {
		return []string{database}
	}
	if parts := unfinished.FindStringSubmatch(path.Base(name)); parts != nil {
		return beside(name, parts[1]+parts[2])
	}
	parts := workingCopy.FindStringSubmatch(path.Base(name))
	if parts == nil {
		return nil
	}
	original := strings.Join(parts[1:], "")
	return beside(name, original, strings.TrimPrefix(original, "."))
}

// Staged is Originals for rsync's temporary names. Other programs' files, such as .env.sample, look the same.
func Staged(name string) []string {
	parts := staged.FindStringSubmatch(path.Base(name))
	if parts == nil {
		return nil
	}
	return beside(name, parts[1], "."+parts[1])
}

func beside(name string, others ...string) (paths []string) {
	for _, other := range slices.Compact(others) {
		if other != "" && other != "." && other != ".." {
			paths = append(paths, path.Join(path.Dir(name), other))
		}
	}
	return paths
}
