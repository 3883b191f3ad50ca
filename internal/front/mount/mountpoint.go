//go:build linux || darwin

package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// prepare returns the absolute path of a directory to mount on.
func prepare(dir, home string) (string, error) {
	dir, err := resolve(dir) // fusermount3 will not unmount through a link
	if err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	if err := ClearDead(dir); err != nil {
		return "", err
	}
	if home, err := resolve(home); err == nil && strings.HasPrefix(dir+"/", home+"/") {
		return "", fmt.Errorf("%s is inside the device's home: choose a directory outside it", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	if isMountPoint(dir) {
		return "", fmt.Errorf("something is already mounted on %s: unmount it, or choose another directory", dir)
	}
	return dir, nil
}

// ClearDead unmounts dir if it has a mount that nothing serves.
func ClearDead(dir string) error {
	dir, err := resolve(dir)
	if err == nil && (isDead(syscall.Statfs(dir, new(syscall.Statfs_t))) || isDead(syscall.Stat(dir, new(syscall.Stat_t)))) {
		err = detach(dir)
	}
	if err != nil {
		return fmt.Errorf("cannot clear the dead mount on %s: %w", dir, err)
	}
	return nil
}

// resolve returns the absolute path that leads where path does, through no link. Its end may be
// missing or a dead mount, at which filepath.EvalSymlinks fails.
func resolve(path string) (string, error) {
	return resolveBy(path, func(name string) (string, error) {
		target, _ := os.Readlink(name) // What cannot be read is taken for no link.
		return target, nil
	})
}

// resolveBy is resolve, but asks targetOf about each step in turn. That returns nothing for what is no link.
func resolveBy(path string, targetOf func(string) (string, error)) (string, error) {
	const maxLinks = 40
	done, todo := "/", strings.Split(path, "/")
	if !filepath.IsAbs(path) {
		cwd, err := os.Getwd()
		if err != nil {
			return "", err
		}
		todo = append(strings.Split(cwd, "/"), todo...)
	}
	for links := 0; len(todo) > 0; {
		next := filepath.Join(done, todo[0])
		todo = todo[1:]
		if target, err := targetOf(next); err != nil {
			return "", err
		} else if target == "" {
			done = next
		} else if links++; links > maxLinks {
			return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
		} else if todo = append(strings.Split(target, "/"), todo...); filepath.IsAbs(target) {
			done = "/"
		}
	}
	return done, nil
}

// isDead reports whether an error comes from a mount whose daemon has gone. Linux
// gives the first, and macFUSE the second.
func isDead(err error) bool { return errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ENXIO) }

var errNotEmpty = errors.New("a mount would hide the files in it, which are not encrypted")

// coverEmpty mounts, and leaves the directory under the mount read-only. A program
// that saves there while the device is down then fails, and leaves no plaintext.
func coverEmpty(dir string, mount func() error) error {
	bare, err := os.Open(dir)
	if err != nil {
		return fmt.Errorf("cannot mount: %w", err)
	}
	defer bare.Close()
	// fusermount3 wants it writable, and so does whoever must empty it. Another
	// user's directory keeps its mode.
	if info, err := bare.Stat(); err == nil && info.Mode()&0o200 == 0 {
		_ = bare.Chmod(info.Mode() | 0o200)
	}
	if _, err := bare.Readdirnames(1); err != io.EOF {
		return fmt.Errorf("%s is not empty, and %w: move them away, and the folder appears there", dir, errNotEmpty)
	}
	defer func() { _ = bare.Chmod(0o500) }()
	return mount()
}

func isMountPoint(dir string) bool {
	var inner, outer syscall.Stat_t
	return syscall.Stat(dir, &inner) == nil && syscall.Stat(dir+"/..", &outer) == nil && inner.Dev != outer.Dev
}
