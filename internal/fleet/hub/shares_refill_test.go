package hub_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/test/hubtest"
)

// unreadPieces is a disk on which no standby's piece can be opened while it is short of descriptors.
type unreadPieces struct {
	disk.FS
	short *atomic.Bool
}

func (d unreadPieces) Open(name string) (disk.File, error) {
	if d.short.Load() && strings.HasPrefix(name, "standbys/") {
		return nil, syscall.EMFILE
	}
	return d.FS.Open(name)
}

func TestAKeeperThatCannotReadItsPieceIsNotTakenToHaveNone(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l, emptied, unread := lose(t, o), o.Hubs[0], o.Hubs[1]
		sound, short := unread.Disk, new(atomic.Bool)
		unread.Disk = unreadPieces{sound, short}
		restart(o, unread)
		short.Store(true)
		empty(o, emptied)
		if o.Pass(5 * time.Second); healthy(o, emptied) {
			t.Fatal("the emptied hub is healthy without its piece")
		}
		short.Store(false)
		if o.Pass(5 * time.Second); !healthy(o, emptied) {
			t.Fatal("it stays unhealthy")
		}
		unread.Disk = sound
		l.expectHeld(3, 3)
	})
}
