package files_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// pair returns two devices whose folder has the given rules.
func pair(t *testing.T, rules string) (a, b *node) {
	a = start(t, nil)
	b = start(t, a)
	a.spread(a.put(ignore.FileName, rules), b)
	return a, b
}

// agree waits until each device has all that the other shares.
func agree(a, b *node) {
	for _, n := range []*node{a, b, a, b} {
		check(n.tb, n.Sync(n.tb.Context(), replica.All, 0))
	}
}

// tree describes all but the rules, as "dir/" or "path=text", with "!" before what is ignored.
func (n *node) tree() (got []string) {
	n.tb.Helper()
	check(n.tb, n.Walk(n.tb.Context(), "/", true, func(e files.Entry, _ files.Presence) error {
		line := e.Path + "/"
		if !e.IsDir() {
			line = e.Path + "=" + n.read(e.Path)
		}
		if e.Ignored {
			line = "!" + line
		}
		if e.Name != ignore.FileName {
			got = append(got, line)
		}
		return nil
	}))
	return got
}

func (n *node) shows(want ...string) {
	n.tb.Helper()
	if got := n.tree(); !slices.Equal(got, want) {
		n.tb.Fatalf("the folder has %q, want %q", got, want)
	}
}

func (n *node) mv(from, to string) files.Result {
	n.tb.Helper()
	return n.must(n.Rename(n.tb.Context(), from, to, files.RenameOptions{}))
}

func TestRulesFollowGit(t *testing.T) {
	a, b := pair(t, "# logs\n*.log\n!keep.log\n/top\nout/\n!out/back\n")
	a.put("sub/"+ignore.FileName, "!again.log\n*\n!*.md\n")
	for _, name := range []string{"a.log", "keep.log", "top", "d/top", "d/out", "out/back", "sub/x", "sub/x.md"} {
		a.put(name, "")
	}
	agree(a, b)
	a.shows("!a.log=", "d/", "d/out=", "d/top=", "keep.log=", "!out/", "!out/back=", "sub/", "!sub/x=", "sub/x.md=", "!top=")
	b.shows("d/", "d/out=", "d/top=", "keep.log=", "sub/", "sub/x.md=")
}

func TestRulesFromAnotherDeviceHold(t *testing.T) {
	a, b := pair(t, "*.log\n")
	b.put("b.log", "")
	agree(a, b)
	a.shows()
}

func TestRulesThatCannotBeReadSendNothing(t *testing.T) {
	a, b := pair(t, strings.Repeat("# too long\n", 200_000))
	a.put("f", "1")
	agree(a, b)
	b.shows()
	if faults := a.report().Faults; len(faults) != 1 || faults[0].Path != ignore.FileName || !faults[0].Unread {
		t.Errorf("the faults are %v", faults)
	}
	a.put(ignore.FileName, "")
	agree(a, b)
	b.shows()
	a.unignore("f")
	agree(a, b)
	b.shows("f=1")
}

func TestSyncedFileStaysSynced(t *testing.T) {
	a, b := pair(t, "")
	a.put("a.log", "1")
	a.put("out/old", "1")
	a.put(ignore.FileName, "*.log\n*~\n*.tmp\nout\n")
	a.put("out/new", "1")
	a.put("out/old", "2")
	a.put("a.tmp", "2")
	a.mv("a.tmp", "a.log")
	agree(a, b)
	b.shows("a.log=2", "out/", "out/old=2")

	editor := &node{Folder: a.ForPrograms(), tb: t}
	editor.mv("a.log", "a.log~")
	editor.put("a.log", "3")
	a.must(a.Remove(t.Context(), "a.log~", false))
	agree(a, b)
	b.shows("a.log=3", "out/", "out/old=2")
}

func TestSaveByRenameKeepsAFileIgnored(t *testing.T) {
	a, b := pair(t, ".env\n")
	a.put(".env", "1")
	a.put("temp", "2")
	a.mv("temp", ".env")
	agree(a, b)
	a.shows("!.env=2")
	b.shows()
}

