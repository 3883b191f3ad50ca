package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"lockbox/internal/rules/folder"
)

// Resolve returns the absolute path that leads where path does, through no link. Its end may be
// missing or a dead mount, at which filepath.EvalSymlinks fails.
func Resolve(path string) (string, error) {
	return resolveBy(path, func(name string) (string, error) {
		target, _ := os.Readlink(name) // What cannot be read is taken for no link.
		return target, nil
	})
}

// follow returns the synced entry that a path of the folder leads to by way of its links. It is zero if there is none.
func (t *table) follow(path string) folder.Entry {
	const root = "/\x00/" // No link can name it.
	stat := func(path string) (e folder.Entry) {
		if inside, ok := strings.CutPrefix(filepath.ToSlash(path), root); ok {
			e, _ = t.folder.Stat(t.ctx, inside) // It may be missing.
		}
		return e
	}
	rooted := func(target string) string {
		if filepath.IsAbs(target) {
			if inside, ok := strings.CutPrefix(target, t.mountPoint()+"/"); ok {
				return root + inside
			}
		}
		return target
	}
	if path = rooted(path); !filepath.IsAbs(path) {
		path = root + path
	}
	end, _ := resolveBy(path, func(path string) (string, error) { // A loop leads nowhere.
		e := stat(path)
		return rooted(e.Target()), nil
	})
	if e := stat(end); !e.Ignored {
		return e
	}
	return folder.Entry{}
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
