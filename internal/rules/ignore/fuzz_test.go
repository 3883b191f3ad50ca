package ignore

import (
	"testing"

	"lockbox/internal/rules/folder"
)

// Any member can write the rules. None may reach beyond their directory, or hide the top one's.
func FuzzRules(f *testing.F) {
	for _, seed := range []string{"*", "a/**/b\n!*.c", "[[:alpha:]-]\\", "../*\n/**/", "\xff\xfe*\x00", "\xe9\r"} {
		f.Add([]byte(seed), "a/x/b", false)
	}
	f.Fuzz(func(t *testing.T, data []byte, name string, isDir bool) {
		name, err := folder.CleanPath(name)
		if err != nil || name == "" {
			return
		}
		text, _, _ := Decode(data)
		r := Compile([]Level{{Dir: "in", Texts: [][]byte{text}}})
		if r.Match("in/"+name, isDir); r.Match("out/"+name, isDir) || r.Match(FileName, false) {
			t.Errorf("%q reaches beyond its directory, to %q", data, name)
		}
	})
}
