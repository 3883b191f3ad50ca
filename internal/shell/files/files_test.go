package files_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// A node is a running device.
type node struct {
	*files.Folder
	tb     testing.TB
	device *device.Device
	phrase string
}

func check(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}

// start founds a circle or, given a sponsor, joins one.
func start(tb testing.TB, sponsor *node) *node {
	cfg := device.Config{Home: tb.TempDir() + "/home", Secret: identity.RawKey([32]byte{1}), Listen: "127.0.0.1:0"}
	n := &node{tb: tb}
	var err error
	if sponsor == nil {
		_, n.phrase, err = device.Init(cfg, "first", nil)
	} else {
		var code string
		code, err = sponsor.device.Owner().Invite(sponsor.phrase)
		check(tb, err)
		_, err = device.Join(tb.Context(), cfg, code, "second", false)
	}
	check(tb, err)
	n.device, err = device.Start(cfg)
	check(tb, err)
	tb.Cleanup(func() { check(tb, n.device.Close()) })
	n.Folder = n.device.Files()
	return n
}

func (n *node) must(res files.Result, err error) files.Result {
	n.tb.Helper()
	check(n.tb, err)
	return res
}

func (n *node) put(path, text string) files.Result {
	return n.must(n.Put(n.tb.Context(), path, strings.NewReader(text), files.PutOptions{}))
}

// spread waits until the other device shows a change.
func (n *node) spread(res files.Result, to *node) {
	_, err := n.Wait(n.tb.Context(), res, replica.All, 0)
	check(n.tb, err)
	check(n.tb, to.Sync(n.tb.Context(), replica.All, 0))
}

func (n *node) read(path string) string {
	n.tb.Helper()
	f, err := n.Open(n.tb.Context(), path)
	check(n.tb, err)
	defer f.Close()
	var text strings.Builder
	_, err = f.WriteTo(&text)
	check(n.tb, err)
	return text.String()
}

// want checks every file, as "path=text", or "path~text" for a conflict copy.
func (n *node) want(want ...string) {
	n.tb.Helper()
	var got []string
	check(n.tb, n.Walk(n.tb.Context(), "/", true, func(e files.Entry, _ files.Presence) error {
		if e.ConflictOf != "" {
			got = append(got, e.ConflictOf+"~"+n.read(e.Path))
		} else if e.Kind == folder.File {
			got = append(got, e.Path+"="+n.read(e.Path))
		}
		return nil
	}))
	if slices.Sort(got); !slices.Equal(got, want) {
		n.tb.Fatalf("the folder has %q, want %q", got, want)
	}
}

// during is a body that runs a function when it is read.
type during func()

func (d during) Read([]byte) (int, error) {
	d()
	return 0, io.EOF
}

func TestVersionThatArrivesDuringAPutSurvives(t *testing.T) {
	a := start(t, nil)
	b := start(t, a)
	a.spread(a.put("d/f", "old"), b)
	slowPut := func(meanwhile func()) {
		a.must(a.Put(t.Context(), "d/f", io.MultiReader(strings.NewReader("slow"), during(meanwhile)), files.PutOptions{}))
	}
	slowPut(func() { a.put("d/f", "local") })
	a.want("d/f=slow")
	a.spread(a.put("d/f", "old"), b)
	slowPut(func() { b.spread(b.put("d/f", "remote"), a) })
	a.want("d/f=slow", "d/f~remote")
}

func TestResultSaysWhatWasReplaced(t *testing.T) {
	n := start(t, nil)
	first, second := n.put("/f", "1"), n.put("/f", "22")
	now, err := n.Stat(t.Context(), "f")
	check(t, err)
	if !slices.Equal(second.Replaced, []folder.VersionID{first.Entry.ID}) || second.Entry.Meta != now.Meta || second.Entry.ID != now.ID || second.Entry.Path != now.Path || second.Bytes != 2 {
		t.Errorf("%+v, with %+v there", second, now)
	}
}

