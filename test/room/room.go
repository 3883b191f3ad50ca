// Package room stops tests that would run on a nearly full disk. A device keeps a margin of
// free space, so on such a disk it fetches and caches nothing, and tests fail far from the cause.
package room

import (
	"fmt"
	"os"

	"lockbox/internal/base/disk"
)

// least is for one package. The whole suite needs more, which test/run checks.
const least = 3e9

// Require exits if the disk of temporary files has too little room. Call it from TestMain.
func Require() {
	if err := check(disk.Dir(os.TempDir()), least); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func check(dir disk.Dir, want int64) error {
	free, _, err := dir.Space()
	if err == nil && free < want {
		err = fmt.Errorf("%s has %.1f GB free, and these tests need %.0f: free some, or set TMPDIR", dir, float64(free)/1e9, float64(want)/1e9)
	}
	return err
}
