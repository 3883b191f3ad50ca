package wal

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
)

// start opens and runs a log. stop returns Run's error.
func start(t *testing.T, fsys disk.FS, snapshot iter.Seq[[]byte]) (l *Log, replayed []string, stop func() error) {
	t.Helper()
	l, _, err := Open(fsys, func(e []byte, _ bool) error {
		replayed = append(replayed, string(e))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- l.Run(ctx, snapshot) }()
	return l, replayed, func() error { cancel(); return <-done }
}

func write(t *testing.T, fsys disk.FS, entries ...string) (replayed []string) {
	t.Helper()
	l, replayed, stop := start(t, fsys, nil)
	for _, e := range entries {
		l.Append([]byte(e))
	}
	if err := errors.Join(l.Wait(t.Context()), stop()); err != nil {
		t.Fatal(err)
	}
	return replayed
}

func TestATornTailLosesOnlyItself(t *testing.T) {
	for cut := int64(1); cut <= entryHeader+3; cut++ {
		home := t.TempDir()
		write(t, disk.Dir(home), "one", "two")
		if err := os.Truncate(filepath.Join(home, segmentName(1)), 3*entryHeader+6-cut); err != nil {
			t.Fatal(err)
		}
		write(t, disk.Dir(home), "three")
		if got := write(t, disk.Dir(home)); !slices.Equal(got, []string{"one", "three"}) {
			t.Fatalf("with %d bytes cut, replayed %q", cut, got)
		}
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	home := disk.Dir(t.TempDir())
	write(t, home)
	if err := disk.WriteFile(home, segmentName(1), []byte(magic+"\x02more")); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(home, nil); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Fatalf("got %v", err)
	}
	if names, _ := home.List(dir); len(names) != 1 {
		t.Fatalf("the store now holds %q", names)
	}
}

// spy reports removals, and fails syncs when told to.
type spy struct {
	disk.FS
	broken  atomic.Bool
	removed chan string
}

var errBroken = errors.New("broken disk")

func (s *spy) Sync(files ...disk.File) error {
	if s.broken.Load() {
		return errBroken
	}
	return s.FS.Sync(files...)
}

func (s *spy) Remove(name string) error {
	s.removed <- name
	return s.FS.Remove(name)
}

func TestAFailedSyncIsNeverAcknowledged(t *testing.T) {
	fsys := &spy{FS: disk.Dir(t.TempDir())}
	l, _, stop := start(t, fsys, nil)
	fsys.broken.Store(true)
	l.Append([]byte("lost"))
	if err := l.Wait(t.Context()); !errors.Is(err, errBroken) {
		t.Fatalf("Wait gave %v", err)
	}
	fsys.broken.Store(false)
	l.Append([]byte("later"))
	if l.Wait(t.Context()) == nil {
		t.Fatal("a later entry was acknowledged")
	}
	if err := stop(); !errors.Is(err, errBroken) {
		t.Fatalf("Run gave %v", err)
	}
}

func TestASnapshotReplacesOldSegments(t *testing.T) {
	fsys := &spy{FS: disk.Dir(t.TempDir()), removed: make(chan string, maxSegments+1)}
	for range maxSegments {
		write(t, fsys, "old")
	}
	l, _, stop := start(t, fsys, slices.Values([][]byte{[]byte("snapshot")}))
	l.Append([]byte("covered"))
	<-fsys.removed
	l.Append([]byte("new"))
	if err := errors.Join(l.Wait(t.Context()), stop()); err != nil {
		t.Fatal(err)
	}
	if got := write(t, fsys); !slices.Equal(got, []string{"snapshot", "new"}) {
		t.Fatalf("replayed %q", got)
	}
}

func FuzzSegment(f *testing.F) {
	header := append([]byte(magic), version)
	f.Add(appendEntry(appendEntry(bytes.Clone(header), []byte("one")), []byte("two")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		good, _ := readEntries(bytes.NewReader(data), int64(len(data)), func(e []byte) error {
			again = appendEntry(again, e)
			return nil
		})
		if good > 0 && !bytes.Equal(again, data[entryHeader:good]) {
			t.Fatal("the entries read do not encode to the bytes accepted")
		}
	})
}

// crowdedDisk has no descriptors for files whose names contain a text.
type crowdedDisk struct {
	disk.FS
	text    atomic.Pointer[string]
	refused chan struct{}
}

func (d *crowdedDisk) Create(name string) (disk.File, error) {
	if text := d.text.Load(); text == nil || !strings.Contains(name, *text) {
		return d.FS.Create(name)
	}
	pace.Poke(d.refused)
	return nil, syscall.EMFILE
}

func TestRunningOutOfDescriptorsOnlyPutsOffCompacting(t *testing.T) {
	for _, text := range []string{dir, "snapshot"} {
		home := disk.Dir(t.TempDir())
		for range maxSegments {
			write(t, home, "old")
		}
		crowded := &crowdedDisk{FS: home, refused: make(chan struct{}, 1)}
		l, _, stop := start(t, crowded, slices.Values([][]byte{[]byte("snapshot")}))
		crowded.text.Store(&text)
		l.Append([]byte("during"))
		<-crowded.refused
		l.Append([]byte("after"))
		if err := errors.Join(l.Wait(t.Context()), stop()); err != nil {
			t.Fatal(err)
		}
		if got := write(t, home); len(got) != maxSegments+2 {
			t.Fatalf("replayed %q", got)
		}
	}
}
