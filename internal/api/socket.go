package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
)

// SocketName is the API socket's name in a home.
const SocketName = "api.sock"

// maxSocketPath is the longest socket address that every platform takes.
const maxSocketPath = 103

// Listen opens the API socket of a home that the caller has locked, in place
// of any that a killed device left.
func Listen(home string) (net.Listener, error) {
	// The socket is made in a private directory and moved into place, so that
	// no other user can connect before its mode is set.
	private := filepath.Join(home, "api.new")
	if err := errors.Join(os.RemoveAll(private), os.Mkdir(private, 0o700)); err != nil {
		return nil, fmt.Errorf("open the API socket: %w", err)
	}
	defer os.RemoveAll(private)
	var l *net.UnixListener
	err := withSocketPath(private, func(path string) (err error) {
		l, err = net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the API socket: %w", err)
	}
	l.SetUnlinkOnClose(false)
	made, final := filepath.Join(private, SocketName), filepath.Join(home, SocketName)
	if err = os.Chmod(made, 0o600); err == nil {
		err = os.Rename(made, final)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the API socket: %w", err), l.Close())
	}
	return listener{l, final}, nil
}

type listener struct {
	net.Listener
	path string
}

func (l listener) Close() error {
	_ = os.Remove(l.path) // A socket left behind only refuses connections.
	return l.Listener.Close()
}

func dial(ctx context.Context, home string) (conn net.Conn, err error) {
	err = withSocketPath(home, func(path string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	return conn, err
}

// withSocketPath calls use with an address for the socket in dir, however long
// dir's path is.
func withSocketPath(dir string, use func(path string) error) error {
	if path := filepath.Join(dir, SocketName); len(path) <= maxSocketPath {
		return use(path)
	}
	return withShortcut(dir, func(short string) error { return use(filepath.Join(short, SocketName)) })
}
