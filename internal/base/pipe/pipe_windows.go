package pipe

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"regexp"
	"sync"

	"github.com/Microsoft/go-winio"
	"golang.org/x/sys/windows"

	"lockbox/internal/base/disk"
)

const (
	prefix     = `\\.\pipe\lockbox-`
	bufferSize = 256 << 10
)

// validName keeps a damaged file from leading a client to another machine, or into a file.
var validName = regexp.MustCompile(`^` + regexp.QuoteMeta(prefix) + `[A-Z2-7]+$`)

// naming is held to change a file that names a pipe.
var naming sync.Mutex

// Listen opens a pipe, and names it in a file, in place of any earlier one.
func Listen(dir disk.FS, file string) (net.Listener, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return listen(dir, file, fmt.Sprintf("O:%sD:P(A;;GA;;;%[1]s)", user.User.Sid))
}

func listen(dir disk.FS, file, security string) (net.Listener, error) {
	name := prefix + rand.Text()
	l, err := winio.ListenPipe(name, &winio.PipeConfig{SecurityDescriptor: security, InputBufferSize: bufferSize, OutputBufferSize: bufferSize})
	if err != nil {
		return nil, err
	}
	// Wine gives its first caller the instance that only holds the name. Windows says that it is busy.
	if first, err := windows.CreateFile(windows.StringToUTF16Ptr(name), windows.GENERIC_READ, 0, nil, windows.OPEN_EXISTING, 0, 0); err == nil {
		_ = windows.Close(first)
	}
	naming.Lock()
	defer naming.Unlock()
	if err := disk.WriteFile(dir, file, []byte(name)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return listener{l, dir, file}, nil
}

type listener struct {
	net.Listener
	dir  disk.FS
	file string
}

func (l listener) Close() error {
	naming.Lock()
	defer naming.Unlock()
	if name, _ := disk.ReadFile(l.dir, l.file); string(name) == l.Addr().String() { // A later listener may have the file.
		_ = l.dir.Remove(l.file) // One left behind leads nowhere.
	}
	return l.Listener.Close()
}

// Dial connects to the pipe that a file names, if it is this user's.
func Dial(ctx context.Context, dir disk.FS, file string) (net.Conn, error) {
	for tried := ""; ; {
		name, err := disk.ReadFile(dir, file)
		if err != nil {
			return nil, err
		} else if !validName.Match(name) {
			return nil, fmt.Errorf("%s names no pipe", file)
		}
		c, err := winio.DialPipeContext(ctx, string(name)) // The server cannot act as this user.
		if errors.Is(err, fs.ErrNotExist) && string(name) != tried {
			tried = string(name) // A later listener may just have taken over.
			continue
		} else if err != nil {
			return nil, err
		}
		if err := checkOwner(windows.Handle(c.(interface{ Fd() uintptr }).Fd())); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		return conn{c}, nil
	}
}

// checkOwner relies on this: only an administrator can make an object in another's name.
func checkOwner(pipe windows.Handle) error {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	security, err := windows.GetSecurityInfo(pipe, windows.SE_KERNEL_OBJECT, windows.OWNER_SECURITY_INFORMATION)
	if err != nil {
		return err
	}
	owner, _, err := security.Owner()
	if err == nil && (owner == nil || !owner.Equals(user.User.Sid)) {
		err = fmt.Errorf("another user serves this home's pipe, so nothing was sent to it: %w", fs.ErrPermission)
	}
	return err
}

// A conn fails as a socket does, with a *net.OpError.
type conn struct{ net.Conn }

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	return n, opError("read", err)
}

func (c conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	return n, opError("write", err)
}

func opError(op string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &net.OpError{Op: op, Net: "pipe", Err: err}
}
