//go:build unix

package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// maxSocketPath is the longest socket address that every platform takes.
const maxSocketPath = 103

// lockGap is the longest that a device which is locking may leave its socket unanswered.
const lockGap = 10 * time.Second

const newSocketName = "api.new"

// Listen opens the API socket of a home that the caller has locked, in place
// of any that a killed device left.
func Listen(home string) (net.Listener, error) {
	// No other user can reach the socket before its mode is set. It is moved into
	// place, so that there is always one.
	made, final := filepath.Join(home, newSocketName), filepath.Join(home, SocketName)
	if err := errors.Join(os.Chmod(home, 0o700), os.RemoveAll(made)); err != nil {
		return nil, fmt.Errorf("open the API socket: %w", err)
	}
	var l *net.UnixListener
	err := withSocketPath(home, newSocketName, func(path string) (err error) {
		l, err = net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the API socket: %w", err)
	}
	l.SetUnlinkOnClose(false)
	ours, err := os.Lstat(made)
	if err = errors.Join(err, os.Chmod(made, 0o600)); err == nil {
		err = os.Rename(made, final)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the API socket: %w", err), l.Close())
	}
	return listener{l, final, ours}, nil
}

// Bequeath is Listen for the process that will replace this one. Calls wait for it.
func Bequeath(home string) (*os.File, error) {
	l, err := Listen(home)
	if err != nil {
		return nil, err
	}
	defer l.(listener).UnixListener.Close()
	return l.(listener).File()
}

// Inherit takes over the socket from Bequeath.
func Inherit(home string, socket *os.File) (net.Listener, error) {
	defer socket.Close()
	path := filepath.Join(home, SocketName)
	l, err := net.FileListener(socket)
	file, statErr := os.Lstat(path)
	unix, ok := l.(*net.UnixListener)
	if !ok || statErr != nil {
		return nil, errors.Join(errors.New("the API socket was not passed on"), err, statErr)
	}
	return listener{unix, path, file}, nil
}

type listener struct {
	*net.UnixListener
	path string
	file os.FileInfo
}

func (l listener) Close() error {
	// As a device locks or unlocks, the next listener takes the name first.
	if now, err := os.Lstat(l.path); err == nil && os.SameFile(now, l.file) {
		_ = os.Remove(l.path) // A socket left behind only refuses connections.
	}
	return l.UnixListener.Close()
}

func dial(ctx context.Context, home string) (conn net.Conn, err error) {
	err = withSocketPath(home, SocketName, func(path string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	return conn, err
}

// withSocketPath calls use with an address for a socket in dir, however long
// dir's path is.
func withSocketPath(dir, name string, use func(path string) error) error {
	if path := filepath.Join(dir, name); len(path) <= maxSocketPath {
		return use(path)
	}
	return withShortcut(dir, func(short string) error { return use(filepath.Join(short, name)) })
}
