package checkout

import (
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

func TestNotesOutlastATornWriteAndCompaction(t *testing.T) {
	home, secret := t.TempDir(), make([]byte, 32)
	const files, rounds = 600, 5
	for round := range byte(rounds) {
		l := Open(disk.Dir(home), secret, nil, 0)
		var seen []sighting
		for i := range files {
			name := strconv.Itoa(i)
			seen = append(seen, sighting{l.keys("/copy/"+name, "t/"+name), state{round, byte(i)}, folder.FileID{1}, "mo", i%2 == 0, ""})
		}
		how := wasPutOver
		if round == 0 {
			how = wasGot
		}
		if err := l.record(seen, how); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(filepath.Join(home, fileName))
		if err := os.WriteFile(filepath.Join(home, fileName), append(data, "torn"...), 0o600); err != nil || len(data) > 3*2*files*(outlineAt+3) {
			t.Fatalf("the file has %d bytes: %v", len(data), err)
		}
	}
	l := Open(disk.Dir(home), secret, nil, 0)
	for i := range files {
		name := strconv.Itoa(i)
		if n, own, _, err := l.find(l.keys("/copy/"+name, "t/"+name)); err != nil || !own || n != (note{state{rounds - 1, byte(i)}, folder.FileID{1}, "mo", true, i%2 == 0, false, 0}) {
			t.Fatalf("file %d has %v, %v, %v", i, n, own, err)
		}
	}
}

type fullDisk struct {
	disk.FS
	full atomic.Bool
}

func (d *fullDisk) Sync(files ...disk.File) error {
	if d.full.Load() {
		return syscall.ENOSPC
	}
	return d.FS.Sync(files...)
}

func TestNotesAreWrittenOnceThereIsRoom(t *testing.T) {
	home := &fullDisk{FS: disk.Dir(t.TempDir())}
	home.full.Store(true)
	l := Open(home, make([]byte, 32), nil, 0)
	if l.record([]sighting{{keys: l.keys("/copy", "f"), state: state{1}}}, wasGot) == nil {
		t.Fatal("a full disk takes the note")
	}
	home.full.Store(false)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		l.mu.Lock()
		data, _ := disk.ReadFile(home, fileName) // It may not be there yet.
		l.mu.Unlock()
		if notes, _ := split(data); len(notes) == 2 {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the note is never written")
		}
	}
}

func TestNotesOfAnEarlierFormatAreConvertedOnce(t *testing.T) {
	home, secret := disk.Dir(t.TempDir()), make([]byte, 32)
	l := Open(home, secret, nil, 0)
	entry := func(mode uint32, xattr string) *files.Entry {
		return &files.Entry{Meta: folder.Meta{Kind: folder.File, Mode: mode, Extra: &folder.Extra{Xattrs: map[string][]byte{xattr: {1}}}}}
	}
	k, s := l.keys("/copy", "f"), l.stateOf(entry(0o644, "user.old"))
	old := append(append(k[0][:], s[:]...), gotBit)
	must.Get(0, disk.WriteFile(home, oldFileName, append(old, "torn"...)))
	n, own, _, err := l.find(k)
	if err != nil || !own || n != (note{state: s, got: true}) {
		t.Fatalf("the note reads %v, %v", n, err)
	}
	local, now := entry(0o644, "user.mine"), entry(0o644, "user.theirs")
	if _, merged := l.mergeAttrs(l.startedWith(&n, local, now), local, now); len(merged) != 2 {
		t.Errorf("the attributes come to %q", merged)
	}

	must.Get(0, l.record([]sighting{{keys: k, state: state{1}}}, wasGot))
	must.Get(0, disk.WriteFile(home, oldFileName, old)) // as after a kill before its removal
	if n, _, _, _ := Open(home, secret, nil, 0).find(k); n.state != (state{1}) {
		t.Errorf("the old note is back: %v", n)
	} else if _, err := disk.ReadFile(home, oldFileName); err == nil {
		t.Error("the old file is still there")
	}
}
