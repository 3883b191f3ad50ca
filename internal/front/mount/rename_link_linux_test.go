package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestRenameTakesTheNameThatItWasGivenWhileAnotherDeviceEdits(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf 1 > keep; ln keep r0`)
	sync(a, b)
	stop, done := make(chan struct{}), make(chan struct{})
	loop := func(f func()) {
		for {
			select {
			case <-stop:
				done <- struct{}{}
				return
			default:
				f()
			}
		}
	}
	go loop(func() {
		if f, err := os.OpenFile(a.path("keep"), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_, _ = f.WriteString("x")
			_ = f.Sync()
			_ = f.Close()
		}
	})
	go loop(func() { _, _ = os.Stat(b.path("keep")) })
	defer func() { close(stop); <-done; <-done }()
	for i := range 500 {
		err := os.Rename(b.path(fmt.Sprint("r", i)), b.path(fmt.Sprint("r", i+1)))
		if _, gone := os.Stat(b.path("keep")); os.IsNotExist(gone) {
			entries, _ := os.ReadDir(b.path("."))
			t.Fatalf("rename %d took the other name, and left %v", i, entries)
		} else if err != nil {
			t.Fatalf("rename %d: %v", i, err)
		}
	}
}

// The descriptor stands for a link that has found its source, and waits for the directory. A slow try is too late, as on any disk.
func TestAStatDoesNotFailALinkThatCrossesAnEdit(t *testing.T) {
	a, _ := pair(t, "python3")
	linker := a.start(`exec python3 -uc '
import os, sys
for name in map(str.strip, sys.stdin):
    found = os.open(name, os.O_PATH)
    os.link(name, name + ".1")
    input("linked\n")
    assert os.stat(name + ".1").st_nlink == 1
    os.unlink(name + ".1")
    try: os.link(f"/proc/self/fd/{found}", name + ".2", src_dir_fd=found)
    except FileNotFoundError: print("refused")
    print("done")'`)
	try := 0
	a.world.Eventually("a link succeeds", func() error {
		try++
		name := fmt.Sprint("f", try)
		a.Save(name, "old")
		fmt.Fprintln(linker.in, name)
		linker.await("linked")
		_, err := a.API.Change(api.Wait{Level: api.Saved}).Put(t.Context(), name, strings.NewReader("new"))
		must(t, err)
		fmt.Fprintln(linker.in)
		return errIf(linker.await("done") != nil, "the kernel has refused it")
	})
}
