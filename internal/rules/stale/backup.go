package stale

import (
	"slices"
	"strings"
)

// OriginalOf returns the name of the file that editors, sed and patch back up under a name.
func OriginalOf(backup string) (string, bool) {
	for _, suffix := range []string{"~", ".bak", ".old", ".orig"} {
		if name, ok := strings.CutSuffix(backup, suffix); ok {
			return name, strings.Trim(name, ".") != ""
		}
	}
	return "", false
}

// IsBackup reports whether the path of an open file, as Linux gives it, ends in such a name.
func IsBackup(path string) bool {
	_, ok := OriginalOf(strings.TrimSuffix(path, " (deleted)"))
	return ok
}

// IsLaterBackup reports whether current and save are both among a file's versions, which are given
// newest first, and save is the later. Nobody reads a backup before replacing it, and it has no edit of its own.
func IsLaterBackup(versions []Content, current, save Content) bool {
	later := slices.Index(versions, save)
	return later >= 0 && later < slices.Index(versions, current)
}
