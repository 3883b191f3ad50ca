package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func deadLinks(dir string, tops ...string) (dead []string) {
	for _, name := range must.Get(pages(dir, tops...)) {
		page := filepath.Join(dir, name)
		for _, l := range link.FindAllStringSubmatch(code.ReplaceAllString(string(must.Get(os.ReadFile(page))), ""), -1) {
			target := page
			if l[2] != "" {
				target = filepath.Join(filepath.Dir(page), l[2])
			}
			if _, err := os.Stat(target); err != nil || l[3] != "" && !hasAnchor(target, l[3]) {
				dead = append(dead, name+": "+l[0])
			}
		}
	}
	return dead
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(must.Get(os.ReadFile(page))), -1), func(h []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

func TestNoLinkIsDeadInTheRepository(t *testing.T) {
	for _, dead := range deadLinks("..", "README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "journal") {
		t.Error(dead)
	}
}

func TestNoLinkIsDeadInAPackage(t *testing.T) {
	dir := t.TempDir()
	if err := copyManual("..", dir); err != nil {
		t.Fatal(err)
	}
	for _, dead := range deadLinks(dir, ".") {
		t.Error(dead)
	}
	if readme := string(must.Get(os.ReadFile(filepath.Join(dir, "README.md")))); !strings.Contains(readme, "](docs/install.md)") || !strings.Contains(readme, "design journal") {
		t.Error("the README has lost a live link, or the text of a dead one")
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	dir := t.TempDir()
	page := "# A hub's disk\n[a](#a-hubs-disk) [b](a.md#none) [c](none.md) [d](https://example.com/x) `e[f](g)`\n"
	if err := os.WriteFile(filepath.Join(dir, "a.md"), []byte(page), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, want := deadLinks(dir, "."), []string{"a.md: [b](a.md#none)", "a.md: [c](none.md)"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