func TestRenamingOutSends(t *testing.T) {
	a, b := pair(t, "build/\n")
	large := strings.Repeat("0123456789", 300_000)
	a.put("build/app", large)
	a.put("build/site/"+ignore.FileName, "*.map\n")
	a.put("build/site/js/a.js", "1")
	a.put("build/site/js/a.map", "1")
	a.spread(a.mv("build/app", "app"), b)
	if b.read("app") != large {
		t.Fatal("the file changed on its way out")
	}
	a.must(a.Remove(t.Context(), "app", false))
	a.spread(a.mv("build/site", "site"), b)
	agree(a, b)
	a.shows("!build/", "site/", "site/js/", "site/js/a.js=1", "!site/js/a.map=1")
	b.shows("site/", "site/js/", "site/js/a.js=1")
}

func TestBothSidesOfOnePathSurvive(t *testing.T) {
	a, b := pair(t, "*.env\nout\n")
	a.put("x.env", "mine")
	a.put("out/mine", "1")
	b.put("x", "theirs")
	b.put("o/theirs", "1")
	b.mv("x", "x.env")
	b.mv("o", "out")
	agree(a, b)
	b.put(ignore.FileName, "out\n")
	agree(a, b)
	got := a.tree()
	if len(got) != 5 || !strings.HasPrefix(got[4], "!x.ignored-here-") || !strings.HasSuffix(got[4], ".env=mine") {
		t.Fatalf("the folder has %q", got)
	}
	a.shows("out/", "!out/mine=1", "out/theirs=1", "x.env=theirs", got[4])
	b.shows("out/", "out/theirs=1", "x.env=theirs")
}

func TestIgnoredFilesFollowTheirDirectory(t *testing.T) {
	a, b := pair(t, "")
	for _, dir := range []string{"p", "q"} {
		a.put(dir+"/src/"+ignore.FileName, "*.o\n")
		a.put(dir+"/src/x.o", dir)
	}
	agree(a, b)
	b.mv("p", "t")
	b.mv("q", "p")
	b.must(b.Mkdir(t.Context(), "q", files.Attrs{}, false))
	b.mv("t", "q/in")
	agree(a, b)
	a.shows("p/", "p/src/", "!p/src/x.o=q", "q/", "q/in/", "q/in/src/", "!q/in/src/x.o=p")

	// The rules go with the directory, and yet what they matched is not sent.
	b.must(b.Remove(t.Context(), "q", true))
	agree(a, b)
	a.shows("p/", "p/src/", "!p/src/x.o=q", "!q/", "!q/in/", "!q/in/src/", "!q/in/src/x.o=p")
	b.shows("p/", "p/src/")

	a.must(a.Remove(t.Context(), "p/src/x.o", false))
	b.must(b.Remove(t.Context(), "p", true))
	a.must(a.Remove(t.Context(), "q", true))
	agree(a, b)
	a.shows()
}

func TestIgnoredFilesOfADeletedDirectoryStayWhereTheyAreMoved(t *testing.T) {
	a, b := pair(t, "*.o\nout/\n")
	for _, dir := range []string{"p", "q", "r"} {
		a.put(dir+"/x.c", "")
		a.put(dir+"/out/x.o", dir)
	}
	a.put("r/"+ignore.FileName, "log\n")
	a.put("r/log", "")
	agree(a, b)
	for _, dir := range []string{"p", "q", "r"} {
		b.must(b.Remove(t.Context(), dir, true))
	}
	agree(a, b)
	a.mv("p/out", "p/kept")
	if _, err := a.Rename(t.Context(), "q", "out", files.RenameOptions{}); !errors.Is(err, syscall.EXDEV) {
		t.Errorf("moving it to an ignored name gave %v", err)
	}
	a.mv("q", "moved")
	agree(a, b)
	b.put("q/new", "")
	b.put("r/new", "")
	agree(a, b)
	a.shows("moved/", "!moved/out/", "!moved/out/x.o=q", "!p/", "!p/kept/", "!p/kept/x.o=p", "q/", "q/new=", "r/", "!r/log=", "r/new=", "!r/out/", "!r/out/x.o=r")
}