func TestOpenFileOutlivesItsName(t *testing.T) {
	n := start(t, nil)
	n.put("f", "first")
	f, err := n.Open(t.Context(), "f")
	check(t, err)
	defer f.Close()
	n.must(n.Remove(t.Context(), "f", false))
	check(t, iotest.TestReader(io.NewSectionReader(f, 0, f.Size()), []byte("first")))
	if _, err := n.Open(t.Context(), "f"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
	n.must(n.History().Restore(t.Context(), "f", ""))
	n.want("f=first")
}

func TestEditsThatRaceBothSurvive(t *testing.T) {
	n := start(t, nil)
	appendText := func(text string, meanwhile func()) {
		n.must(n.Edit(t.Context(), "log", files.PutOptions{}, func(e *content.Editor, size int64) error {
			meanwhile()
			_, err := e.WriteAt([]byte(text), size)
			return err
		}))
	}
	appendText("a", func() {})
	appendText("b", func() { appendText("c", func() {}) })
	n.want("log=ab", "log~ac")
}

func TestUndoAcrossDevices(t *testing.T) {
	a := start(t, nil)
	b := start(t, a)
	a.spread(a.put("f", "mine"), b)
	b.put("note", "pay")
	b.spread(b.put("f", "junk"), a)
	planned, _, err := a.History().PlanUndo(t.Context(), files.Undo{Device: b.device.ID(), Since: time.Time{}})
	check(t, err)
	a.want("f=junk", "note=pay")
	res := a.must(a.History().Undo(t.Context(), files.Undo{Device: b.device.ID(), Since: time.Time{}}))
	if !slices.Equal(res.Undone, planned) || len(planned) != 2 {
		t.Errorf("planned %v, did %v", planned, res.Undone)
	}
	a.spread(res, b)
	b.want("f=mine")
}

func TestWaitAloneStallsButSaves(t *testing.T) {
	n := start(t, nil)
	res := n.put("f", "x")
	if _, err := n.Wait(t.Context(), res, replica.Synced, time.Millisecond); !errors.Is(err, files.ErrStalled) {
		t.Fatalf("got %v", err)
	}
	if _, saved := n.Replica().Reached(res.Receipts[0].Receipt, replica.Saved); !saved {
		t.Error("the wait ended before the change was saved")
	}
}

func random(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func itemPath(i int) string { return fmt.Sprintf("d%d/f%d", i/20, i) }

// tree yields n files, each with the bytes that body gives.
func tree(n int, body func(i int) io.Reader) iter.Seq2[files.Item, error] {
	mtime := int64(1e18)
	return func(yield func(files.Item, error) bool) {
		for i := range n {
			if !yield(files.Item{Path: itemPath(i), Kind: folder.File, Attrs: files.Attrs{MTime: &mtime}, Body: body(i)}, nil) {
				return
			}
		}
	}
}

func TestImport(t *testing.T) {
	n := start(t, nil)
	noise := random(4 << 20)
	data := func(i int) []byte {
		if size, ok := map[int]int{300: 1<<20 - 1, 301: 1 << 20, 302: 3 << 20}[i]; ok {
			return noise[i:][:size]
		}
		return noise[i:][:i]
	}
	items := tree(2000, func(i int) io.Reader { return bytes.NewReader(data(i)) })
	first := n.must(n.Import(t.Context(), items))
	for i := range 2000 {
		if n.read(itemPath(i)) != string(data(i)) {
			t.Fatalf("file %d differs", i)
		}
	}
	again := n.must(n.Import(t.Context(), items))
	if first.Files != 2000 || again.Files != 2000 || again.Bytes != first.Bytes || len(again.Replaced) > 0 {
		t.Errorf("%d files, then %d with %d replaced", first.Files, again.Files, len(again.Replaced))
	}
	if _, err := n.Wait(t.Context(), again, replica.Synced, time.Millisecond); !errors.Is(err, files.ErrStalled) {
		t.Errorf("a repeated import on a lone device waits with %v", err)
	}
}

func TestImportKeepsWhatCameBeforeAnError(t *testing.T) {
	n := start(t, nil)
	res, err := n.Import(t.Context(), tree(1000, func(i int) io.Reader {
		if i == 700 {
			return io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		return strings.NewReader("whole")
	}))
	if !errors.Is(err, io.ErrUnexpectedEOF) || res.Files != 700 || n.read(itemPath(699)) != "whole" {
		t.Errorf("%d files, %v", res.Files, err)
	}
	if _, err := n.Stat(t.Context(), itemPath(700)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("half a file was saved: %v", err)
	}

	n.put("d40", "in the way")
	_, err = n.Import(t.Context(), tree(10_000, func(int) io.Reader { return nil }))
	if !errors.Is(err, syscall.ENOTDIR) || !strings.Contains(err.Error(), "d40/") {
		t.Errorf("got %v", err)
	}
}
