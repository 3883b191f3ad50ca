package main

import (
	"errors"
	"os"
	"path/filepath"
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

func TestOnlyAScriptWithNoVerdictIsBroken(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	for _, c := range []struct {
		source        string
		shows, broken bool
	}{
		{source: "raise SystemExit(1)", shows: true},
		{source: "raise SystemExit(0)"},
		{source: "raise SystemExit(2)", broken: true},
		{source: "raise OSError()", broken: true},
		{source: "\n# Needs luck.\nraise SystemExit(2)"},
	} {
		script := filepath.Join(t.TempDir(), "bug.py")
		if err := os.WriteFile(script, []byte(c.source), 0o600); err != nil {
			t.Fatal(err)
		}
		shows, err := play(script, nil)
		if broken := err != nil && !errors.Is(err, errUnlucky); shows != c.shows || broken != c.broken {
			t.Errorf("%q: shows %t, with error %v", c.source, shows, err)
		}
	}
}

func TestNoDirectoryIsNoOpenBug(t *testing.T) {
	if names, err := openBugs(filepath.Join(t.TempDir(), "testdata")); len(names) > 0 || err != nil {
		t.Errorf("got %q, %v", names, err)
	}
}
