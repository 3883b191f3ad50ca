package doctor

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/gofrs/flock"
)

// checks use few files and bytes, since all that they make is synced, and kept in history.
var checks = []struct {
	name string
	try  func(*trial)
}{
	{"Save a file, and find it in the device", (*trial).save},
	{"Overwrite a file", (*trial).overwrite},
	{"Append to a file", (*trial).appendTo},
	{"Change part of a file, and its size", (*trial).edit},
	{"Save by renaming over a file", (*trial).saveByRename},
	{"Save by moving the old file aside", (*trial).saveAside},
	{"Rename a file that is open", (*trial).renameOpen},
	{"Delete a file that is open", (*trial).deleteOpen},
	{"Lock a file", (*trial).lock},
	{"Use odd names", (*trial).oddNames},
	{"Change the case of a name", (*trial).changeCase},
	{"List, move and remove a directory", (*trial).directory},
	{"Set a time, and make a file read-only", (*trial).attributes},
	{"Write and read a large file", (*trial).large},
}

func (t *trial) save() {
	t.with("saved", os.O_WRONLY|os.O_CREATE|os.O_EXCL, func(f *os.File) {
		t.put(f, "saved")
		t.ok(f.Sync())
	})
	t.holds("saved", "saved")
	got, err := t.stored(t.name + "/saved")
	t.ok(err)
	t.expect(string(got) == "saved", "the device has other bytes than were saved")
}

func (t *trial) overwrite() {
	for _, content := range []string{"the first", "the other", "short", "", "the longest of them"} {
		t.write("overwritten", content)
		t.holds("overwritten", content)
	}
}

func (t *trial) appendTo() {
	for range 3 {
		t.with("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, func(f *os.File) { t.put(f, "line\n") })
	}
	t.holds("log", "line\nline\nline\n")
}

func (t *trial) edit() {
	t.write("edited", "0123456789")
	t.with("edited", os.O_RDWR, func(f *os.File) {
		t.put(io.NewOffsetWriter(f, 2), "ab")
		t.ok(f.Truncate(5))
		t.put(io.NewOffsetWriter(f, 7), "z")
		t.holds("edited", "01ab4\x00\x00z")
	})
	t.holds("edited", "01ab4\x00\x00z")
}

func (t *trial) saveByRename() {
	t.write("note", "old")
	t.write("note.new", "newer")
	t.ok(t.root.Rename("note.new", "note"))
	t.holds("note", "newer")
	t.lacks("note.new")
}

// saveAside saves as Word does.
func (t *trial) saveAside() {
	t.write("letter.docx", "old")
	t.write("~WRD0001.tmp", "newer")
	t.ok(t.root.Rename("letter.docx", "~WRL0002.tmp"))
	t.ok(t.root.Rename("~WRD0001.tmp", "letter.docx"))
	t.holds("~WRL0002.tmp", "old")
	t.ok(t.root.Remove("~WRL0002.tmp"))
	t.holds("letter.docx", "newer")
}

func (t *trial) renameOpen() {
	t.with("before", os.O_WRONLY|os.O_CREATE, func(f *os.File) {
		t.put(f, "one ")
		t.ok(t.root.Rename("before", "after"))
		t.put(f, "two")
	})
	t.holds("after", "one two")
	t.lacks("before")
}

func (t *trial) deleteOpen() {
	t.write("deleted", "still readable")
	t.with("deleted", os.O_RDONLY, func(f *os.File) {
		t.ok(t.root.Remove("deleted"))
		got, err := io.ReadAll(f)
		t.ok(err)
		t.expect(string(got) == "still readable", "the open file lost its bytes")
	})
	t.lacks("deleted")
}

func (t *trial) lock() {
	name := t.root.Name() + string(os.PathSeparator) + "locked"
	first, second := flock.New(name), flock.New(name)
	defer first.Close()
	defer second.Close()
	gets := func(lock *flock.Flock) bool {
		got, err := lock.TryLock()
		return t.ok(err) && got
	}
	t.expect(gets(first), "a free lock was refused")
	t.expect(!gets(second), "a lock was given out twice")
	t.ok(first.Unlock())
	t.expect(gets(second), "a lock was not given back")
}

func (t *trial) oddNames() {
	names := []string{" two  words", ".dot", "100% & #1; it's [so]", "Straße", "日本語", "🔒", strings.Repeat("long", 60)}
	t.ok(t.root.Mkdir("names", 0o755))
	for _, name := range names {
		t.write("names/"+name, name)
	}
	for _, name := range names {
		t.holds("names/"+name, name)
	}
	t.lists("names", names...)
}

func (t *trial) changeCase() {
	t.ok(t.root.Mkdir("case", 0o755))
	t.write("case/readme", "text")
	t.ok(t.root.Rename("case/readme", "case/README"))
	t.lists("case", "README")
	t.holds("case/README", "text")
}

func (t *trial) directory() {
	var names []string
	t.ok(t.root.MkdirAll("tree/inner", 0o755))
	for i := range 30 { // Their names take more than one page of a listing.
		names = append(names, fmt.Sprintf("%0150d", i))
		t.write("tree/inner/"+names[i], names[i])
	}
	t.expect(t.root.Remove("tree/inner") != nil, "a directory was removed with files in it")
	t.ok(t.root.Rename("tree", "moved"))
	t.lacks("tree")
	t.lists("moved/inner", names...)
	t.holds("moved/inner/"+names[0], names[0])
	t.ok(t.root.RemoveAll("moved"))
	t.lacks("moved")
}

func (t *trial) attributes() {
	when := time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC)
	t.write("dated", "text")
	t.ok(t.root.Chtimes("dated", when, when))
	t.ok(t.root.Chmod("dated", 0o444))
	if info, err := t.root.Stat("dated"); t.ok(err) {
		t.expect(info.ModTime().Equal(when), "its time is %v, and not %v", info.ModTime().UTC(), when)
		t.expect(info.Mode()&0o200 == 0, "it is still writable")
	}
	t.ok(t.root.Chmod("dated", 0o644))
}

func (t *trial) large() {
	content := make([]byte, 16<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	t.write("large", string(content))
	t.holds("large", string(content))
}
