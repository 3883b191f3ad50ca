//go:build linux || darwin

package mount

import (
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

const (
	unpacks   = ignored.CopiesTrees | ignored.Remakes
	mayUnpack = ignored.MayCopyTrees
)

// habits has what is known of programs, by the names of their processes. Nothing else tells a
// copy from a build or a database, whose files must go out at once and in order.
var habits = map[string]ignored.Habit{
	"rsync": ignored.CopiesTrees | ignored.Stages, "openrsync": ignored.CopiesTrees | ignored.Stages,

	"tar": unpacks, "gtar": unpacks, "bsdtar": unpacks, "star": unpacks, "pax": unpacks, "cpio": unpacks, "bsdcpio": unpacks,
	"unzip": unpacks, "unrar": unpacks, "unar": unpacks, "7z": unpacks, "7za": unpacks, "7zr": unpacks, "7zz": unpacks, "unsquashfs": unpacks,

	"cp": mayUnpack, "gcp": mayUnpack, "mv": mayUnpack, "gmv": mayUnpack, "ditto": mayUnpack, "busybox": mayUnpack, "gio": mayUnpack,
	"scp": mayUnpack, "sftp": mayUnpack, "sftp-server": mayUnpack, "rclone": mayUnpack, "restic": mayUnpack, "borg": mayUnpack,
	"nautilus": mayUnpack, "nemo": mayUnpack, "caja": mayUnpack, "thunar": mayUnpack, "Thunar": mayUnpack, "pcmanfm": mayUnpack,
	"dolphin": mayUnpack, "kioworker": mayUnpack, "kioslave5": mayUnpack, "mc": mayUnpack, "file-roller": mayUnpack, "ark": mayUnpack,
	"Finder": mayUnpack, "Archive Utility": mayUnpack,

	"git": ignored.Remakes,
}

func (fs *fileSystem) Create(interrupted <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	fs.announce(&in.InHeader, name, false)
	return fs.opener.Create(interrupted, in, name, out)
}

func (fs *fileSystem) Mkdir(interrupted <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	fs.announce(&in.InHeader, name, true)
	return fs.namer.Mkdir(interrupted, in, name, out)
}

func (fs *fileSystem) Symlink(interrupted <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	fs.announce(in, name, false)
	return fs.namer.Symlink(interrupted, in, target, name, out)
}

func (fs *fileSystem) Unlink(interrupted <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if name == ignore.FileName || name == ".gitignore" {
		p := describeProcess(in.Pid)
		if p.name == "git" && slices.ContainsFunc(argumentsOf(p.id), leavesCommit) {
			fs.folder.Visits(order.Program(p.id))
		}
	}
	return fs.namer.Unlink(interrupted, in, name)
}

func leavesCommit(command string) bool {
	return slices.Contains([]string{"checkout", "switch", "bisect", "rebase"}, command)
}

func (fs *fileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	fs.awaitCopies(interrupted, in.NodeId)
	return fs.opener.Open(interrupted, in, out)
}

func (fs *fileSystem) OpenDir(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	fs.awaitCopies(interrupted, in.NodeId)
	return fs.browser.OpenDir(interrupted, in, out)
}

// awaitCopies keeps a program from opening part of a finished copy while that moves to the
// synced side. It would see the files change under it, and its own changes would overtake them.
func (fs *fileSystem) awaitCopies(interrupted <-chan struct{}, id uint64) {
	const noticeTime = time.Second // The kernel may itself be waiting for this request.
	holding, released := fs.folder.Holds()
	if holding {
		n, status := fs.enter(id)
		if !status.Ok() {
			return
		}
		var at slot
		if n.dir != nil {
			at.dir = n.dir.id
		} else {
			at = n.slot()
		}
		fs.mu.Unlock()
		done := make(chan struct{})
		go func() {
			defer close(done)
			fs.folder.In(at.dir).FinishCopies(fs.ctx, at.name)
		}()
		select {
		case <-done:
		case <-interrupted:
		}
		_, released = fs.folder.Holds()
	}
	if released != fs.copiesSettled.Load() {
		select {
		case <-fs.notices.barrier():
		case <-time.After(noticeTime):
		}
		fs.copiesSettled.Store(released)
	}
}

// announce tells the folder who is about to make an entry, if that has a bearing on whether it is ignored.
func (fs *fileSystem) announce(in *fuse.InHeader, name string, isDir bool) {
	if fs.introduce(in, name, isDir) {
		fs.folder.SendDue(fs.ctx)
	}
}

// introduce is the part of announce that needs the lock.
func (fs *fileSystem) introduce(in *fuse.InHeader, name string, isDir bool) (overtakes bool) {
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return false
	}
	defer fs.mu.Unlock()
	s := fs.seen
	by := s.programs.of(in.Pid)
	command := describeProcess(in.Pid).name // An exec may have changed it since it was last seen.
	does := habits[command]
	if !isDir && fs.readsIgnored(by, parent) {
		does |= ignored.ReadsIgnored
	}
	if does == 0 || by[0] == 0 {
		return false
	} else if command == "cp" && slices.ContainsFunc(argumentsOf(by[0].id()), isRecursive) {
		does |= ignored.CopiesTrees // Its target may be there already.
	}
	// One of rsync's processes makes the directories, and its child the files.
	for does&ignored.Stages != 0 && by[1] != 0 && s.programs.process(by[1].id()).name == command {
		copy(by[:], append(by[1:], 0))
	}
	return parent.dir.view.Announce(name, isDir, ignored.Maker{Program: by.writer(), Habits: does, Ended: by.exited})
}

func isRecursive(option string) bool {
	if strings.HasPrefix(option, "--") {
		return option == "--recursive" || option == "--archive"
	}
	return strings.HasPrefix(option, "-") && strings.ContainsAny(option, "arR")
}

// readsIgnored reports whether a program has an ignored file of a directory open to
// read it, as sed -i has while it writes the next version under another name.
func (o *opener) readsIgnored(by program, dir *node) bool {
	for _, h := range o.handles {
		if !h.writes && h.by[0] == by[0] && h.file.node.parent == dir {
			if e, err := dir.dir.view.Stat(o.ctx, h.file.node.name); err == nil && e.Ignored {
				return true
			}
		}
	}
	return false
}
