package transfer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func write(t *testing.T, name, content string) {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(name), 0o700))
	must(t, os.WriteFile(name, []byte(content), 0o600))
}

func stat(t *testing.T, name string) os.FileInfo {
	t.Helper()
	info, err := os.Stat(name)
	must(t, err)
	return info
}

// awaitStamp returns the one that a file gets once it is old enough.
func awaitStamp(t *testing.T, name string) string {
	t.Helper()
	if !GivesStamps(name) {
		t.Skip("the temporary directory's disk gives no stamps")
	}
	for ; ; time.Sleep(timeGrain) {
		if stamp := scanLeaf(name, ".", 0).Stamp; stamp != "" {
			return stamp
		}
	}
}

func TestAnEditThatKeepsTheSizeAndTimeChangesTheStamp(t *testing.T) {
	name := filepath.Join(t.TempDir(), "song")
	write(t, name, "old")
	before, info := awaitStamp(t, name), stat(t, name)
	if stampOf(info) != before {
		t.Fatalf("the stamp %q has become %q by itself", before, stampOf(info))
	}
	write(t, name, "new")
	must(t, os.Chtimes(name, info.ModTime(), info.ModTime()))
	if stampOf(stat(t, name)) == before {
		t.Error("the stamp is the same")
	}
}

func TestAFileThatIsMappedForWritingHasNoStamp(t *testing.T) {
	dir := t.TempDir()
	name, later := filepath.Join(dir, "image"), filepath.Join(dir, "later")
	write(t, name, "old")
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	must(t, err)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	must(t, f.Close())
	mapped[0] = 'n'
	write(t, later, "")
	awaitStamp(t, later)
	if stamp := scanLeaf(name, ".", 0).Stamp; stamp != "" {
		t.Errorf("it has the stamp %q", stamp)
	}
	must(t, unix.Munmap(mapped))
	awaitStamp(t, name)
}

func TestRulesUnitsAndFilesBesideALogAreAlwaysRead(t *testing.T) {
	top := t.TempDir()
	for _, name := range []string{"plain", "dir/plain", ".lockboxignore", "Mail.db", "mail.db-wal", "letter.rtfd/text"} {
		write(t, filepath.Join(top, name), "bytes")
	}
	knowsAll := func(files []Stamped) (all []int) {
		for i := range files {
			all = append(all, i)
		}
		return all
	}
	var unread []string
	for it, err := range ScanChanged(top, nil, func(string) error { return nil }, knowsAll) {
		if must(t, err); it.Unchanged {
			unread = append(unread, it.Path)
		}
	}
	if slices.Sort(unread); !slices.Equal(unread, []string{"dir/plain", "mail.db-wal", "plain"}) {
		t.Errorf("%q are not read", unread)
	}
}
