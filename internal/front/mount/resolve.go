package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Resolve returns the absolute path that leads where path does, through no link. Its end may be
// missing or a dead mount, at which filepath.EvalSymlinks fails.
func Resolve(path string) (string, error) {
	return resolveBy(path, func(name string) (string, error) {
		target, _ := os.Readlink(name) // What cannot be read is taken for no link.
		return target, nil
	})
}

// resolveBy is Resolve, but asks targetOf about each step in turn. That returns nothing for what is no link.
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
