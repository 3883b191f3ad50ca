package mount

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// A kernel makes the requests of one that gets no notice, so a test can put a change between any two.
type kernel struct {
	*fileSystem
	t *testing.T
}

func newKernel(t *testing.T) kernel {
	t.Parallel()
	cfg := device.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{1})}
	if _, _, err := device.Init(cfg, "laptop", nil); err != nil {
		t.Fatal(err)
	}
	d := must.Get(device.OpenOffline(cfg))
	k := kernel{newFileSystem(d.Files(), Options{Home: cfg.Home, Logger: slog.New(slog.DiscardHandler)}), t}
	k.mountPoint = func() string { return cfg.Home + " files" }
	t.Cleanup(func() {
		k.stop(deaf{})
		d.Close()
	})
	return k
}

type deaf struct{ Conn }

func (deaf) DropPages(uint64) {}

func callOn(node uint64) Call { return Call{Node: node, Pid: uint32(os.Getpid())} }

func (k kernel) put(path, content string) {
	must.Get(k.folder.Put(k.ctx, path, strings.NewReader(content), files.PutOptions{}))
}

func (k kernel) walk(path string) uint64 {
	k.t.Helper()
	return k.walkFrom(RootID, path)
}

func (k kernel) walkFrom(dir uint64, path string) uint64 {
	k.t.Helper()
	e := Entry{Node: dir}
	for name := range strings.SplitSeq(path, "/") {
		if err := k.Lookup(callOn(e.Node), name, &e); err != nil {
			k.t.Fatal(err)
		}
	}
	return e.Node
}

func (k kernel) openToWrite(node uint64) error {
	return k.Open(OpenCall{Call: callOn(node), Flags: syscall.O_RDWR}, &Opened{})
}

func (k kernel) expect(err, want error) {
	k.t.Helper()
	if !errors.Is(err, want) {
		k.t.Fatalf("the request gave %v, not %v", err, want)
	}
}

// overtakeTwice returns the node that a repeated open has found, and that has been replaced like the first.
func (k kernel) overtakeTwice(name string) uint64 {
	k.put(name, strings.Repeat("1", 4096))
	first := k.walk(name)
	k.put(name, strings.Repeat("2", 4096))
	k.expect(k.openToWrite(first), syscall.ESTALE)
	second := k.walk(name)
	k.put(name, strings.Repeat("3", 4096))
	return second
}

func TestLogBelongsToADatabaseThatWasOvertakenAsItWasOpened(t *testing.T) {
	k := newKernel(t)
	db := k.overtakeTwice("n.db")
	k.expect(k.openToWrite(db), nil)
	if k.walk("n.db") != db {
		t.Error("the name does not lead to the file that is open for writing")
	}
	var log Created
	k.expect(k.Create(OpenCall{Call: callOn(RootID), Flags: syscall.O_RDWR, Mode: 0o600}, "n.db-wal", &log), nil)
	if l := k.nodes[log.Node].asLog(); l == nil || !l.own || l.db.node.id != db {
		t.Error("the log is not bound to the database that its program has open")
	}
}

func TestTwoVersionsOfADatabaseShareNoLog(t *testing.T) {
	k := newKernel(t)
	db := k.overtakeTwice("n.db")
	var latest Entry
	k.expect(k.Lookup(Call{Node: RootID}, "n.db", &latest), nil)
	k.expect(k.Open(OpenCall{Call: Call{Node: latest.Node}, Flags: syscall.O_RDWR}, &Opened{}), nil)
	k.expect(k.openToWrite(db), syscall.ESTALE)
}

func TestWorkBeginsInTheUnitThatHasTheName(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(k kernel, dir, file uint64) error{
		"open": func(k kernel, _, file uint64) error { return k.openToWrite(file) },
		"create": func(k kernel, dir, _ uint64) error {
			return k.Create(OpenCall{Call: callOn(dir), Flags: syscall.O_WRONLY}, "lock", &Created{})
		},
		"mkdir":   func(k kernel, dir, _ uint64) error { return k.Mkdir(MakeCall{Call: callOn(dir)}, "lock", &Entry{}) },
		"symlink": func(k kernel, dir, _ uint64) error { return k.Symlink(callOn(dir), "me", "lock", &Entry{}) },
	} {
		t.Run(name, func(t *testing.T) {
			k := newKernel(t)
			for _, side := range []string{"u", "theirs"} {
				k.put(side+"/.lockboxunit", "")
				k.put(side+"/sub/f", side)
			}
			dir, file := k.walk("u/sub"), k.walk("u/sub/f")
			must.Get(k.folder.Rename(k.ctx, "u", "ours", folder.RenameOptions{}))
			must.Get(k.folder.Rename(k.ctx, "theirs", "u", folder.RenameOptions{}))
			k.expect(begin(k, dir, file), syscall.ESTALE)
			// A program whose working directory is there comes the same way again.
			k.expect(k.Lookup(callOn(dir), "lock", &Entry{}), syscall.ENOENT)
			k.expect(begin(k, dir, file), nil)
		})
	}
}

// putSide makes a side of a conflict that takes the name u.app, unless another keeps it.
func (k kernel) putSide() {
	r := k.folder.Replica()
	entries := []folder.UnitEntry{{IsDir: true}, {Path: "sub", IsDir: true}, {Path: "sub/f"}, {Path: "z" + rand.Text()}} // Equal sides are one.
	must.Get(r.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
		p := t.At(folder.DirID{}).Plan(rand.Reader, time.Now().UnixNano())
		err := p.PutUnit("u.app", entries, r.Self(), false)
		return p.Drafts, err
	}))
}

// repeatOpen has an open for writing begin again, and returns the directory that it has then reached.
func (k kernel) repeatOpen() (top uint64) {
	k.putSide()
	first := k.walk("u.app/sub/f")
	k.putSide()
	k.expect(k.openToWrite(first), syscall.ESTALE)
	return k.walk("u.app")
}

func TestAUnitKeepsItsNameWhileACallIsRepeated(t *testing.T) {
	k := newKernel(t)
	top := k.repeatOpen()
	k.putSide()
	file := k.walkFrom(top, "sub/f")
	k.expect(k.openToWrite(file), nil)
	if k.walk("u.app/sub/f") != file {
		t.Error("the path leads to another side than the one that is held")
	}
}

func TestARepeatedCallHoldsNoSideThatHasLostItsName(t *testing.T) {
	t.Parallel()
	for _, noticed := range []bool{false, true} {
		t.Run(fmt.Sprint("noticed=", noticed), func(t *testing.T) {
			k := newKernel(t)
			top := k.repeatOpen()
			k.settleUnits()
			if k.putSide(); noticed {
				k.expect(k.Lookup(Call{Node: RootID}, "u.app", &Entry{}), nil)
			}
			k.expect(k.openToWrite(k.walkFrom(top, "sub/f")), syscall.ESTALE)
		})
	}
}

func TestARemovedDirectoryIsReportedAsOneThoughALookupCameFirst(t *testing.T) {
	k := newKernel(t)
	k.put("d/f", "")
	k.walk("d")
	must.Get(k.folder.Remove(k.ctx, "d", true))
	k.expect(k.Lookup(callOn(RootID), "d", &Entry{}), syscall.ENOENT)
	k.mu.Lock()
	defer k.mu.Unlock()
	if events := k.notifier.review(slot{name: "d"}, k.newID()); len(events) != 1 || events[0].op != EventRemoveDir {
		t.Errorf("the events are %v", events)
	}
}
