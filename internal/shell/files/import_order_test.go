package files_test

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// listed yields files that hold their own paths, and then an error if there is one.
func listed(paths []string, last error) iter.Seq2[files.Item, error] {
	return func(yield func(files.Item, error) bool) {
		for _, path := range paths {
			if !yield(files.Item{Path: path, Kind: folder.File, Attrs: files.Attrs{MTime: new(int64(1))}, Body: strings.NewReader(path)}, nil) {
				return
			}
		}
		if last != nil {
			yield(files.Item{}, last)
		}
	}
}

// unfollowed returns those of some files that the one at path does not follow.
func (n *node) unfollowed(path string, others ...string) (left []string) {
	check(n.tb, n.Replica().View(func(t *folder.Tree) {
		e, err := t.Lookup(path)
		check(n.tb, err)
		var followed causal.Set
		for work := slices.Clone(e.Version.Needs); len(work) > 0; work = work[1:] {
			if !followed.Has(work[0]) {
				followed.Add(work[0])
				work = append(work, t.Get(work[0]).Needs...)
			}
		}
		for _, other := range others {
			if e, _ := t.Lookup(other); !followed.Has(e.Dot) {
				left = append(left, other)
			}
		}
	}))
	return left
}

func TestImportSavesRefsAfterWhatTheyRestOn(t *testing.T) {
	n := start(t, nil)
	check(t, start(t, n).device.Close()) // Nothing is synced.
	var objects []string
	for i := range 3000 {
		objects = append(objects, fmt.Sprintf("r/.git/objects/%02x/%d", i%256, i))
	}
	all := slices.Concat([]string{"r/.git/packed-refs", "r/.git/refs/heads/main", "r/.git/HEAD"}, objects)

	cut := errors.New("cut")
	if _, err := n.Import(t.Context(), listed(all[:2000], cut)); !errors.Is(err, cut) {
		t.Fatal(err)
	}
	for _, path := range all[:3] {
		if _, err := n.Stat(t.Context(), path); err == nil {
			t.Errorf("an import that was cut short has saved %s", path)
		}
	}

	if res := n.must(n.Import(t.Context(), listed(all, nil))); res.Files != len(all) || n.read(all[1]) != all[1] {
		t.Fatalf("%d of %d files are saved", res.Files, len(all))
	}
	if left := slices.Concat(n.unfollowed(all[0], objects...), n.unfollowed(all[1], objects...), n.unfollowed(all[2], objects...)); left != nil {
		t.Errorf("%d files are not followed, such as %s", len(left), left[0])
	}
	for _, path := range objects { // The first few come along with their directories.
		if e, err := n.Stat(t.Context(), path); err != nil || !e.Version.Ordered {
			t.Fatalf("%s may be listed before its content: %v", path, err)
		}
	}
	before, _ := n.Stat(t.Context(), all[1])
	n.must(n.Import(t.Context(), listed(all, nil)))
	if after, _ := n.Stat(t.Context(), all[1]); after.ID != before.ID {
		t.Error("a ref that is unchanged has got a new version")
	}
}

func TestImportCopiesAFileThatItHoldsBack(t *testing.T) {
	n := start(t, nil)
	n.put("a/HEAD", "older")
	n.must(n.Import(t.Context(), func(yield func(files.Item, error) bool) {
		_ = yield(files.Item{Path: "a/HEAD", Kind: folder.File, Body: strings.NewReader("text")}, nil) &&
			yield(files.Item{Path: "copy", Kind: folder.File, CopyOf: "a/HEAD"}, nil)
	}))
	n.want("a/HEAD=text", "copy=text")
}
