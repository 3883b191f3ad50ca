package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lockbox/internal/rules/ignore"
)

// A local tree can have rules that are in no rules file of the folder: an edited one that get has set aside,
// and an export's list. What they cover is put as ignored, for as long as they are there.

// withKept adds a directory's list, and what get has set aside of its rules files.
func (r *localRules) withKept(top, dir string, rules []*Item) *localRules {
	names := []string{path.Join(dir, ignore.ExportList)}
	for _, it := range rules {
		in, name := path.Split(it.Path)
		entries, _ := os.ReadDir(filepath.Join(top, filepath.FromSlash(in))) // Its own scan meets any failure.
		for _, e := range entries {
			if isAsideOf(e.Name(), name) {
				names = append(names, in+e.Name())
			}
		}
	}
	for _, name := range names {
		if local := filepath.Join(top, filepath.FromSlash(name)); isRegular(local) {
			r = r.with(dir, scanLeaf(local, name, 0))
		}
	}
	return r
}

func isRegular(local string) bool {
	info, err := os.Lstat(local)
	return err == nil && info.Mode().IsRegular()
}

// treeRules are all the rules in one directory of a local tree.
type treeRules struct {
	own, kept *localRules
	above     []outerList
	// marked says that an export has marked the entry, or a directory above it: see Marked.
	marked bool
}

// An outerList has the list of an export of which a tree is a part, or the export's rules above the tree.
type outerList struct {
	rules *localRules
	top   string // the tree's path in the export
}

// listsAbove reads the lists in the directories above a tree's top.
func listsAbove(top string) (lists []outerList, _ error) {
	dir, err := filepath.Abs(top)
	if resolved, err := filepath.EvalSymlinks(dir); err == nil { // It fails on some of Windows' drives.
		dir = resolved
	}
	for within := ""; err == nil && dir != filepath.Dir(dir); {
		dir, within = filepath.Dir(dir), path.Join(filepath.Base(dir), within)
		if isRegular(filepath.Join(dir, ignore.ExportList)) {
			r := rulesIn(dir, path.Dir(within), map[string]treeRules{})
			lists = append(lists, outerList{r.kept, within}, outerList{r.own, within})
		}
	}
	return lists, err
}

// covering returns the path of a rules file by which an entry is ignored, or "".
func (r treeRules) covering(name string, isDir bool) string {
	listed := func(l outerList) bool { return l.rules.covering(path.Join(l.top, name), isDir) != "" }
	if r.marked || r.kept.covering(name, isDir) != "" || slices.ContainsFunc(r.above, listed) {
		return ignore.ExportList
	}
	return r.own.covering(name, isDir)
}

// rulesIn reads those of a directory and of the ones above it. known has the earlier answers.
func rulesIn(top, dir string, known map[string]treeRules) treeRules {
	r, ok := known[dir]
	if ok {
		return r
	} else if dir != "." {
		r = rulesIn(top, path.Dir(dir), known)
	}
	files := scanRules(top, path.Join(dir, ignore.FileName), 0)
	for _, file := range files {
		r.own = r.own.with(dir, file)
	}
	r.kept = r.kept.withKept(top, dir, files)
	known[dir] = r
	return r
}

// asPattern escapes what a rule would not take literally. No rule can name a line's end.
var asPattern = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, " ", `\ `, "\n", "?", "\r", "?")

// KeepIgnored lists, at the top of a local tree, those of some ignored items that its rules do not cover.
// It returns the list's path, or "" if it has had nothing to add. Even then a list marks the top, for a put of a part.
func KeepIgnored(top string, items []*Item) (list string, _ error) {
	slices.SortFunc(items, func(a, b *Item) int { return cmp.Compare(a.Path, b.Path) })
	known, listed, text := map[string]treeRules{}, map[string]bool{}, ""
	ruled := false
	for _, it := range items {
		dir, isDir := path.Dir(it.Path), it.Mode.IsDir()
		switch {
		case it.Path == ".", ignore.IsLitter(it.Path), ignore.Rules{}.Cover(it.Path, isDir):
		case listed[dir]:
			listed[it.Path] = true
		case rulesIn(top, dir, known).covering(it.Path, isDir) == "":
			listed[it.Path], text = true, text+"/"+asPattern.Replace(it.Path)+"\n"
		default:
			ruled = true
		}
	}
	file := filepath.Join(top, ignore.ExportList)
	earlier, _ := os.ReadFile(file) // There is usually none.
	switch {
	case text != "":
		list = file
	case ruled && len(earlier) == 0:
		text = "# What the rules in this export cover stays ignored, even if only a part of it is brought back.\n"
	default:
		return "", nil
	}
	err := os.WriteFile(file, append(earlier, text...), 0o600)
	if len(earlier)+len(text) > ignore.MaxSize {
		err = errors.Join(err, errors.New("the list is too long to apply"))
	}
	if err != nil {
		return "", fmt.Errorf("the files are written, but a put of them may send the ignored ones, so write rules for those first: %w", err)
	}
	return list, nil
}
