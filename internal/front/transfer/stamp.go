package transfer

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lockbox/internal/rules/sqlite"
)

// A stamp is what a disk says of a file that changes whenever its bytes or attributes do, and that no
// program can set back. A file that still has the stamp with which it was put need not be read again.

// A Stamped is a local file as it is now, by its path in the tree.
type Stamped struct{ Path, Stamp string }

// A Recall returns the indexes of those files that the folder has just as they were put with those stamps.
type Recall func([]Stamped) []int

// MaxRecalled is how many files a Recall is asked about at once.
const MaxRecalled = 128

// A question is about some files of one directory.
type question struct {
	// answer has the items of the unchanged files, and nil for the others.
	answer func() []*Item
	size   int
}

// An asked is a file's place in a question. It is zero for one that must be read.
type asked struct {
	*question
	index int
}

// begin is called as the scan comes to the file. The workers that read ahead would all wait for a long question, so that is put at once.
func (a asked) begin() {
	if a.question != nil && a.index == 0 && a.size > workers() {
		go a.answer()
	}
}

// unchanged returns the file's item, or nil if it must be read.
func (a asked) unchanged() *Item {
	if a.question == nil {
		return nil
	}
	return a.answer()[a.index]
}

// in prepares the questions about a directory's entries, by their local names.
func (recall Recall) in(local, dir string, names *naming, entries []fs.DirEntry) map[string]asked {
	logged := map[string]bool{} // SQLite's commits may leave the database itself as it is.
	for _, e := range entries {
		if db, _ := sqlite.SplitName(e.Name()); db != "" {
			logged[strings.ToLower(db)] = true
		}
	}
	files := slices.DeleteFunc(slices.Clone(entries), func(e fs.DirEntry) bool {
		return !e.Type().IsRegular() || len(logged) > 0 && logged[strings.ToLower(e.Name())]
	})
	all := make(map[string]asked, len(files))
	for some := range slices.Chunk(files, MaxRecalled) {
		paths := make([]string, len(some))
		q := &question{sync.OnceValue(func() []*Item { return recall.ask(local, some, paths) }), len(some)}
		for i, e := range some {
			own, _ := names.own(e.Name()) // The scan reports a failure.
			paths[i], all[e.Name()] = path.Join(dir, own), asked{q, i}
		}
	}
	return all
}

func (recall Recall) ask(local string, entries []fs.DirEntry, paths []string) []*Item {
	files, sizes := make([]Stamped, len(entries)), make([]int64, len(entries))
	for i, e := range entries {
		if info, err := os.Lstat(filepath.Join(local, e.Name())); err == nil { // Reading it reports a failure.
			files[i], sizes[i] = Stamped{paths[i], stampOf(info)}, info.Size()
		}
	}
	items := make([]*Item, len(entries))
	for _, i := range recall(files) {
		items[i] = &Item{Path: paths[i], Size: sizes[i], Unchanged: true}
	}
	return items
}
