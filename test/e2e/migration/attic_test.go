//go:build linux

package migration

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/test/scan"
)

func stored(n *node) map[string]string {
	files := map[string]string{}
	n.ReadDisk(func(path string, data []byte) {
		if name := filepath.Base(path); strings.Contains(path, "store/") && name != "reserve" && name != "closed" && filepath.Ext(name) != ".idx" {
			files[path] = digest(string(data))
		}
	})
	return files
}

func TestExportAndEvictionLeaveFormat1AsItIs(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	lost, laptop := h.nodes["lost"], h.nodes["laptop"]
	before := []map[string]string{stored(lost), stored(laptop)}
	lost.Up()
	if state := lost.Status().State; state != "evicted" {
		t.Errorf("the lost device is %s", state)
	}
	lost.Stop()
	lost.Run("export", h.Path("from-lost"))
	laptop.Run("export", h.Path("from-laptop"))
	if got := string(h.ReadFile("from-lost/only-on-lost")); got != "nowhere else" {
		t.Errorf("the lost device gave %q", got)
	}
	want := h.Views["laptop"].contents()
	if got := h.ReadTree(h.Path("from-laptop")); len(got) < len(want) {
		t.Errorf("the laptop gave %d paths, want %d", len(got), len(want))
	}
	for path, content := range want {
		if content != "dir" && content != "symlink" && digest(string(h.ReadFile("from-laptop/"+path))) != content {
			t.Errorf("the laptop gave a wrong %s", path)
		}
	}
	// Any start marks the format, and keeps a second copy of the membership log.
	index, _ := filepath.Glob(lost.Home + "/store/index-*-2")
	if len(index) != 1 {
		t.Fatalf("the new indexes are %q", index)
	}
	before[0][lost.Home+"/store/format-4"] = digest("")
	before[0][index[0]+"/log"] = digest(string(h.ReadFile("lost/identity/log")))
	wantSame(t, "the lost store", stored(lost), before[0])
	wantSame(t, "the laptop's store", stored(laptop), before[1])
}

func wantNoOldIndex(t *testing.T, n *node) {
	t.Helper()
	if dirs, _ := filepath.Glob(n.Home + "/store/index-*"); len(dirs) != 1 || !strings.HasSuffix(dirs[0], "-2") {
		t.Errorf("%s has the indexes %q", n.Name, dirs)
	}
}

func TestARejoinBringsBackOnlyWhatIsNew(t *testing.T) {
	for _, name := range []string{"rejoined", "lost"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := thaw(t, archive)
			all := h.up(members...)
			all[0].Run("rm", "plain")
			if all[0].UsePhrase(h.Phrase); name == "lost" {
				h.nodes[name].Join(all[0])
			}
			all = append(all, h.up(name)...)
			h.settle(all...)
			want := h.Views["merged"].contents()
			want["only-on-lost"] = "nowhere else"
			delete(want, "plain")
			for _, n := range all {
				wantSame(t, n.Name, contents(n), want)
			}
			wantNoOldIndex(t, h.nodes[name])
		})
	}
}

func TestANewCircleKeepsTheFiles(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	founded := h.up("founded")[0]
	if a, b := founded.Cat("only-on-lost"), founded.Cat("tampered"); a != "nowhere else" || b != "by the thief" {
		t.Errorf("the new circle has %q and %q", a, b)
	}
	wantNoOldIndex(t, founded)

	h.nodes["drawer"].Run("init", "--new-circle", "--name", "drawer")
	drawer, want := h.up("drawer")[0], h.Views["drawer"]
	got := contents(drawer)
	var history []api.Revision
	if drawer.JSON(&history, "history", "taken-up"); len(history) != 3 || !maps.Equal(got, want.contents()) {
		t.Errorf("the drawer has %d versions of a file, and %q, want 3 and %q", len(history), got, want.contents())
	}
	wantNoOldIndex(t, drawer)
}

func TestARejoinRewrapsAloneAndTellsOfWhatIsLost(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged ", damaged), func(t *testing.T) {
			t.Parallel()
			h := thaw(t, archive)
			all, lost := h.up(members...), h.nodes["lost"]
			if damaged {
				// A copy of the same home tells which version that is.
				h.Views["lost"] = look(thaw(t, archive).up("founded")[0])
				h.damageEnvelope(lost, "only-on-lost")
			}
			all[0].UsePhrase(h.Phrase)
			lost.Join(all[0])
			stop(all...)
			lost.Up()
			h.Eventually("the old index is wrapped for its device alone", func() error {
				own, others := 0, 0
				err := scan.Home(disk.Dir(lost.Home), func(e scan.Envelope) {
					if len(e.Table.Recipients) == 1 {
						own++
					} else {
						others++
					}
				})
				if err == nil && (own == 0 || others > 0) {
					err = fmt.Errorf("%d envelopes are, and %d are not", own, others)
				}
				return err
			})
			h.settle(append(h.up(members...), lost)...)
			r := lost.Try(nil, "verify")
			if (r.Status != 0) != damaged || strings.Contains(r.Stdout, "name unknown") != damaged || !damaged && lost.Cat("only-on-lost") != "nowhere else" {
				t.Errorf("verify gave %+v", r)
			}
		})
	}
}
