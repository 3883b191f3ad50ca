package disk

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/windows"

	"lockbox/internal/base/must"
	"lockbox/test/bubble"
)

// hold opens a new file as the strictest scanner does, and lets go after a time.
func hold(t *testing.T, dir Dir, name string, span time.Duration) {
	if err := WriteFile(dir, name, []byte("old")); err != nil {
		t.Fatal(err)
	}
	handle := must.Get(windows.CreateFile(windows.StringToUTF16Ptr(dir.path(name)), windows.GENERIC_READ, windows.FILE_SHARE_READ, nil, windows.OPEN_EXISTING, 0, 0))
	closed := make(chan error)
	time.AfterFunc(span, func() { closed <- windows.Close(handle) })
	t.Cleanup(func() { must.Get(0, <-closed) })
}

func TestAFileThatIsHeldIsWaitedFor(t *testing.T) {
	for name, call := range map[string]func(Dir) error{
		"read":    func(d Dir) error { _, err := ReadFile(d, "f"); return err },
		"replace": func(d Dir) error { return WriteFile(d, "f", []byte("new")) },
		"move":    func(d Dir) error { return d.Rename("f", "g") },
		"remove":  func(d Dir) error { return Remove(d, "f") },
	} {
		dir := Dir(t.TempDir())
		bubble.Test(t, func(t *testing.T) {
			const span = 2 * deniedPatience
			start := time.Now()
			hold(t, dir, "f", span)
			if err := call(dir); err != nil || time.Since(start) < span {
				t.Errorf("%s gave %v after %v", name, err, time.Since(start))
			}
		})
	}
}

func TestWaitingForAFileHasAnEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for refusal, blamed := range map[error]bool{windows.ERROR_SHARING_VIOLATION: true, windows.ERROR_ACCESS_DENIED: false} {
			err := outlast(deniedPatience, func() error { return refusal })
			if !errors.Is(err, refusal) || strings.Contains(err.Error(), "virus scanner") != blamed {
				t.Errorf("%v became %v", refusal, err)
			}
		}
	})
}

func TestAHomeIsClosedToOthers(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	user := must.Get(windows.GetCurrentProcessToken().GetTokenUser()).User.Sid.String()
	openTo := func(dir, who string) error {
		handle := must.Get(windows.CreateFile(windows.StringToUTF16Ptr(dir), windows.GENERIC_READ|windows.WRITE_DAC, 0, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0))
		list := must.Get(windows.SecurityDescriptorFromString("D:(A;OICI;FA;;;" + who + ")"))
		return errors.Join(windows.SetKernelObjectSecurity(handle, windows.DACL_SECURITY_INFORMATION, list), windows.Close(handle))
	}
	// Wine adds the parent's list, though it is told not to.
	if err := errors.Join(openTo(filepath.Dir(home), user), os.Mkdir(home, 0o700), openTo(home, "WD"), MakePrivate(home)); err != nil {
		t.Fatal(err)
	}
	list := must.Get(windows.GetNamedSecurityInfo(home, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)).String()
	if !regexp.MustCompile(`D:\w*(\(A;\w*;\w+;;;(SY|` + user + `)\))+$`).MatchString(list) {
		t.Errorf("the list is %s, for the user %s", list, user)
	}
}
