package replica

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestUpdateThatDoesNotFitIsNamed(t *testing.T) {
	w, n := newWorld(t, "a", "tight")
	a, tight, free := n[0], n[1], int64(1<<40)
	tight.restart(func() { tight.cfg.Disk = tightDisk{tight.cfg.Disk, &free} })
	w.connectAll()
	a.put("ledger", []byte("old"))
	w.run(5 * time.Second)
	free = 4 << 20
	w.run(time.Minute)
	a.put("ledger", random(2<<20))
	w.run(5 * time.Second)
	tight.wantFile("ledger", []byte("old"))
	if err := tight.Unfitting(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(fmt.Sprint(err), "ledger") {
		t.Errorf("it serves the old bytes, and says %v", err)
	}
	if s := tight.Status(); s.Unfit != 1 || s.AbsentThin != 1 {
		t.Errorf("it counts %d files that do not fit, and %d with one copy", s.Unfit, s.AbsentThin)
	}
	free = 1 << 40
	if w.run(5 * time.Minute); tight.Unfitting() != nil {
		t.Errorf("with room: %v", tight.Unfitting())
	}
}

func TestUpdateThatDoesNotFitIsNamedAfterARestart(t *testing.T) {
	w, n := newWorld(t, "a", "tight")
	a, tight, free := n[0], n[1], int64(1<<40)
	tight.restart(func() { tight.cfg.Disk = tightDisk{tight.cfg.Disk, &free} })
	w.connectAll()
	a.put("ledger", []byte("old"))
	w.run(5 * time.Second)
	free = 4 << 20
	w.run(time.Minute)
	a.put("ledger", random(2<<20))
	w.run(5 * time.Second)
	w.isolate(a)
	tight.restart(func() {})
	w.run(time.Minute)
	if s := tight.Status(); s.Unfit != 1 || s.AbsentThin != 1 {
		t.Errorf("it counts %d files that do not fit, and %d with one copy", s.Unfit, s.AbsentThin)
	}
	free = 1 << 40
	if w.run(time.Minute); tight.Status().Unfit > 0 {
		t.Error("it says so though there is room")
	}
}
