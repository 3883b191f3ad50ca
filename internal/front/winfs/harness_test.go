//go:build windows || libfuse

package winfs

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/base/must"
	"lockbox/internal/front/mount"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// A volume makes the calls on an adapter that WinFsp does, by its source.
type volume struct {
	Driver
	*adapter
	t      *testing.T
	folder *files.Folder
	pid    int
	events chan string
}

func newDevice(t *testing.T) (*device.Device, mount.Options) {
	cfg := device.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{1})}
	if _, _, err := device.Init(cfg, "laptop", nil); err != nil {
		t.Fatal(err)
	}
	d := must.Get(device.OpenOffline(cfg))
	t.Cleanup(func() { d.Close() })
	return d, mount.Options{Home: cfg.Home, Key: d.LocalKey(drafts.KeyUse), Driver: Driver{}}
}

func newVolume(t *testing.T) *volume {
	d, opts := newDevice(t)
	return volumeOf(t, d, opts)
}

func volumeOf(t *testing.T, d *device.Device, opts mount.Options) *volume {
	v := &volume{t: t, folder: d.Files(), pid: -1, events: make(chan string, 1000)}
	opts.Driver = v
	m := must.Get(mount.Start(t.TempDir(), d.Files(), opts))
	t.Cleanup(func() { m.Close() })
	return v
}

func (v *volume) Mount(core *mount.FS, dir string) (mount.Conn, error) {
	v.adapter = newAdapter(core)
	v.caller = func() (uint32, uint32, int) { return 1000, 1000, v.pid }
	core.Attach(mount.Host{MountPoint: func() string { return dir }, RenamesStopAll: true, Notify: func(_ mount.EventOp, path string, _ bool) { v.events <- path }})
	return unserved{newConn(v.adapter)}, nil
}

// unserved has no host to wait for.
type unserved struct{ *conn }

func (unserved) Close() {}

// named has the caller known until the result is called.
func (v *volume) named() func() {
	v.pid = os.Getpid()
	return func() { v.pid = -1 }
}

func (v *volume) gives(got, want int) {
	v.t.Helper()
	if got != want {
		v.t.Fatalf("got %v, want %v", fuse.Error(got), fuse.Error(want))
	}
}

// createFile opens a file, or makes it.
func (v *volume) createFile(path string, flags int) (fh uint64) {
	v.t.Helper()
	defer v.named()()
	status := v.Getattr(path, new(fuse.Stat_t), noHandle)
	if status == -fuse.ENOENT && flags != fuse.O_RDONLY {
		status, fh = v.Create(path, fuse.O_CREAT|fuse.O_EXCL|fuse.O_RDWR, 0o644)
	} else {
		status, fh = v.Open(path, flags)
	}
	v.gives(status, 0)
	return fh
}

func (v *volume) closeFile(fh uint64) {
	v.t.Helper()
	v.gives(v.Flush("/its first name", fh), 0)
	v.Release("/its first name", fh)
}

func (v *volume) write(path, content string) {
	v.t.Helper()
	fh := v.createFile(path, fuse.O_RDWR)
	v.gives(v.Truncate(path, 0, fh), 0)
	v.gives(v.Chflags(path, fuse.UF_ARCHIVE), 0)
	v.gives(v.Write(path, []byte(content), 0, fh), len(content))
	v.closeFile(fh)
}

func (v *volume) reads(path string, fh uint64, want string) {
	v.t.Helper()
	var stat fuse.Stat_t
	v.gives(v.Getattr(path, &stat, fh), 0)
	got := make([]byte, stat.Size)
	if v.gives(v.Read(path, got, 0, fh), len(got)); string(got) != want {
		v.t.Fatalf("%s holds %q, want %q", path, got, want)
	}
}

func (v *volume) holds(path, want string) {
	v.t.Helper()
	fh := v.createFile(path, fuse.O_RDONLY)
	v.reads(path, fh, want)
	v.closeFile(fh)
}

func (v *volume) move(from, to string) {
	v.t.Helper()
	defer v.closeFile(v.createFile(from, fuse.O_RDONLY))
	defer v.named()()
	v.gives(v.Rename(from, to), 0)
}

func (v *volume) names(dir string) (names []string) {
	v.t.Helper()
	status, fh := v.Opendir(dir)
	v.gives(status, 0)
	defer v.Releasedir(dir, fh)
	v.gives(v.Readdir(dir, func(name string, _ *fuse.Stat_t, _ int64) bool { names = append(names, name); return true }, 0, fh), 0)
	return slices.Sorted(slices.Values(names[2:]))
}

func (v *volume) lists(dir string, want ...string) {
	v.t.Helper()
	if got := v.names(dir); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		v.t.Fatalf("%s lists %q, want %q", dir, got, want)
	}
}

// put changes the folder behind the mount's back.
func (v *volume) put(path, content string) {
	must.Get(v.folder.Put(v.t.Context(), path, strings.NewReader(content), files.PutOptions{}))
}

func (v *volume) stores(path, want string) {
	v.t.Helper()
	f := must.Get(v.folder.Open(v.t.Context(), path))
	defer f.Close()
	if got := must.Get(io.ReadAll(io.NewSectionReader(f, 0, f.Entry.Size()))); string(got) != want {
		v.t.Fatalf("the folder has %q at %q, want %q", got, path, want)
	}
}
