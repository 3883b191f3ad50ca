package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// An Obstacle is a Driver's refusal to mount until the user has done what it says. The device runs meanwhile.
type Obstacle string

func (o Obstacle) Error() string { return string(o) }

func isObstacle(err error) bool { return errors.As(err, new(Obstacle)) }

// NotEmpty is the Obstacle of a directory that has files in it.
func NotEmpty(dir string) error {
	return Obstacle(dir + " is not empty, and a mount would hide the files in it, which are not encrypted: move them away, and the folder appears there")
}

// CheckOutside refuses to mount in a home. Neither path may lead through a link.
func CheckOutside(dir, home string) error {
	if rel, err := filepath.Rel(home, dir); err == nil && filepath.IsLocal(rel) {
		return fmt.Errorf("%s is inside the device's home: choose a directory outside it", dir)
	}
	return nil
}

// A Driver connects an FS to one system's interface for file systems.
type Driver interface {
	// Prepare returns the absolute path of a directory to mount on, which must be outside home.
	Prepare(dir, home string) (string, error)
	// ClearDead unmounts dir if it has a mount that nothing serves.
	ClearDead(dir string) error
	// Mount calls fs.Attach, and then passes the requests about dir to fs.
	Mount(fs *FS, dir string) (Conn, error)
}

// A Conn is the kernel's end of a mount.
type Conn interface {
	// DropAttrs reports false if the kernel does not know the node.
	DropAttrs(node uint64) bool
	DropPages(node uint64)
	DropName(parent uint64, name string)
	// FollowSleep calls beforeSleep each time that the machine is about to sleep, until ctx ends.
	FollowSleep(ctx context.Context, beforeSleep func())
	// Unmounted is closed when no more requests will come.
	Unmounted() <-chan struct{}
	// Detach unmounts, even if the mount is in use.
	Detach() error
	// Close cuts off any program that is still inside.
	Close()
}

// FS answers a Driver's requests. Its methods are safe for concurrent use, and Errno
// says what a program is to be told of their errors.
type FS struct {
	*inotifyFS
	host Host
	gate sync.RWMutex // see resume
}

// Host is what a system does for an FS. Only MountPoint is required.
type Host struct {
	// MountPoint says where the mount is now.
	MountPoint func() string
	// CoherentDirectIO says that the kernel drops the cached pages under a direct write,
	// and can map a file that was opened for direct reads.
	CoherentDirectIO bool
	// ChecksModes says that the kernel does so itself, and never calls Access.
	ChecksModes bool
	// AnswerEarly tells the kernel that a request has succeeded. It ignores the answer that follows.
	AnswerEarly func(unique uint64)
	StartHelper func() (Helper, error)
	// Notify tells watchers of a change made elsewhere, on a system that needs no Helper
	// for that. The path is of local names. A move comes as a removal and a creation.
	Notify func(op EventOp, path string, isDir bool)
	// SyncImages writes out the file systems that are mounted from disk images on the mount.
	SyncImages func() error
	// FallsAsleep reports whether programs are paused for a sleep. The Helper then takes only the steps that a save waits
	// for, since the machine cannot sleep while it is in a request.
	FallsAsleep func() bool
	// RenamesStopAll says that the system serves nothing else during a rename. So one that needs a download is refused until that is done.
	RenamesStopAll bool
	// Resumable says that the Driver calls Admit, so that the mount can be suspended.
	Resumable bool
}

// Attach must be called once, before the first request.
func (fs *FS) Attach(host Host) {
	fs.checksModes = host.ChecksModes
	fs.mountPoint, fs.coherentDirectIO, fs.inotify.start = host.MountPoint, host.CoherentDirectIO, host.StartHelper
	fs.host, fs.syncImages, fs.inotify.notify = host, host.SyncImages, host.Notify
	if host.RenamesStopAll {
		fs.renaming = files.FetchingApart(fs.ctx)
	}
	if host.FallsAsleep != nil {
		fs.inotify.fallsAsleep = host.FallsAsleep
	}
	if host.AnswerEarly != nil {
		fs.answerEarly = host.AnswerEarly
	}
	fs.unwatch = fs.folder.Watch(fs.notices.changed)
	fs.dirTimes.load()
}

// Home returns Options.Home.
func (fs *FS) Home() string { return fs.home }

// Logger returns the mount's.
func (fs *FS) Logger() *slog.Logger { return fs.log }

// A Helper is another process, which makes system calls on the mount so that the kernel
// reports them to watchers, or hands over mapped pages.
type Helper interface {
	// Thread is the Pid of its calls.
	Thread() uint32
	// Take reports whether a step's calls succeeded.
	Take(Step) (bool, error)
	Kill()
}

// A Step is one event, as a Helper is told of it.
type Step struct {
	Root, Attic string
	Op          EventOp
	Path        []string // of the directory
	Name        string
	ToPath      []string // where a move ends
	ToName      string
	Kind        folder.Kind
	Executable  bool
	// Kept names the files that EventWriteBack is for. It closes the others.
	Kept []string
	Wait bool // until their pages have come
}
