package mount_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOddNames(t *testing.T) {
	a, b := pair(t)
	names := []string{
		"X", "x", "\u00e9", "e\u0301", " two  spaces ", `"it's"`, "new\nline", "\x1b[31mred", "<script>", "-rf",
		"\xff\xfe", `back\slash`, "...", strings.Repeat("n", 255), "notes",
	}
	for _, name := range names {
		a.write(strings.Replace(name, "notes", "Notes", 1), name)
	}
	must(t, os.Rename(a.path("Notes"), a.path("notes")))
	sync(a, b)
	b.expectFiles(".", names...)
	for _, name := range names {
		b.expect(name, name)
		must(t, os.Remove(b.path(name)))
	}
	sync(b, a)
	a.expectFiles(".")
}

func TestAttributesArrive(t *testing.T) {
	a, b := pair(t)
	a.write("closed", "")
	must(t, os.Mkdir(a.path("dir"), 0o755))
	open := a.open("open", os.O_CREATE|os.O_WRONLY)
	names := []string{"closed", "dir", "open"}
	for _, name := range names {
		must(t, unix.Setxattr(a.path(name), "user.kept", []byte("\x00"+name), 0))
		must(t, unix.Setxattr(a.path(name), "user.dropped", nil, 0))
		must(t, unix.Removexattr(a.path(name), "user.dropped"))
	}
	must(t, open.Close())
	a.write("closed", "new bytes keep the attributes")
	sync(a, b)
	for _, name := range names {
		list, value := make([]byte, 99), make([]byte, 99)
		n, err := unix.Listxattr(b.path(name), list)
		must(t, err)
		m, err := unix.Getxattr(b.path(name), "user.kept", value)
		must(t, err)
		if string(list[:n]) != "user.kept\x00" || string(value[:m]) != "\x00"+name {
			t.Errorf("%s has the attributes %q, with %q", name, list[:n], value[:m])
		}
	}
}

func TestUnsupportedFailsPlainly(t *testing.T) {
	a, _ := pair(t)
	a.write("f", "f")
	a.write("g", "g")
	f, g := a.path("f"), a.path("g")
	for what, c := range map[string]struct {
		got  error
		want syscall.Errno
	}{
		"a named pipe":        {unix.Mkfifo(a.path("pipe"), 0o644), syscall.EPERM},
		"an exchange":         {unix.Renameat2(unix.AT_FDCWD, f, unix.AT_FDCWD, g, unix.RENAME_EXCHANGE), syscall.EINVAL},
		"a long name":         {os.WriteFile(a.path(strings.Repeat("n", 256)), nil, 0o644), syscall.ENAMETOOLONG},
		"oversize attributes": {unix.Setxattr(f, "user.big", make([]byte, 64<<10), 0), syscall.E2BIG},
		"an oversize file":    {os.Truncate(f, 1<<62), syscall.EFBIG},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("%s gave %v, not %v", what, c.got, c.want)
		}
	}
	a.expectFiles(".", "f", "g")
}

func TestALongListingShowsWhatChangesDuringIt(t *testing.T) {
	a, b := pair(t)
	a.sh(`for i in $(seq 1000 1999); do echo old > $i; done`)
	sync(a, b)
	dir := b.open(".", os.O_RDONLY)
	_, err := dir.Readdirnames(1)
	must(t, err)
	a.sh(`for i in $(seq 1000 1998); do echo longer > $i; done; rm 1999`)
	sync(a, b)
	rest, err := dir.Readdir(-1)
	must(t, err)
	for _, info := range rest {
		if info.Size() != int64(len("longer\n")) {
			t.Fatalf("%s has %d bytes", info.Name(), info.Size())
		}
	}
	if len(rest) != 998 {
		t.Errorf("%d more names", len(rest))
	}
}
