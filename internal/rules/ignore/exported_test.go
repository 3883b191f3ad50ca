package ignore

import (
	"strings"
	"testing"

	"lockbox/internal/rules/folder"
)

func FuzzAnExportedNameIsCoveredAndTurnsBack(f *testing.F) {
	for _, name := range []string{".env", "a.tar.gz", FileName, ExportList, "..ignored-here-backup", "x.ignored-here-backup.key", strings.Repeat("é", 127), "caf\xe9.key", LongNames, ".env.ignored-here-backup"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if own, ok := Unexported(name); ok && (own == "." || own == ".." || Exported(own) != name) {
			t.Fatalf("%q is taken for %q", name, own)
		}
		if name == "" || len(name) > folder.MaxName || strings.Contains(name, "/") {
			return
		}
		marked := Exported(name)
		if !(Rules{}).Cover(marked, false) || len(marked) > folder.MaxName {
			t.Fatalf("%q is exported as %q", name, marked)
		}
		if own, ok := Unexported(marked); own != name && (ok || !TooLongToMark(name)) && strings.Trim(name, ".") != "" {
			t.Fatalf("%q comes back as %q", name, own)
		}
	})
}
