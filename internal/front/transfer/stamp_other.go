//go:build !linux

package transfer

import (
	"io/fs"
	"os"
)

// GivesStamps reports false: only Linux has stamps.
func GivesStamps(string) bool { return false }

func stampOf(fs.FileInfo) string { return "" }

func lastingStamp(*os.File, fs.FileInfo) string { return "" }
