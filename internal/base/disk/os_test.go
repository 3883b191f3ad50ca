package disk

import (
	"errors"
	"io/fs"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func TestEveryFullDiskIsENOSPC(t *testing.T) {
	for _, full := range noRoom {
		if err := portable(&fs.PathError{Op: "write", Path: "f", Err: full}); !errors.Is(err, syscall.ENOSPC) || !errors.Is(err, full) {
			t.Errorf("%v became %v", full, err)
		}
	}
	if err := portable(fs.ErrPermission); errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a refusal became %v", err)
	}
}

func TestAFileKeepsItsBirthAndACopyHasAnother(t *testing.T) {
	dir := Dir(t.TempDir())
	var named int64
	for range 2 { // The second is renamed over the first.
		if err := WriteNewborn(dir, "f", func(born int64) []byte { named = born; return []byte("x") }); err != nil {
			t.Fatal(err)
		}
	}
	if _, born, err := ReadWithBirth(dir, "f"); err != nil || born != named {
		t.Fatalf("it was born as %d, and is now %d: %v", named, born, err)
	} else if born == 0 && runtime.GOOS == "linux" {
		t.Skip("this file system keeps no births")
	}
	// Files that are made in one tick of the kernel's clock have one time.
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		err := WriteFile(dir, "copy", []byte("x"))
		if _, born, unread := ReadWithBirth(dir, "copy"); err != nil || unread != nil {
			t.Fatal(err, unread)
		} else if born != named {
			return
		}
	}
	t.Errorf("each copy is born as %d too", named)
}
