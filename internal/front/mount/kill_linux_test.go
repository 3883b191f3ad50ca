package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// inThreads returns the words in one file of each thread of some processes.
func inThreads(name string, processes ...string) (words []string) {
	for _, id := range processes {
		paths, _ := filepath.Glob("/proc/" + id + "/task/*/" + name) // The pattern is valid.
		for _, path := range paths {
			text, _ := os.ReadFile(path) // It may have ended.
			words = append(words, strings.Fields(string(text))...)
		}
	}
	return words
}

// invalidating reports whether one of some processes waits in the kernel to drop a name.
func invalidating(processes ...string) bool {
	return slices.Contains(inThreads("wchan", processes...), "fuse_reverse_inval_entry")
}

func TestKillDuringAnInvalidationLeavesNothingStuck(t *testing.T) {
	a, b := pair(t)
	a.Put("d/f", "first")
	sync(a, b)
	for round := range 3 {
		// Each fsync holds the directory's lock until the daemon answers.
		programs := exec.Command("sh", "-c", `for i in 1 2 3 4 5 6; do
			while sync "$1" "$1" "$1" "$1" "$1" "$1" "$1" "$1"; do cat "$1/f"; : > "$1/$i"; done &
		done; wait`, "sh", a.path("d"))
		must(t, programs.Start())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_ = programs.Wait() // Only its end matters.
		}()
		// Not every kernel says where a thread waits, so the kill comes in the end.
		for i, pid := 0, fmt.Sprint(a.PID()); i < 100; i++ {
			b.Save("d/f", fmt.Sprint(round, i))
			family := append(inThreads("children", pid), pid)
			for look := 0; look < 20 && !invalidating(family...); {
				look++
			}
			if a.Pause(); invalidating(pid) {
				t.Error("a thread of the daemon waits for a lock that only the daemon can free")
			}
			if invalidating(family...) {
				break
			}
			a.Resume()
		}
		stuck := time.AfterFunc(time.Minute, func() {
			t.Error("the daemon or a program is stuck")
			_ = exec.Command("umount", "--force", "--no-canonicalize", a.dir).Run() // The test has failed anyway.
		})
		a.kill()
		<-ended
		stuck.Stop()
		a.up()
	}
}