func TestDirectoryThatWasSetAsideIsNotOverwrittenInItsOldPlace(t *testing.T) {
	a, b := pair(t, "*.o\n")
	a.put("d/sub/x.c", "")
	a.put("d/sub/x.o", "first")
	agree(a, b)
	b.must(b.Remove(t.Context(), "d", true))
	b.put("d", "a file")
	agree(a, b)
	a.must(a.Remove(t.Context(), "d", false))
	a.put("d/sub/x.c", "")
	a.put("d/sub/x.o", "second")
	if got := fmt.Sprint(a.tree()); !strings.Contains(got, "/sub/x.o=first") || !strings.Contains(got, "!d/sub/x.o=second") {
		t.Errorf("the folder has %s", got)
	}
}

func TestImportObeysTheRulesThatItBrings(t *testing.T) {
	a := start(t, nil)
	b := start(t, a)
	file := func(path, text string) files.Item {
		return files.Item{Path: path, Kind: folder.File, Body: strings.NewReader(text)}
	}
	res := a.must(a.Import(t.Context(), func(yield func(files.Item, error) bool) {
		for _, item := range []files.Item{
			{Path: "p", Kind: folder.Dir}, file("p/"+ignore.FileName, "mods/\n*.o\n"), {Path: "p/mods", Kind: folder.Dir},
			file("p/mods/m/i.js", "1"), file("p/new/a.o", "2"), file("p/new/a.c", "3"), {Path: "p/copy", Kind: folder.File, CopyOf: "p/new/a.o"},
		} {
			yield(item, nil)
		}
	}))
	if agree(a, b); res.Files != 5 || res.Ignored != 2 {
		t.Errorf("%d files were saved, and %d ignored", res.Files, res.Ignored)
	}
	a.shows("p/", "p/copy=2", "!p/mods/", "!p/mods/m/", "!p/mods/m/i.js=1", "p/new/", "p/new/a.c=3", "!p/new/a.o=2")
	b.shows("p/", "p/copy=2", "p/new/", "p/new/a.c=3")
}

func TestWritesSurviveBeingUnignored(t *testing.T) {
	a, b := pair(t, "*.o\n")
	var writers sync.WaitGroup
	for i := range 4 {
		writers.Go(func() {
			name := fmt.Sprintf("d/%d.o", i)
			for round := range 200 {
				text := fmt.Sprint(round)
				if _, err := a.ForPrograms().Put(t.Context(), name, strings.NewReader(text), files.PutOptions{}); err != nil {
					t.Error(err)
				} else if got := a.read(name); got != text {
					t.Errorf("%s has %q after %q was saved", name, got, text)
				}
			}
		})
	}
	a.put(ignore.FileName, "")
	a.unignore("")
	writers.Wait()
	a.unignore("") // A first save may have begun under the old rules.
	agree(a, b)
	b.shows("d/", "d/0.o=199", "d/1.o=199", "d/2.o=199", "d/3.o=199")
}

// Whichever side has what, the folder must answer as a plain directory does, and the
// peer must have exactly what is not marked as ignored.
func TestTwoSidesActAsOneDirectory(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, b := pair(t, "")
			r, plain, ctx, f := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), t.Context(), a.Folder
			if seed%2 == 1 {
				f = f.ForPrograms()
			}
			pick := func(from ...string) string { return from[r.IntN(len(from))] }
			name := func() string {
				return pick("", "", "a/", "b/", "x/", "a/x/", "x/a/", "a/b/") + pick("a", "b", "x", "y")
			}
			for step := range 600 {
				p, q := name(), name()
				var got, want error
				op := pick("put", "put", "mkdir", "mkdir", "mv", "mv", "mv", "rm", "rm", "rm -r", "rules", "unignore")
				switch at := filepath.Join(plain, p); op {
				case "put":
					if want = os.WriteFile(at, fmt.Append(nil, step), 0o600); !errors.Is(want, syscall.ENOENT) {
						_, got = f.Put(ctx, p, strings.NewReader(fmt.Sprint(step)), files.PutOptions{})
					} else {
						continue // Put would make the parents.
					}
				case "mkdir":
					want = os.Mkdir(at, 0o700)
					_, got = f.Mkdir(ctx, p, files.Attrs{}, false)
				case "mv":
					want = syscall.Rename(at, filepath.Join(plain, q))
					_, got = f.Rename(ctx, p, q, files.RenameOptions{})
				case "rm":
					want = os.Remove(at)
					_, got = f.Remove(ctx, p, false)
				case "rm -r":
					if _, want = os.Lstat(at); want == nil {
						want = os.RemoveAll(at)
					}
					_, got = f.Remove(ctx, p, true)
				case "unignore":
					_, want = os.Lstat(at)
					_, _, got = f.Unignore(ctx, p)
				default:
					a.put(ignore.FileName, pick("x\ny\n", "x\ny\n", "x/\n", "/a/*\n", "*\n!a\n", ""))
				}
				if (got == nil) != (want == nil) {
					t.Fatalf("step %d: %s %s %s gave %v, want %v", step, op, p, q, got, want)
				}
				if check(t, f.SendMoved(ctx)); step%20 == 0 {
					agree(a, b)
					b.shows(slices.DeleteFunc(a.tree(), func(line string) bool { return line[0] == '!' })...)
				}
				if got, want := strings.ReplaceAll(fmt.Sprint(a.tree()), "!", ""), fmt.Sprint(plainTree(t, plain)); got != want {
					t.Fatalf("step %d: after %s %s %s the folder has %s, want %s", step, op, p, q, got, want)
				}
			}
		})
	}
}

