package files_test

import (
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

func TestAnImportLooksOnlyAtTakenPathsAndTellsWhatItLeft(t *testing.T) {
	n := start(t, nil)
	n.put("replaced", "old")
	n.put("kept", "old")
	n.put("large", "old")
	bodies := map[string]string{"new": "new", "dir/new": "new", "replaced": "new", "kept": "new", "large": string(random(2 << 20))}
	looked, left := make(chan string, len(bodies)), map[string]*files.Entry{}
	n.must(n.Import(t.Context(), func(yield func(files.Item, error) bool) {
		for path, body := range bodies {
			item := files.Item{Path: path, Kind: folder.File, Body: strings.NewReader(body)}
			item.Look = func(*folder.Tree) { looked <- path }
			item.Done = func(e *files.Entry) { left[path] = e } // One side's batches take turns.
			item.Choose = func(_, _ *files.Entry) files.Choice {
				if path == "kept" {
					return files.Drop
				}
				return files.Replace
			}
			if !yield(item, nil) {
				return
			}
		}
	}))
	close(looked)
	var paths []string
	for path := range looked {
		paths = append(paths, path)
	}
	slices.Sort(paths)
	if !slices.Equal(paths, []string{"kept", "large", "replaced"}) {
		t.Errorf("it looked at %v", paths)
	}
	for path := range bodies {
		now, told := must.Get(n.Stat(t.Context(), path)), left[path]
		if told == nil || told.File != now.File || told.Content.Sum != now.Content.Sum {
			t.Errorf("%s: it told of %+v, and has left %+v", path, told, now)
		}
	}
}
