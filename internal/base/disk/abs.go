package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// Physical returns a path that means the same to the system and has no ".." after a name, so that
// package filepath may clean it. As text, "link/.." would lead back from the link, and not from its target.
func Physical(path string) (string, error) {
	end := strings.LastIndex("/"+filepath.ToSlash(path)+"/", "/../") + len("..")
	if end < len("..") {
		return path, nil
	}
	dir, err := filepath.EvalSymlinks(path[:end])
	return dir + path[end:], err
}

// Abs is filepath.Abs for a path that a user gave, which means what it does to the system.
func Abs(path string) (string, error) {
	if !filepath.IsAbs(path) && strings.Contains(path, "..") {
		cwd, err := os.Getwd() // It may lead through a link.
		if err != nil {
			return "", err
		}
		path = cwd + string(filepath.Separator) + path
	}
	path, err := Physical(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
