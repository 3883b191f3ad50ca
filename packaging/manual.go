package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// link matches a Markdown link that is no URL. Its groups are the text, the path and the anchor.
var link = regexp.MustCompile(`\[([^\[\]]*)\]\(([^()\s:#]*)(?:#([^()\s]*))?\)`)

// copyManual copies the manual from a repository. A link to what a package
// lacks, such as the source or the journal, becomes its text.
func copyManual(repo, to string) error {
	if err := os.CopyFS(filepath.Join(to, "docs"), os.DirFS(filepath.Join(repo, "docs"))); err != nil {
		return err
	}
	names, err := pages(repo, "README.md", "CHANGELOG.md", "docs")
	if err != nil {
		return err
	}
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(repo, name))
		if err != nil {
			return err
		}
		text = link.ReplaceAllFunc(text, func(whole []byte) []byte {
			parts := link.FindSubmatch(whole)
			if len(parts[2]) == 0 || packaged.MatchString(filepath.ToSlash(filepath.Join(filepath.Dir(name), string(parts[2])))) {
				return whole
			}
			return parts[1]
		})
		if err := os.WriteFile(filepath.Join(to, name), text, 0o644); err != nil {
			return err
		}
	}
	return nil
}

var packaged = regexp.MustCompile(`^(docs(/|$)|README\.md$|CHANGELOG\.md$)`)

// pages lists the Markdown files at or under some paths of a directory.
func pages(dir string, tops ...string) (names []string, err error) {
	for _, top := range tops {
		err = fs.WalkDir(os.DirFS(dir), top, func(name string, _ fs.DirEntry, err error) error {
			if filepath.Ext(name) == ".md" {
				names = append(names, name)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}
