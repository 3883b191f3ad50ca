package ignore

import (
	"slices"
	"testing"
)

func TestWorkingCopiesAndLogsStandForTheirFiles(t *testing.T) {
	for _, name := range []string{
		".key.un~", "key.~2~", ".#key", ".~lock.key#", ".key.swx", "key.bak", "key.tmp", "key.tmp.123", "key.123.tmp", "key-wal", "key-shm", "key-journal",
	} {
		if got := Originals("d/" + name); !slices.Contains(got, "d/key") {
			t.Errorf("%q has the originals %q", name, got)
		}
	}
	for _, name := range []string{".key.sample", "key.tmpl", "key.1", "key-walk", "-wal", ".~", "..~"} {
		if got := Originals("d/" + name); got != nil {
			t.Errorf("%q has the originals %q", name, got)
		}
	}
}

func TestOnlyPatternsThatNameGitApplyInsideIt(t *testing.T) {
	r := Compile([]Level{{Texts: [][]byte{[]byte("db/\nconfig\n*.pack\n**/.git/*.lock\n/old/.git\nvendor/\n")}}})
	for path, want := range map[string]bool{
		".git/objects/db/1": false, "p/.git/config": false, ".git/modules/m/objects/pack/a.pack": false,
		"db/1": true, "p.git/config": true, "p/.git/index.lock": true, "old/.git/HEAD": true, "vendor/p/.git/HEAD": true,
	} {
		if r.Cover(path, false) != want {
			t.Errorf("covering %q is not %t", path, want)
		}
	}
}