// Both devices reshape the folder at once, under ignored files that neither deletes.
func TestNoRemoteChangeLosesOrSendsAnIgnoredFile(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, b := pair(t, "*.o\n")
			r, ctx := rand.New(rand.NewPCG(seed, 1)), t.Context()
			pick := func(from ...string) string { return from[r.IntN(len(from))] }
			name := func() string { return pick("", "", "a/", "b/", "a/b/", "b/a/") + pick("a", "b", "c") }
			var kept []string
			for step := range 400 {
				// Most of these fail, as their paths are random.
				switch n := []*node{a, b, b}[r.IntN(3)]; r.IntN(10) {
				case 0, 1:
					_, _ = n.Mkdir(ctx, name(), files.Attrs{}, true)
				case 2, 3, 4, 5:
					_, _ = n.Rename(ctx, name(), name(), files.RenameOptions{})
				case 6:
					_, _ = b.Remove(ctx, name(), true)
				case 7:
					_, _ = b.Put(ctx, name(), strings.NewReader(""), files.PutOptions{})
				default:
					text := fmt.Sprintf("secret%03d", step)
					if _, err := a.Put(ctx, name()+"/x.o", strings.NewReader(text), files.PutOptions{Exclusive: true}); err == nil {
						kept = append(kept, text)
					}
				}
				if step%10 < 9 {
					continue
				}
				agree(a, b)
				ours, theirs := fmt.Sprint(a.tree()), fmt.Sprint(b.tree())
				if slices.ContainsFunc(kept, func(text string) bool { return strings.Count(ours, text) != 1 }) || strings.Contains(theirs, "secret") {
					t.Fatalf("step %d: of %q, one device has %s and the other %s", step, kept, ours, theirs)
				}
			}
		})
	}
}

func plainTree(t *testing.T, root string) (lines []string) {
	check(t, filepath.WalkDir(root, func(path string, d os.DirEntry, err error) error {
		if name := strings.TrimPrefix(path, root+"/"); err != nil || path == root {
			return err
		} else if d.IsDir() {
			lines = append(lines, name+"/")
		} else {
			text, err := os.ReadFile(path)
			lines = append(lines, name+"="+string(text))
			return err
		}
		return nil
	}))
	return lines
}

func TestAnEditorsSaveStaysIgnoredWhileItsDirectoryMoves(t *testing.T) {
	a, b := pair(t, "")
	a.put("p/"+ignore.FileName, "*.env\n")
	a.put("p/s.env", "old")
	agree(a, b)
	b.must(b.Remove(t.Context(), "p/"+ignore.FileName, false))
	agree(a, b)
	editor := *a
	editor.Folder = a.ForPrograms()
	editor.mv("p/s.env", "p/s.env~")
	b.mv("p", "q")
	agree(a, b)
	editor.put("q/s.env", "secret")
	editor.put("other/s.env", "unrelated")
	agree(a, b)
	a.shows("other/", "other/s.env=unrelated", "q/", "!q/s.env=secret", "!q/s.env~=old")
}
