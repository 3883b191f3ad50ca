package mount

import (
	"context"
	"errors"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	installHint  = "install macFUSE"
	capabilities = fuse.CAP_ATOMIC_O_TRUNC
)

// A conn is the kernel's end of a mount.
type conn struct {
	*fuse.Server
	done chan struct{}
}

// serve mounts fs on dir.
func serve(fs *fileSystem, dir string) (*conn, error) {
	server, err := fuse.NewServer(fs, dir, fs.options())
	if err != nil {
		return nil, err
	}
	c := &conn{server, make(chan struct{})}
	go func() {
		defer close(c.done)
		server.Serve()
	}()
	if err := server.WaitMount(); err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	return c, nil
}

func (c *conn) unmounted() <-chan struct{} { return c.done }

// close has nothing to do, since detach has cut everyone off.
func (c *conn) close() {}

// detach unmounts dir even if it is in use.
func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }

// followSleep has nothing to do, since macOS does not freeze processes to sleep.
func (c *conn) followSleep(context.Context, *keeper) {}

// describeProcess returns zero for a process that has gone.
func describeProcess(id uint32) process {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(id))
	if err != nil {
		return process{}
	}
	return process{id: id, parent: uint32(info.Eproc.Ppid), name: unix.ByteSliceToString(info.Proc.P_comm[:])}
}

// argumentsOf returns the environment too, in which no entry looks like an option.
func argumentsOf(id uint32) []string {
	line, _ := unix.SysctlRaw("kern.procargs2", int(id)) // One that has gone has none.
	return strings.Split(string(line), "\x00")
}

func findLife(id uint32) life {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(id))
	if err != nil {
		return life(id)
	}
	return lifeOf(id, uint64(info.Proc.P_starttime.Nano()/1e6))
}

// An inotifier does nothing here. See the one for Linux.
type inotifier struct{}

func newInotifier(*table, []string) *inotifier { return &inotifier{} }

func (*inotifier) add(...event)                {}
func (*inotifier) retire(*node)                {}
func (*inotifier) run(context.Context, string) {}
func (*inotifier) awaitWriteBack(*node) bool   { return true }
func (*inotifier) writeBack()                  {}

// pathsOpenIn finds none, since macOS tells only a C library.
func pathsOpenIn(uint32) []string { return nil }

// cachedInode finds none. It is only asked about what pathsOpenIn finds.
func cachedInode(string) (device, ino uint64) { return 0, 0 }

// mapsForWriting cannot tell, as pathsOpenIn cannot.
func mapsForWriting(uint32, uint64) bool { return false }
