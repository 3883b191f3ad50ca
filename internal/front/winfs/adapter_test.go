//go:build windows || libfuse

package winfs

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/mount"
	"lockbox/internal/front/place"
	"lockbox/internal/rules/localname"
)

func TestSaveByRename(t *testing.T) {
	v := newVolume(t)
	v.write("/Letter.docx", "the first")
	v.write("/new", "second")
	v.move("/letter.docx", "/old")
	v.move("/new", "/Letter.docx")
	v.write("/new", "third")
	v.move("/NEW", "/LETTER.DOCX")
	v.holds("/old", "the first")
	v.gives(v.Unlink("/old"), 0)
	v.lists("/", "Letter.docx")
	v.stores("Letter.docx", "third")
}

func TestHandlesOutliveTheirNames(t *testing.T) {
	v := newVolume(t)
	writer := v.createFile("/a", fuse.O_RDWR)
	v.holds("/A", "")
	v.move("/a", "/b")
	v.gives(v.Write("/a", []byte("one"), 0, writer), 3)
	v.closeFile(writer)
	v.stores("b", "one")

	reader := v.createFile("/b", fuse.O_RDONLY)
	v.put("b", "from elsewhere")
	v.reads("/b", reader, "one")
	v.closeFile(reader)

	deleter := v.createFile("/b", fuse.O_RDONLY)
	if h, call := v.handle(deleter); int(call.Pid) != os.Getpid() || v.lastOpener(h.Node) != call.Pid {
		t.Error("a call with no process is not taken for the opener's")
	}
	v.gives(v.Unlink("/b"), 0)
	v.reads("/b", deleter, "from elsewhere")
	v.closeFile(deleter)
	v.lists("/")
}

func TestNamesThatWindowsForbids(t *testing.T) {
	v := newVolume(t)
	var aliases []string
	for _, name := range []string{"what?.txt", "aux.c", "end.", `a\b`, "\xff", strings.Repeat(":", 200)} {
		v.put(name, "theirs")
		alias := localname.Alias(name)
		v.holds("/"+alias, "theirs")
		v.write("/"+strings.ToUpper(alias), "ours")
		v.stores(name, "ours")
		aliases = append(aliases, alias)
	}
	v.write("/what?.txt", "typed with a private character")
	v.stores("what?.txt", "ours")
	v.lists("/", append(aliases, "what\uf03f.txt")...)
}

func TestNameKeepsItsFileWhenATwinArrives(t *testing.T) {
	v := newVolume(t)
	v.gives(v.Mkdir("/Docs", 0o755), 0)
	v.write("/docs/readme", "ours")
	v.put("Docs/README", "theirs")
	v.write("/DOCS/README", "ours again")
	v.stores("Docs/readme", "ours again")
	v.holds("/docs/"+localname.Alias("README"), "theirs")
	if _, path := v.Getpath("/DOCS/README", noHandle); path != "/Docs/readme" {
		t.Errorf("it is spelt %q", path)
	}
	v.move("/docs/readme", "/docs/ReadMe")
	v.lists("/docs", "ReadMe", localname.Alias("README"))
}

func TestRefusals(t *testing.T) {
	v := newVolume(t)
	v.gives(v.Mkdir("/d", 0o755), 0)
	v.write("/d/f", "")
	v.gives(v.Mkdir("/D", 0o755), -fuse.EEXIST)
	v.gives(v.Rmdir("/d"), -fuse.ENOTEMPTY)
	v.gives(v.Mkdir("/d/f/g", 0o755), -fuse.ENOTDIR)
	v.gives(v.Mkdir("/"+strings.Repeat("é", 200), 0o755), -fuse.ENAMETOOLONG)
	v.gives(v.Unlink("/e/f"), -fuse.ENOENT)
	v.gives(v.Getattr("/.", new(fuse.Stat_t), noHandle), -fuse.ENOENT)
	status, _ := v.Readlink("/")
	v.gives(status, -fuse.EINVAL)
}

func TestReadOnlyIsAModeAndAnAccessListIsNot(t *testing.T) {
	v := newVolume(t)
	v.write("/f", "text")
	v.gives(v.Chmod("/f", 0o700), 0)
	for _, want := range []fuse.Stat_t{{Flags: fuse.UF_READONLY, Mode: 0o444}, {Mode: 0o644}} {
		var got fuse.Stat_t
		v.gives(v.Chflags("/f", want.Flags|fuse.UF_ARCHIVE), 0)
		if v.gives(v.Getattr("/f", &got, noHandle), 0); got.Flags != want.Flags || got.Mode != fuse.S_IFREG|want.Mode {
			t.Errorf("flags %x and mode %o, want %x and %o", got.Flags, got.Mode, want.Flags, want.Mode)
		}
	}
}

func TestDirectoryTellsItsPlace(t *testing.T) {
	v := newVolume(t)
	v.gives(v.Mkdir("/Docs", 0o755), 0)
	v.holds("/docs/lockbox.place?", string(place.Place{Home: v.core.Home(), Path: "/Docs"}.Marshal()))
	v.lists("/docs")
}

func TestWatchersHearOfLocalNames(t *testing.T) {
	v := newVolume(t)
	v.gives(v.Mkdir("/d", 0o755), 0)
	v.lists("/d")
	v.put("d/what?", "theirs")
	for limit := time.After(time.Minute); ; {
		select {
		case path := <-v.events:
			if path == "/d/"+localname.Alias("what?") {
				return
			}
		case <-limit:
			t.Fatal("nobody was told of the file")
		}
	}
}

func TestOldFilesAndRemovedDirectoriesAreForgotten(t *testing.T) {
	forgotten := map[uint64]uint64{}
	ns := newNodes(func(node, lookups uint64) { forgotten[node] += lookups })
	dir := mount.Attr{Mode: fuse.S_IFDIR}
	ns.keep(mount.Entry{Node: 1, Attr: dir})
	ns.keep(mount.Entry{Node: 2, Attr: dir})
	ns.keepRemoved(mount.Entry{Node: 2, Attr: dir})
	const last = 3 * generation
	for node := uint64(3); node <= last; node++ {
		ns.keep(mount.Entry{Node: node})
	}
	for node, want := range map[uint64]uint64{1: 0, 2: 2, 3: 1, last - generation: 0} {
		if forgotten[node] != want {
			t.Errorf("node %d lost %d references, want %d", node, forgotten[node], want)
		}
	}
}
