package winfs

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/winfsp/cgofuse/fuse"
	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"

	"lockbox/internal/front/mount"
	"lockbox/internal/front/place"
)

const errNoWinFsp = mount.Obstacle("Windows needs WinFsp for that, so install it from https://winfsp.dev, and the folder appears")

// Driver is a mount.Driver.
type Driver struct{}

// Mount serves core on a free drive letter, or in place of an empty directory.
func (Driver) Mount(core *mount.FS, dir string) (mount.Conn, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	} else if loadWinFsp() != nil {
		return nil, errNoWinFsp
	} else if err := vacate(dir); err != nil {
		return nil, err
	}
	a := newAdapter(core)
	c := newConn(a)
	c.host.SetCapCaseInsensitive(true)
	c.host.SetCapReaddirPlus(true)
	core.Attach(mount.Host{MountPoint: func() string { return dir }, Notify: c.notify, RenamesStopAll: true})
	if err := c.serve(dir, options(user.User.Sid), a.started); err != nil {
		return nil, err
	}
	for { // WinFsp starts the file system first, and tells nobody when it has made the mount point.
		if _, err := os.Lstat(dir + `\`); !os.IsNotExist(err) {
			return c, nil
		}
		select {
		case <-c.ended:
			return nil, refused(dir)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func options(user *windows.SID) string {
	return strings.Join([]string{
		"volname=Lockbox", "ExactFileSystemName=" + place.FileSystem,
		// Not even the system is on the list, since its indexer would keep names and words in the clear.
		"uid=-1", "gid=-1", "FileSecurity=D:P(A;;FA;;;" + user.String() + ")",
		"create_file_umask=133", "create_dir_umask=022",
		"FileInfoTimeout=0", // A cached size would cut short a version that has just arrived.
		"ThreadCount=64",    // Each read that waits for a peer takes one.
	}, ",")
}

// loadWinFsp loads the installed library by its path. Left to itself, cgofuse would look
// in the working directory first, and would panic from then on if it found none.
func loadWinFsp() error {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `Software\WinFsp`, registry.QUERY_VALUE|registry.WOW64_32KEY)
	if err != nil {
		return err
	}
	defer key.Close()
	dir, _, err := key.GetStringValue("InstallDir")
	if err == nil {
		name := map[string]string{"amd64": "winfsp-x64.dll", "arm64": "winfsp-a64.dll"}[runtime.GOARCH]
		_, err = windows.LoadDLL(filepath.Join(dir, "bin", name))
	}
	return err
}

func (c *conn) notify(op mount.EventOp, path string, isDir bool) {
	action := uint32(fuse.NOTIFY_UTIME | fuse.NOTIFY_TRUNCATE | fuse.NOTIFY_CHFLAGS)
	switch {
	case op == mount.EventCreate && isDir:
		action = fuse.NOTIFY_MKDIR
	case op == mount.EventCreate:
		action = fuse.NOTIFY_CREATE
	case op == mount.EventRemoveDir:
		action = fuse.NOTIFY_RMDIR
	case op == mount.EventRemove:
		action = fuse.NOTIFY_UNLINK
	}
	c.host.Notify(path, action)
}

// Close waits for the requests under way, which the core has cancelled.
func (c *conn) Close() { <-c.ended }
