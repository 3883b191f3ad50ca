package signon

import (
	"bytes"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A keys file that is replaced stays in a free block.
func TestASignOnWritesNoKeysWithoutTheirShare(t *testing.T) {
	c := newCompany(t, 3)
	c.insist("admin", "policy", "--unlock", "hub")
	laptop := c.laptop("laptop")
	c.check(os.MkdirAll(laptop.Home+"/identity", 0o700))
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	c.check(err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, laptop.Home+"/identity", unix.IN_MOVE)
	c.check(err)
	c.signOn(laptop, ann)
	events := make([]byte, 64<<10)
	n, err := unix.Read(watch, events)
	c.check(err)
	laptop.Up()
	if written, unlock := bytes.Count(events[:n], []byte("keys\x00")), laptop.Status().Unlock; written != 1 || unlock != "hub" {
		t.Errorf("the keys were written %d times, and unlock by %q", written, unlock)
	}
}
