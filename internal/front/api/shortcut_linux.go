package api

import (
	"fmt"
	"os"
)

// withShortcut calls use with a short path that leads to dir.
func withShortcut(dir string, use func(short string) error) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d", f.Fd()))
}
