//go:build linux || darwin

package mount

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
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

	"git": ignored.Remakes, "lockbox": ignored.CopiesTrees,
}

var (
	perlTemporary = regexp.MustCompile(`^\w{8}$`)
	perlInPlace   = regexp.MustCompile(`^-[0-9aclnpstTuUwWX]*i`)
)

// editsInPlace reports whether a program is writing a file's next version, under a name that says nothing of it.
func editsInPlace(command string, by program, name string) bool {
	if command == "perl" {
		return perlTemporary.MatchString(name) && slices.ContainsFunc(argumentsOf(by[0].id()), perlInPlace.MatchString)
	}
	return command == "sed" || command == "gsed"
}

// patchTemporary is what patch adds to a file's name for the next version, which it makes before it opens the file.
var patchTemporary = regexp.MustCompile(`\.[a-z][[:alnum:]]{6}$`)

func (fs *fileSystem) Create(interrupted <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	fs.announce(&in.InHeader, name, false, fs.habitsInCreating(in, name))
	return fs.abandonUnlessMade(&in.InHeader, name, fs.opener.Create(interrupted, in, name, out))
}

func (fs *fileSystem) Mkdir(interrupted <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	fs.announce(&in.InHeader, name, true, 0)
	return fs.namer.Mkdir(interrupted, in, name, out)
}

func (fs *fileSystem) Symlink(interrupted <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	fs.announce(in, name, false, 0)
	return fs.abandonUnlessMade(in, name, fs.namer.Symlink(interrupted, in, target, name, out))
}

func (fs *fileSystem) Unlink(interrupted <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if name == ignore.FileName || name == ".gitignore" {
		p := describeProcess(in.Pid)
		if p.name == "git" && slices.ContainsFunc(argumentsOf(p.id), leavesCommit) {
			fs.folder.Visits(order.Program(p.id))
		}
	}
	fs.beforeDeletion(in)
	fs.strangers.taking(in, in.NodeId, name)
	status := fs.namer.Unlink(interrupted, in, name)
	if status.Ok() && in.Pid == 0 {
		fs.strangers.left(in.NodeId, name)
	}
	return status
}

func (fs *fileSystem) Rmdir(interrupted <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	fs.beforeDeletion(in)
	return fs.namer.Rmdir(interrupted, in, name)
}

// beforeDeletion sends the new files of an rsync that was told to delete only after those.
// Any other may delete in the middle of its copy, before the rules have come.
func (fs *fileSystem) beforeDeletion(in *fuse.InHeader) {
	if holding, _ := fs.folder.Holds(); !holding {
		return
	}
	p := describeProcess(in.Pid)
	if habits[p.name]&ignored.Stages == 0 || !slices.ContainsFunc(argumentsOf(p.id), deletesLast) {
		return
	}
	fs.mu.Lock()
	by := fs.seen.programs.eldest(fs.seen.programs.of(in.Pid), p.name)
	fs.mu.Unlock()
	if fs.folder.Hasten(by.writer()) {
		fs.folder.SendDue(fs.ctx)
	}
}

func deletesLast(option string) bool { return option == "--delete-after" || option == "--delete-delay" }

func leavesCommit(command string) bool {
	return slices.Contains([]string{"checkout", "switch", "bisect", "rebase"}, command)
}

func (fs *fileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	fs.awaitCopies(interrupted, in.NodeId)
	if in.Flags&syscall.O_TRUNC != 0 {
		fs.strangers.taking(&in.InHeader, in.NodeId, "")
	}
	release, status := fs.fetchJournal(interrupted, in)
	defer release()
	if !status.Ok() {
		return status
	}
	status = fs.opener.Open(interrupted, in, out)
	if in.Pid == 0 { // Only its close says who it is.
		out.OpenFlags &^= fuse.FOPEN_NOFLUSH
	}
	return status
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
func (fs *fileSystem) announce(in *fuse.InHeader, name string, isDir bool, does ignored.Habit) {
	if fs.introduce(in, name, isDir, does) {
		fs.folder.SendDue(fs.ctx)
	}
}

// abandonUnlessMade passes on the outcome of making an announced file. No hold is to wait for one that was refused.
func (fs *fileSystem) abandonUnlessMade(in *fuse.InHeader, name string, made fuse.Status) fuse.Status {
	if made.Ok() {
		return made
	}
	if parent, status := fs.enter(in.NodeId); status.Ok() {
		defer fs.mu.Unlock()
		parent.dir.view.Abandon(name)
	}
	return made
}

// introduce is the part of announce that needs the lock.
func (fs *fileSystem) introduce(in *fuse.InHeader, name string, isDir bool, now ignored.Habit) (overtakes bool) {
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return false
	}
	defer fs.mu.Unlock()
	s := fs.seen
	by := s.programs.of(in.Pid)
	command := describeProcess(in.Pid).name // An exec may have changed it since it was last seen.
	does := habitsOf(command, by) | now
	if !isDir && fs.readsIgnored(by, parent) {
		if does |= ignored.ReadsIgnored; does&ignored.MakesAnew != 0 && editsInPlace(command, by, name) {
			does |= ignored.CopiesIgnored
		}
	}
	var target string
	if does&ignored.MakesAnew != 0 && (command == "patch" || command == "gpatch") && patchTemporary.MatchString(name) {
		target = patchTemporary.ReplaceAllString(name, "")
	}
	if does&^ignored.MakesAnew == 0 && target == "" || by[0] == 0 {
		return false
	} else if does&ignored.Stages != 0 {
		by = s.programs.eldest(by, command)
	}
	return parent.dir.view.Announce(name, isDir, ignored.Maker{Program: by.writer(), Habits: does, For: target, Ended: by.exited})
}

func habitsOf(command string, by program) ignored.Habit {
	if command == "cp" && slices.ContainsFunc(argumentsOf(by[0].id()), isRecursive) {
		return habits[command] | ignored.CopiesTrees // Its target may be there already.
	}
	return habits[command]
}

// habitsInCreating returns what shows only in the call that makes a file.
func (fs *fileSystem) habitsInCreating(in *fuse.CreateIn, name string) (does ignored.Habit) {
	if in.Flags&syscall.O_EXCL != 0 {
		does = ignored.MakesAnew
	}
	return does | fs.sources.habitsIn(&in.InHeader, name)
}

// eldest returns the first of p's ancestors in a row that have its name. One of rsync's
// processes makes the directories, and its child the files.
func (ps *programs) eldest(p program, name string) program {
	for p[1] != 0 && ps.process(p[1].id()).name == name {
		copy(p[:], append(p[1:], 0))
	}
	return p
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
