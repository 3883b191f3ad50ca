package mount

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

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

func (fs *fileSystem) Create(in OpenCall, name string, out *Created) error {
	fs.announce(in.Call, name, false, fs.habitsInCreating(in, name))
	return fs.abandonUnlessMade(in.Call, name, fs.opener.Create(in, name, out))
}

func (fs *fileSystem) Mkdir(in MakeCall, name string, out *Entry) error {
	fs.announce(in.Call, name, true, 0)
	return fs.namer.Mkdir(in, name, out)
}

func (fs *fileSystem) Symlink(in Call, target, name string, out *Entry) error {
	fs.announce(in, name, false, 0)
	return fs.abandonUnlessMade(in, name, fs.namer.Symlink(in, target, name, out))
}

func (fs *fileSystem) Unlink(in Call, name string) error {
	if name == ignore.FileName || name == ".gitignore" {
		p := describeProcess(in.Pid)
		if p.name == "git" && slices.ContainsFunc(argumentsOf(p.id), leavesCommit) {
			fs.folder.Visits(order.Program(p.id))
		}
	}
	fs.beforeDeletion(in)
	fs.strangers.taking(in, in.Node, name)
	err := fs.namer.Unlink(in, name)
	if err == nil && in.Pid == 0 {
		fs.strangers.left(in.Node, name)
	}
	return err
}

func (fs *fileSystem) Rmdir(in Call, name string) error {
	fs.beforeDeletion(in)
	return fs.namer.Rmdir(in, name)
}

// beforeDeletion sends the new files of an rsync that was told to delete only after those.
// Any other may delete in the middle of its copy, before the rules have come.
func (fs *fileSystem) beforeDeletion(in Call) {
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

func (fs *fileSystem) Open(in OpenCall, out *Opened) error {
	fs.awaitCopies(in.Interrupted, in.Node)
	if in.Flags&syscall.O_TRUNC != 0 {
		fs.strangers.taking(in.Call, in.Node, "")
	}
	err := fs.fetchIfLog(in.Interrupted, in.Node)
	if err != nil {
		return err
	}
	err = fs.opener.Open(in, out)
	if in.Pid == 0 { // Only its close says who it is.
		out.NoFlush = false
	}
	return err
}

func (fs *fileSystem) OpenDir(in Call, out *Opened) error {
	fs.awaitCopies(in.Interrupted, in.Node)
	return fs.browser.OpenDir(in, out)
}

// awaitCopies keeps a program from opening part of a finished copy while that moves to the
// synced side. It would see the files change under it, and its own changes would overtake them.
func (fs *fileSystem) awaitCopies(interrupted <-chan struct{}, id uint64) {
	const noticeTime = time.Second // The kernel may itself be waiting for this request.
	holding, released := fs.folder.Holds()
	if holding {
		n, err := fs.enter(id)
		if err != nil {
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
func (fs *fileSystem) announce(in Call, name string, isDir bool, does ignored.Habit) {
	if fs.introduce(in, name, isDir, does) {
		fs.folder.SendDue(fs.ctx)
	}
}

// abandonUnlessMade passes on the outcome of making an announced file. No hold is to wait for one that was refused.
func (fs *fileSystem) abandonUnlessMade(in Call, name string, made error) error {
	if made == nil {
		return made
	}
	if parent, err := fs.enter(in.Node); err == nil {
		defer fs.mu.Unlock()
		parent.dir.view.Abandon(name)
	}
	return made
}

// introduce is the part of announce that needs the lock.
func (fs *fileSystem) introduce(in Call, name string, isDir bool, now ignored.Habit) (overtakes bool) {
	parent, err := fs.enter(in.Node)
	if err != nil {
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
func (fs *fileSystem) habitsInCreating(in OpenCall, name string) (does ignored.Habit) {
	if in.Flags&syscall.O_EXCL != 0 {
		does = ignored.MakesAnew
	}
	return does | fs.sources.habitsIn(in.Call, name)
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
