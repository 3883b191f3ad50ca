package fusefs

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/mount"
	"lockbox/internal/rules/folder"
)

// A step is one thing that the helper is told to do.
type step struct {
	mount.Step
	// Greet, if set, is the whole step: see greet.
	Greet bool
	// SyncFS, if set, is the whole step: a directory whose file system is to be written out.
	SyncFS string
	// Paused, if set, is the whole step: a process that the helper is to continue if its input ends.
	Paused uint32
	// Notice, if set, is the whole step: a message for the kernel.
	Notice []byte
	// Fault, if set, is the whole step: see failSyncfs.
	Fault string
	// Bell, if it has a stage, is the whole step.
	Bell bellStep

	kept keptFiles // in the helper
}

// A helper is a running process that takes steps.
type helper struct {
	cmd    *exec.Cmd
	enc    *gob.Encoder
	dec    *gob.Decoder
	thread uint32
}

func startHelper(command []string, files ...*os.File) (*helper, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env, cmd.Dir, cmd.ExtraFiles = []string{"GOMAXPROCS=1"}, "/", files
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of the terminal's signals
	steps, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	h := &helper{cmd: cmd, enc: gob.NewEncoder(steps), dec: gob.NewDecoder(answers)}
	if err := h.dec.Decode(&h.thread); err != nil {
		h.Kill()
		return nil, err
	}
	return h, nil
}

// ask reports whether the step's calls succeeded.
func (h *helper) ask(s step) (taken bool, err error) {
	if err = h.enc.Encode(s); err == nil {
		err = h.dec.Decode(&taken)
	}
	return taken, err
}

func (h *helper) Thread() uint32 { return h.thread }

func (h *helper) Take(s mount.Step) (bool, error) { return h.ask(step{Step: s}) }

func (h *helper) Kill() {
	_ = h.cmd.Process.Kill()
	_ = h.cmd.Wait()
}

