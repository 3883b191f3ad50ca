package main

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"lockbox/internal/base/must"
)

func TestTheReadmeListsExactlyTheOpenBugs(t *testing.T) {
	var listed []string
	for _, link := range regexp.MustCompile(scripts+`/(\S+)\.py`).FindAllSubmatch(must.Get(os.ReadFile("../../README.md")), -1) {
		listed = append(listed, string(link[1]))
	}
	open := must.Get(openBugs("testdata"))
	for _, name := range slices.Concat(listed, open) {
		if inReadme, played := slices.Contains(listed, name), slices.Contains(open, name); inReadme != played {
			t.Errorf("%s: in the README's known issues: %t; has a script: %t", name, inReadme, played)
		}
	}
}
