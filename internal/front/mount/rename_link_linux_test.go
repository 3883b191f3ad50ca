package mount_test

import (
	"fmt"
	"os"
	"testing"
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
