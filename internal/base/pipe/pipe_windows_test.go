package pipe

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/windows"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// greet sends a word to each client, and waits for it to leave.
func greet(t *testing.T, l net.Listener, word string) net.Listener {
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			_, _ = io.WriteString(c, word)
			_, _ = io.Copy(io.Discard, c)
			_ = c.Close()
		}
	}()
	return l
}

func dial(t *testing.T, dir disk.FS) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := Dial(ctx, dir, "name")
	if err == nil {
		t.Cleanup(func() { _ = c.Close() })
		err = c.SetDeadline(time.Now().Add(time.Minute))
	}
	return c, err
}

func TestTheLaterListenerKeepsTheName(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	old, later := greet(t, must.Get(Listen(dir, "name")), "old"), greet(t, must.Get(Listen(dir, "name")), "new")
	_ = old.Close()
	if word, err := io.ReadAll(io.LimitReader(must.Get(dial(t, dir)), 3)); string(word) != "new" {
		t.Errorf("heard %q, %v", word, err)
	}
	_ = later.Close()
	if _, err := dial(t, dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with no listener: %v", err)
	}
}

func TestOnlyItsUserIsOnAPipesList(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	greet(t, must.Get(Listen(dir, "name")), "x")
	handle := must.Get(dial(t, dir)).(conn).Conn.(interface{ Fd() uintptr }).Fd()
	list := must.Get(windows.GetSecurityInfo(windows.Handle(handle), windows.SE_KERNEL_OBJECT, windows.DACL_SECURITY_INFORMATION)).String()
	user := must.Get(windows.GetCurrentProcessToken().GetTokenUser()).User.Sid.String()
	if strings.Count(list, "(") != 1 || !strings.HasSuffix(list, ";"+user+")") {
		t.Errorf("the list is %s, for the user %s", list, user)
	}
}

func TestAnothersPipeIsRefused(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	l, err := listen(dir, "name", "O:BAD:(A;;GA;;;WD)")
	if errors.Is(err, windows.ERROR_INVALID_OWNER) {
		t.Skip("only an administrator can give a pipe another owner")
	}
	greet(t, must.Get(l, err), "x")
	if _, err := dial(t, dir); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("got %v", err)
	}
}

func TestADamagedNameIsNotFollowed(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	for _, name := range []string{"", string(dir) + `\name`, prefix + `A\..\B`} {
		if err := disk.WriteFile(dir, "name", []byte(name)); err != nil {
			t.Fatal(err)
		}
		if _, err := dial(t, dir); err == nil || !strings.Contains(err.Error(), "names no pipe") {
			t.Errorf("%q gave %v", name, err)
		}
	}
}
