package cli

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"lockbox/internal/front/api"
	"lockbox/internal/front/place"
)

// resolvePaths rewrites a command's arguments that are tagged `folder`, so that
// each names what the user meant. See folderPath.
func (e *env) resolvePaths(ctx context.Context, command *kong.Node) error {
	if command.Tag.Has("whole") {
		return e.checkFolder()
	}
	values := command.Positional
	for _, flag := range command.Flags {
		values = append(values, flag.Value)
	}
	var paths []reflect.Value
	for _, v := range values {
		if !v.Tag.Has("folder") {
			continue
		} else if !v.IsSlice() {
			paths = append(paths, v.Target)
			continue
		}
		for i := range v.Target.Len() {
			paths = append(paths, v.Target.Index(i))
		}
	}
	for _, v := range paths {
		resolved, err := e.folderPath(ctx, filepath.ToSlash(v.String()))
		if err != nil {
			return err
		}
		v.SetString(resolved)
	}
	return nil
}

// checkFolder is for a command that speaks of the whole folder, which a user takes to be the one that they are in.
func (e *env) checkFolder() error {
	cwd, _ := place.Of(".") // A directory that has gone is in no folder.
	home, err := e.home(deviceRole)
	if err != nil || cwd == nil || sameFile(home, cwd.Home) {
		return err
	}
	if e.homeFlag == "" {
		return fmt.Errorf("this directory is in the folder of another home: add --home %s", cwd.Home)
	}
	e.notef("This is about the home %s. You are in the folder of another home: for that, add --home %s", home, cwd.Home)
	return nil
}

// folderPath returns the path in the folder that an argument means. One that leads
// into the mount means what it does to any other program. Any other starts at the
// folder's top. Where those could be two files, it fails.
func (e *env) folderPath(ctx context.Context, typed string) (string, error) {
	if typed == "" {
		return "", nil
	}
	inside := false
	if !path.IsAbs(typed) {
		cwd, err := place.Of(".")
		if err != nil {
			return "", fmt.Errorf("cannot tell what %s means in this directory, since %w: change to it again, or start the path with /", typed, err)
		}
		inside = cwd != nil
	}
	found, err := place.Find(typed)
	switch {
	case found == nil && !inside:
		return typed, nil
	case err != nil:
		return "", err
	case found == nil:
		return "", fmt.Errorf("%s leads out of the folder", typed)
	}
	home, err := e.home(deviceRole)
	if err != nil {
		return "", err
	} else if !sameFile(home, found.Home) {
		return "", fmt.Errorf("%s is in the folder of another home: add --home %s", typed, found.Home)
	}
	if literal := path.Clean("/" + typed); !inside && literal != found.Path && hasPath(ctx, api.NewClient(home), wayIn(typed)) {
		return "", fmt.Errorf("%s could mean %s or %s in the folder: run this inside the mount, with a path from there", typed, found.Path, literal)
	}
	if _, name := path.Split(typed); (name == "" || name == "." || name == "..") && found.Path != "/" {
		return found.Path + "/", nil // It names a directory, which a file can be put into.
	}
	return found.Path, nil
}

// throughAbsoluteLink returns the directory of the folder that is meant by a link that has or leads through an absolute
// target, and any other path as it is. The device follows only relative links, which mean the same everywhere.
func (e *env) throughAbsoluteLink(ctx context.Context, client *api.Client, name string) (string, error) {
	local := absoluteEnd(ctx, client, name)
	if local == "" || !isDir(local) {
		return name, nil
	}
	home, err := e.home(deviceRole)
	if err != nil {
		return "", err
	}
	found, err := place.Of(local)
	if err != nil {
		return "", err
	} else if found == nil || !sameFile(home, found.Home) {
		return "", fmt.Errorf("%s leads out of the folder: delete the link first, if it is to be replaced", name)
	}
	return found.Path + "/.", nil
}

// absoluteEnd returns the local path that a link leads to by way of an absolute target, or "" if it meets none.
func absoluteEnd(ctx context.Context, client *api.Client, link string) string {
	const maxLinks = 40
	dir, rest := path.Dir(link), []string{path.Base(link)}
	for links := 0; len(rest) > 0 && links < maxLinks; {
		at := path.Join(dir, rest[0])
		history, _ := client.History(ctx, at) // The command itself meets a failure.
		switch rest = rest[1:]; {
		case len(history) == 0 || !history[0].Current || history[0].Target == "":
			dir = at
		case path.IsAbs(history[0].Target):
			return strings.Join(append([]string{history[0].Target}, rest...), "/")
		default:
			links, rest = links+1, append(strings.Split(history[0].Target, "/"), rest...)
		}
	}
	return ""
}

// wayIn returns the shortest start of a local path that leads into a mount.
func wayIn(local string) string {
	for i, c := range []byte(local) {
		if c == '/' {
			if p, _ := place.Of(local[:i+1]); p != nil {
				return local[:i]
			}
		}
	}
	return local
}

func hasPath(ctx context.Context, client *api.Client, path string) bool {
	_, err := client.List(ctx, path, false)
	return err == nil
}

func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// pathPrinter returns how to print a path of the folder so that it can be typed again
// here: below the mount's top, that takes a leading slash.
func pathPrinter() func(string) string {
	if cwd, _ := place.Of("."); cwd != nil && cwd.Path != "/" {
		return func(p string) string { return "/" + strings.TrimPrefix(p, "/") }
	}
	return func(p string) string { return p }
}
