package text

import "strings"

// Files counts files, and names the first few of those that it is given.
func Files(count int, paths []string) string { return Count(count, "file") + Naming(count, paths) }

// Naming returns a space and the first few of count paths in brackets, safe to print.
func Naming(count int, paths []string) string {
	const named = 5
	if paths = paths[:min(named, len(paths))]; len(paths) == 0 {
		return ""
	}
	list := Safe(strings.Join(paths, ", "))
	if len(paths) < count {
		list += ", …"
	}
	return " (" + list + ")"
}
