//go:build linux

package e2e

import (
	"os"
	"testing"

	"lockbox/internal/front/api"
)

func TestPuttingATreeBackDropsNoEdit(t *testing.T) {
	w, a, b := pair(t)
	for _, name := range []string{"mine", "theirs", "both", "gone", "old/f", "mode"} {
		a.Put("t/"+name, "base")
	}
	a.Run("get", "t", w.Path("copy"))
	b.Run("get", "t/mode", w.Path("mode"))
	must(t, os.Chmod(w.Path("mode"), 0o700))
	b.Run("put", w.Path("mode"), "t/mode", patient)
	b.Put("t/theirs", "B's")
	b.Put("t/both", "B's too")
	b.Run("rm", "-r", "t/gone", "t/old", patient)
	w.Settle(a, b)
	// Neither a restart nor another reader changes what the copy started from.
	a.Kill()
	a.Up()
	a.Run("get", "t", w.Path("other"))
	a.Cat("t/both")
	for _, name := range []string{"mine", "both", "mode"} {
		w.WriteFile("copy/"+name, "A's "+name)
	}
	for again := range 2 { // By then only the folder's mode differs in one more file.
		var change api.Change
		a.JSON(&change, "put", w.Path("copy"), "t", patient)
		if change.Skipped != 3+again || change.Conflicts != 1-again {
			t.Errorf("put reports %+v", change)
		}
		w.Settle(a, b)
		wantVersions(t, agreed(t, a, b), "A's mine", "B's", "A's both", "B's too", "A's mode")
	}
	for _, e := range list(t, b) {
		if e.Path == "t/old" || e.Path == "t/mode" && e.Mode != 0o700 {
			t.Errorf("%s is there with mode %o", e.Path, e.Mode)
		}
	}
	a.Run("put", "--replace", w.Path("copy"), "t", patient)
	wantVersions(t, contents(t, a), "A's mine", "base", "A's both", "B's too", "A's mode", "base", "base")
	if a.DiskHolds([]byte("theirs"), []byte(w.Path("copy"))) {
		t.Error("a name is on the disk in the clear")
	}
}

func TestPutReplacesOnlyWhatItsCopyStartedFrom(t *testing.T) {
	w, a, b := pair(t)
	for name, start := range map[string]func(name string){
		"get":   func(name string) { a.Run("get", name, w.Path(name)) },
		"into":  func(name string) { a.Run("get", name, w.Dir) },
		"moved": func(name string) { a.Run("get", name, w.Path("elsewhere")) },
		"cat":   func(name string) { a.Run("cat", name) },
		"put":   func(name string) { a.Run("put", w.WriteFile(name, "first"), name, patient) },
	} {
		a.Put(name, "base")
		start(name)
		b.Put(name, "B's")
		w.Settle(a, b)
		var change api.Change
		if a.JSON(&change, "put", w.WriteFile(name, "A's"), name, patient); change.Conflicts != 1 {
			t.Errorf("after %s, put reports %+v", name, change)
		}
		if a.JSON(&change, "put", w.WriteFile(name, "A's next"), name, patient); a.Cat(name) != "A's next" {
			t.Errorf("after %s, a second edit left %q", name, a.Cat(name))
		}
	}
	var conflicts []api.Entry
	if a.JSON(&conflicts, "conflicts"); len(conflicts) != 5 {
		t.Errorf("the conflicts are %v", conflicts)
	}
}

func TestPutWithNothingToLoseReplaces(t *testing.T) {
	w, a, b := pair(t)
	b.Put("f", "read here")
	w.Settle(a, b)
	a.Cat("f")
	w.WriteFile("t/one", "1")
	w.WriteFile("two", "2")
	for _, local := range []string{"t/one", "two", "t/one"} {
		a.Run("put", w.Path(local), "f", patient)
		wantFiles(t, map[string]string{"f": string(w.ReadFile(local))}, a)
	}
	a.Run("put", w.Path("t"), "t", patient)
	a.Run("rm", "-r", "t", patient)
	a.Run("put", w.Path("t"), "t", patient)
	wantFiles(t, map[string]string{"f": "1", "t/one": "1"}, a)
}
