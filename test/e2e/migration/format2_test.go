//go:build linux

package migration

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/shell/files"
	"lockbox/test/proctest"
	"lockbox/test/sim/simdisk"
)

var format2 = flag.String("format2", os.Getenv("LOCKBOX_FORMAT2"), "the program that released format 2")

// unsettled has four circles that the release of format 2 left in the middle of something.
const unsettled = "../testdata/formats/2-unsettled.tgz"

// large returns 3 MB that are too many to go along with a header, and that compress to little.
func large(seed byte) string {
	data, random := make([]byte, 3<<20), mrand.NewChaCha8([32]byte{seed})
	for block := range slices.Chunk(data, 32<<10) {
		for i := range block {
			block[i] = 'x'
		}
		_, _ = random.Read(block[:512])
	}
	return string(data)
}

func needFormat2(t *testing.T) *proctest.World {
	t.Helper()
	if *format2 == "" {
		t.Skip("only with -format2")
	}
	return proctest.New(t)
}

// halfSend has author save a file, and be killed once to has its header.
func halfSend(w *proctest.World, author, to *node, path, content string) {
	author.Stop()
	author.Up("--upload-limit", "4kB")
	w.Settle(author, to)
	author.Save(path, content)
	to.Await("has the header", func(s api.Status) bool { return s.Incoming > 0 })
	author.Kill()
}

func TestFreezeFormat2(t *testing.T) {
	w := needFormat2(t)
	if w.Binary = *format2; *freeze == "" {
		t.Skip("only with -freeze")
	}
	half, given := w.Circle("half-author", "half-holder"), w.Circle("given-author", "given-a", "given-b")
	patch, check := w.Circle("patch-a", "patch-b"), w.Circle("check-a", "check-b", "check-drawer")
	for _, circle := range [][]*node{half, given, patch, check} {
		circle[0].Put("f", "the first")
		circle[0].Put("f", "the synced one")
		circle[0].Put("gone", "to be deleted")
		w.Settle(circle...)
	}

	halfSend(w, half[0], half[1], "f", large(1))

	halfSend(w, given[0], given[1], "f", large(2))
	given[1].Run("evict", "given-author", "--yes")
	w.Eventually("the save is given up", func() error {
		var history []api.Revision
		if given[2].JSON(&history, "history", "f"); len(history) < 4 {
			return fmt.Errorf("f has %d versions", len(history))
		}
		return nil
	})
	w.Settle(given[1:]...)

	patch[0].Put("log", large(3))
	w.Settle(patch...)
	small := w.Node("patch-small")
	small.Join(patch[0])
	small.Up("--mount", w.Path("mount"), "--cache-size", "100kB", "--download-limit", "4kB", "--upload-limit", "1kB")
	small.Await("lacks the log", func(s api.Status) bool { return s.State == "member" && s.Absent == 1 })
	shell(t, "sh", "-ec", `printf 'a line' >> "$0"; sync "$0"`, w.Path("mount/log"))
	for _, n := range patch {
		n.Kill()
	}
	if s := small.Status(); s.Absent != 1 || s.UnsyncedChanges != 1 {
		t.Fatalf("the edit is whole, or synced: %+v", s)
	}

	check[2].Stop()
	check[0].Run("put", w.MakeTree("tree", 60, 10), "tree")
	check[0].Put("f", "between")
	check[0].Put("f", "the last")
	check[0].Run("rm", "gone")
	w.Settle(check[:2]...)
	adopted := func(n *node) func() error {
		return func() error {
			if found, _ := filepath.Glob(n.Home + "/store/index-*/checkpoints"); found == nil {
				return errors.New("it has no checkpoint")
			}
			return nil
		}
	}
	check[1].Run("history", "--purge", "--yes")
	check[0].Run("history", "--purge", "--yes")
	w.Eventually("a checkpoint is made", adopted(check[0]))
	check[2].Up("--download-limit", "4kB")
	w.Eventually("the drawer has it", adopted(check[2]))
	if files := check[2].Status().Files; files > 60 {
		t.Fatalf("the drawer has all %d files", files)
	}
	stop(check[2], check[0], check[1], half[1], given[1], given[2], small)

	freezeHomes(t, w, half[0].Phrase, slices.Concat(half, given[1:], patch, check, []*node{small}))
}

