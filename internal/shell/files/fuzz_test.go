package files

import (
	"testing"

	"github.com/git-pkgs/gitignore"

	"lockbox/internal/rules/folder"
)

// Any member can write the rules. None may reach beyond their directory, or hide the top one's.
func FuzzRules(f *testing.F) {
	for _, seed := range []string{"*", "a/**/b\n!*.c", "[[:alpha:]-]\\", "../*\n/**/"} {
		f.Add([]byte(seed), "a/x/b", false)
	}
	f.Fuzz(func(t *testing.T, text []byte, name string, isDir bool) {
		name, err := folder.CleanPath(name)
		if err != nil || name == "" {
			return
		}
		r := rules{matcher: gitignore.New("")}
		r.matcher.AddPatterns(text, "in")
		if r.match("in/"+name, isDir); r.match("out/"+name, isDir) || r.match(RulesName, false) {
			t.Errorf("%q reaches beyond its directory, to %q", text, name)
		}
	})
}
