//go:build unix && !linux

package api

import (
	"os"
	"path/filepath"
)

// withShortcut calls use with a short path that leads to dir.
func withShortcut(dir string, use func(short string) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	temp, err := os.MkdirTemp("", "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temp)
	short := filepath.Join(temp, "h")
	if err := os.Symlink(dir, short); err != nil {
		return err
	}
	return use(short)
}
