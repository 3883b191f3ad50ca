package files_test

import (
	"slices"
	"testing"

	"lockbox/internal/shell/files"
)

// git commits while the walk goes on, and packs its refs after every other commit.
func TestCopyOfABusyRepositoryHasWhatItsRefsName(t *testing.T) {
	n := start(t, nil)
	commits := 0
	commit := func() {
		commits++
		id := itemPath(20 * commits)
		n.put("r/objects/"+id, "object")
		if n.put("r/refs/heads/main", id); commits%2 == 0 {
			n.put("r/packed-refs", id)
			n.must(n.Remove(t.Context(), "r/refs/heads/main", false))
		}
	}
	n.put("r/HEAD", "ref: refs/heads/main")
	commit()
	var copied, named []string
	check(t, n.WalkToCopy(t.Context(), "r", func(e files.Entry, _ files.Presence) error {
		if copied = append(copied, e.Path); e.Name == "main" || e.Name == "packed-refs" {
			file, err := n.OpenEntry(t.Context(), &e)
			check(t, err)
			defer file.Close()
			id := make([]byte, file.Size())
			_, err = file.ReadAt(id, 0)
			named = append(named, string(id))
			return err
		}
		commit()
		return nil
	}))
	if len(named) == 0 || slices.ContainsFunc(named, func(id string) bool { return !slices.Contains(copied, "r/objects/"+id) }) {
		t.Errorf("the refs name %q, and the copy has %q", named, copied)
	}
}
