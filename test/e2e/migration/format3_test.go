//go:build linux

package migration

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

var format3 = flag.String("format3", os.Getenv("LOCKBOX_FORMAT3"), "the program that released format 3")

// lived has a circle that the release of format 3 left with more than its synced files. The laptop
// was killed with files open, and has a local copy. The found device was evicted, and has joined
// again but not started since. Both have ignored files.
const lived = "../testdata/formats/3-lived-in.tgz"

func TestFreezeFormat3(t *testing.T) {
	if *format3 == "" || *freeze == "" {
		t.Skip("only with -format3 and -freeze")
	}
	w := proctest.New(t)
	w.Binary = *format3
	all := w.Circle("desktop", "laptop", "found")
	desktop, laptop, found := all[0], all[1], all[2]
	for path, content := range map[string]string{".lockboxignore": "*.env\n", "plan": "the saved plan", "notes/todo": "old", "gone": "to be deleted"} {
		desktop.Put(path, content)
	}
	w.Settle(all...)
	laptop.Save("notes/laptop.env", "the laptop's secret")
	laptop.Save("open.env", "the saved secret")
	found.Save("notes/found.env", "the found device's secret")
	laptop.Run("get", "notes/todo", w.Path("copy"))

	stop(desktop, laptop)
	found.Save("only-on-found", large(4))
	found.Stop()
	desktop.Up()
	laptop.Up("--mount", w.Path("mount"))
	desktop.Run("evict", "found", "--yes")
	desktop.Run("rm", "gone")
	desktop.Put("notes/todo", "edited since the copy")
	found.Join(desktop)
	laptop.Await("has heard of the return", func(s api.Status) bool { return len(s.Members) == 3 })

	for _, name := range []string{"plan", "open.env"} {
		f, err := os.OpenFile(w.Path("mount/"+name), os.O_WRONLY, 0)
		must(t, err)
		defer f.Close()
		_, err = f.WriteAt([]byte("newer"), 4)
		must(t, err)
	}
	time.Sleep(7 * time.Second) // Writes to an open file are durable after five.
	laptop.Kill()
	shell(t, "fusermount3", "-uz", w.Path("mount"))
	desktop.Stop()
	if drafts, _ := filepath.Glob(laptop.Home + "/drafts-1/*"); len(drafts) < 2 {
		t.Fatalf("the drafts are %q", drafts)
	}
	if indexes, _ := filepath.Glob(found.Home + "/store/index-*"); len(indexes) == 0 {
		t.Fatal("the found device has no earlier index")
	}
	freezeHomes(t, w, desktop.Phrase, all)
}

func TestALivedInCircleOfFormat3OpensWhole(t *testing.T) {
	t.Parallel()
	h := thaw(t, lived)
	synced := map[string]string{
		".lockboxignore": "*.env\n", "notes": "dir", "notes/todo": "edited since the copy",
		"plan": "the newer plan", "only-on-found": digest(large(4)),
	}
	ignored := map[string]map[string]string{
		"laptop": {"notes/laptop.env": "the laptop's secret", "open.env": "the newer secret"},
		"found":  {"notes/found.env": "the found device's secret"},
	}
	all := h.up("desktop", "laptop", "found")
	// Only the record of local copies can tell that this one is untouched, and no rival edit.
	h.nodes["laptop"].Run("put", h.WriteFile("copy", "old"), "notes/todo")
	h.settle(all...)
	for _, n := range all {
		want := maps.Clone(synced)
		maps.Copy(want, ignored[n.Name])
		wantSame(t, n.Name, contents(n), want)
	}
	wantNoOldIndex(t, h.nodes["found"])
}

func TestLocalCopyOutlastsTheUpgrade(t *testing.T) {
	for name, getter := range map[string]string{"got under 0.2.1": *format3, "got after going back": os.Getenv("LOCKBOX_020")} {
		t.Run(name, func(t *testing.T) {
			if *format3 == "" || getter == "" {
				t.Skip("only with -format3, and release 0.2.0 in LOCKBOX_020")
			}
			t.Parallel()
			w := proctest.New(t)
			current := w.Binary
			w.Binary = *format3
			devices := w.Circle("desk", "laptop")
			desk, laptop := devices[0], devices[1]
			desk.Put("notes/edited", "old")
			desk.Put("notes/deleted", "old")
			desk.Run("evict", "laptop", "--yes")
			laptop.Await("it has heard", func(s api.Status) bool { return s.State == "evicted" })
			laptop.Stop()
			laptop.Join(desk)
			laptop.Up()
			w.Settle(devices...)
			laptop.Stop()
			laptop.Program = getter
			laptop.Up()
			laptop.Run("get", "notes", w.Path("notes"))
			laptop.Stop()
			desk.Stop()

			desk.Program, laptop.Program = current, current
			desk.Up()
			laptop.Up()
			desk.Put("notes/edited", "new")
			desk.Run("rm", "notes/deleted")
			w.Settle(devices...)
			var change api.Change
			laptop.JSON(&change, "put", w.Path("notes"), "notes")
			if listed := desk.Run("ls", "notes"); change.Skipped != 2 || desk.Cat("notes/edited") != "new" || len(strings.Fields(listed)) != 1 {
				t.Errorf("the put has done %+v, and left %q", change, listed)
			}
		})
	}
}