// RunHelper is the whole work of the process that Driver.Helper starts, with its
// standard input and output. See mount.Helper, pauser, courier and bell.
func RunHelper(in io.Reader, out io.Writer) error {
	runtime.LockOSThread() // The mount knows it by its thread.
	steps, answers := gob.NewDecoder(in), gob.NewEncoder(out)
	err := answers.Encode(uint32(unix.Gettid()))
	// A service manager signals what is left of a service as soon as the device dies.
	outlast := sync.OnceFunc(func() { signal.Ignore(unix.SIGTERM, unix.SIGHUP, unix.SIGPIPE) })
	var notice delivery
	var ringer ringer
	kept := keptFiles{}
	defer notice.finish()
	for err == nil {
		s := step{kept: kept}
		switch err = steps.Decode(&s); {
		case err != nil:
		case s.Paused != 0:
			outlast()
			defer unix.Kill(int(s.Paused), unix.SIGCONT) //nolint:errcheck // It may have been killed.
			err = answers.Encode(true)
		case s.Notice != nil:
			outlast()
			notice.begin(s.Notice, func() { _ = answers.Encode(true) }) // If that fails, the input ends too.
		case s.Bell.Stage != 0:
			err = answers.Encode(ringer.take(s.Bell) == nil)
		case s.Fault != "":
			err = answers.Encode(errors.Is(writePage(s.Fault), unix.EIO))
		case s.SyncFS != "":
			err = answers.Encode(syncFS(s.SyncFS) == nil)
		case s.Greet:
			greet(s.Root)
			_ = unix.Stat(s.Bell.Path, new(unix.Stat_t)) // Later a change may hold the lock that this lookup needs.
			err = answers.Encode(true)
		case s.Op == mount.EventWriteBack:
			err = answers.Encode(kept.writeBack(s.Kept, s.Wait) == nil)
		default:
			err = answers.Encode(s.take() == nil)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// openIn never leaves the mount, whatever a name has turned into meanwhile.
func openIn(dir int, name string, flags uint64) (int, error) {
	return unix.Openat2(dir, name, &unix.OpenHow{
		Flags: flags | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
}

// take fails when the folder has changed again, which makes another step.
func (s *step) take() error {
	root, err := unix.Open(s.Root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	// Only a mount that takes this process for its helper has the attic. Anywhere
	// else, the calls below would be real.
	if err := unix.Fstatat(root, s.Attic, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	return within(root, s.Path, func(dir int) error {
		if s.Op != mount.EventMove {
			return s.act(dir)
		}
		return within(root, s.ToPath, func(to int) error { return unix.Renameat2(dir, s.Name, to, s.ToName, unix.RENAME_NOREPLACE) })
	})
}

// within calls use with the directory at the end of a path.
func within(dir int, path []string, use func(dir int) error) error {
	for i, name := range path {
		next, err := openIn(dir, name, unix.O_PATH|unix.O_DIRECTORY)
		if i > 0 {
			_ = unix.Close(dir)
		}
		if dir = next; err != nil {
			return err
		}
	}
	if len(path) > 0 {
		defer unix.Close(dir)
	}
	return use(dir)
}

func (s *step) act(dir int) error {
	switch s.Op {
	case mount.EventCreate:
		return errors.Join(s.create(dir), s.write(dir))
	case mount.EventWrite:
		return s.write(dir)
	case mount.EventAttrs:
		return s.touch(dir, unix.UTIME_NOW)
	case mount.EventRemove:
		return unix.Unlinkat(dir, s.Name, 0)
	case mount.EventRemoveDir:
		return unix.Unlinkat(dir, s.Name, unix.AT_REMOVEDIR)
	case mount.EventRetire:
		return s.retire(dir)
	case mount.EventKeep:
		return s.kept.add(dir, s.Name)
	default:
		return using(dir, s.Name, unix.O_RDONLY, unix.Fsync)
	}
}

func using(dir int, name string, flags uint64, use func(fd int) error) error {
	fd, err := openIn(dir, name, flags)
	if err != nil {
		return err
	}
	return errors.Join(use(fd), unix.Close(fd))
}

func (s *step) create(dir int) error {
	switch s.Kind {
	case folder.Dir:
		if err := unix.Mkdirat(dir, s.Name, 0o700); !errors.Is(err, unix.EEXIST) {
			return err
		}
		return s.touch(dir, unix.UTIME_NOW) // A program is inside already.
	case folder.Symlink:
		return unix.Symlinkat("unused", dir, s.Name)
	default:
		return unix.Mknodat(dir, s.Name, unix.S_IFREG|0o600, 0)
	}
}

// touch gives IN_ATTRIB, or IN_MODIFY if it leaves the access time alone.
func (s *step) touch(dir int, atime int64) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_NOW}}
	if atime == unix.UTIME_OMIT {
		times[0].Nsec = unix.UTIME_OMIT
	}
	return using(dir, s.Name, unix.O_PATH, func(fd int) error { return unix.UtimesNanoAt(fd, "", times, unix.AT_EMPTY_PATH) })
}

func (s *step) write(dir int) error {
	if s.Kind == folder.Dir {
		return nil
	}
	err := s.touch(dir, unix.UTIME_OMIT)
	if err != nil || s.Kind != folder.File || s.Executable { // A file that is open for writing cannot be run.
		return err
	}
	return using(dir, s.Name, unix.O_WRONLY|unix.O_NONBLOCK, func(int) error { return nil })
}

func (s *step) retire(dir int) error {
	if s.Kind != folder.Dir {
		return errors.Join(s.touch(dir, unix.UTIME_OMIT), unix.Unlinkat(dir, s.Name, 0))
	}
	// The first look finds it with no links, and the second drops it. Removing it
	// would stop a program that is inside from saving there, which revives it.
	look := func() error { return using(dir, s.Name, unix.O_PATH, func(int) error { return nil }) }
	err := look()
	_ = look()
	return err
}
