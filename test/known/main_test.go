package main

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"lockbox/internal/base/must"
)

func TestTheReadmeAndTheLimitsListExactlyTheOpenBugs(t *testing.T) {
	pages := slices.Concat(must.Get(os.ReadFile("../../README.md")), must.Get(os.ReadFile("../../docs/limits.md")))
	var listed []string
	for _, link := range regexp.MustCompile(scripts+`/(\S+)\.py`).FindAllSubmatch(pages, -1) {
		listed = append(listed, string(link[1]))
	}
	open := must.Get(openBugs("testdata"))
	for _, name := range slices.Concat(listed, open) {
		if told, played := slices.Contains(listed, name), slices.Contains(open, name); told != played {
			t.Errorf("%s: in the README or docs/limits.md: %t; has a script: %t", name, told, played)
		}
	}
}