// unsettledCircles says what each home shows as f by itself, and what all have once they meet.
var unsettledCircles = []struct {
	name  string
	homes []string
	alone []string
	met   map[string]string
	files int
}{
	{"a half-sent save", []string{"half-holder", "half-author"}, []string{"the synced one", large(1)}, map[string]string{"f": large(1)}, 2},
	{"a given-up save", []string{"given-a", "given-b"}, []string{"the synced one", "the synced one"}, map[string]string{"f": "the synced one"}, 2},
	{"an edit of an absent file", []string{"patch-small", "patch-a", "patch-b"}, nil, map[string]string{"log": large(3) + "a line"}, 3},
	{"a half-adopted checkpoint", []string{"check-drawer", "check-a", "check-b"}, []string{"", "the last"}, map[string]string{"f": "the last"}, 61},
}

func TestUnsettledHomesOfFormat2AreUpgradedOneAtATime(t *testing.T) {
	for _, c := range unsettledCircles {
		for _, rebuilt := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, ", index rebuilt ", rebuilt), func(t *testing.T) {
				t.Parallel()
				h := thaw(t, unsettled)
				for i, name := range c.homes {
					n := h.nodes[name]
					if rebuilt {
						shell(t, "sh", "-ec", `rm -rf "$0"/store/index-*/table*`, n.Home)
					}
					if n.Up(); i < len(c.alone) && c.alone[i] != "" && n.Cat("f") != c.alone[i] {
						t.Errorf("by itself, %s has %s", name, digest(n.Cat("f")))
					}
					n.Kill()
				}
				nodes := h.up(c.homes...)
				for _, n := range nodes {
					for path, want := range c.met {
						h.Eventually(n.Name+" has "+path, func() error {
							if got := n.Try(nil, "cat", path).Stdout; got != want {
								return fmt.Errorf("it has %s", digest(got))
							}
							return nil
						})
					}
					n.Await("has just the files", func(s api.Status) bool { return s.Files == c.files && s.Conflicts == 0 && s.Safe })
				}
				nodes[0].Put("f", "after the upgrade")
				if h.Settle(nodes...); nodes[1].Cat("f") != "after the upgrade" || nodes[1].Status().Conflicts > 0 {
					t.Error("a later save does not replace the file")
				}
			})
		}
	}
}

func TestAHalfSentSaveOfFormat2HidesNothingFromANewDevice(t *testing.T) {
	t.Parallel()
	h := thaw(t, unsettled)
	holder, fresh := h.up("half-holder")[0], h.Node("new")
	holder.UsePhrase(h.Phrase)
	fresh.Join(holder)
	fresh.Up()
	if got := fresh.Cat("f"); got != "the synced one" {
		t.Errorf("it reads %s", digest(got))
	}
}

func TestACrashAtAnyWriteOfTheUpgradeFromFormat2LosesNothing(t *testing.T) {
	for _, name := range []string{"half-holder", "half-author", "given-a", "patch-a"} {
		t.Run(name, func(t *testing.T) {
			s := simulate(t, unsettled, name)
			s.want.History = map[string][]string{"gone": nil}
			want := s.describe(s.disk(0))
			n := s.crashes(func(d *simdisk.Disk, where string) { wantSame(t, where, s.describe(d), want) })
			if n < 3 || want["f"] == "" {
				t.Errorf("%d changes were tried, on %v", n, want)
			}
		})
	}
}

// The next run converts the index again, and replays what this one has appended.
func TestAnUpgradeWhoseIndexAFullDiskRefusesCanBeDoneAgain(t *testing.T) {
	for _, name := range []string{"half-holder", "half-author", "given-a", "patch-a", "patch-small", "check-a"} {
		t.Run(name, func(t *testing.T) {
			s := simulate(t, unsettled, name)
			s.want.History = map[string][]string{"since": nil}
			d, refused := s.disk(0), 0
			d.Before = func(_ simdisk.Op, name string) error {
				if !strings.HasPrefix(filepath.Base(name), "table") {
					return nil
				}
				refused++
				return syscall.ENOSPC
			}
			r, err := s.open(d)
			must(t, err)
			r.DialsSettled()
			f := files.New(r, content.NewCodec(s.keys.ChunkSecret, rand.Reader))
			for _, path := range []string{"f", "since", "since"} {
				_, err = f.Put(t.Context(), path, strings.NewReader(rand.Text()), files.PutOptions{})
				must(t, err)
			}
			r.Do(replica.CommitBulk)
			unconverted := d.Synced()
			d.Before = nil
			if must(t, r.Close()); refused == 0 {
				t.Fatal("no index was refused")
			}
			wantSame(t, "the second conversion", s.describe(unconverted), s.describe(d))
		})
	}
}
