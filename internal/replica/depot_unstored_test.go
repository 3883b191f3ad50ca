package replica

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestStartOnAFullDiskRefusesWhatTheDepotHasChanged(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	w.visit(a, func() {
		for _, name := range []string{"same/f", "in/deleted", "in/edited", "in/same", "from/f", "left/f", "grown/f"} {
			a.put(name, []byte("old"))
		}
	})
	w.visit(b)
	w.visit(a, func() {
		a.put("grown/new", []byte("news"))
		a.put("made/new", []byte("news"))
		a.put("in/edited", []byte("again"))
		a.remove("in/deleted")
		a.move("from", "to")
		a.move("left/f", "moved")
	})
	full := b.fillable()
	*full = true
	l := w.dial(b)
	w.run(20 * time.Second)

	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for path, want := range map[string]error{
		"": nil, "same/f": nil, "in": nil, "in/same": nil, "nowhere": nil, "same/new": nil, "grown/f": nil,
		"grown/new": ErrStarved, "made/new": ErrStarved, "in/edited": ErrStarved, "in/deleted": ErrStarved,
		"from/f": ErrStarved, "to/f": ErrStarved, "left/f": ErrStarved, "moved": ErrStarved,
	} {
		if err := b.ReadyFor(impatient, folder.DirID{}, path); !errors.Is(err, want) {
			t.Errorf("reading %q meets %v", path, err)
		}
	}
	for path, want := range map[string]error{"same": nil, "": ErrStarved, "in": ErrStarved, "left": ErrStarved, "grown": ErrStarved} {
		if err := b.ReadyAt(impatient, folder.DirID{}, path, folder.Entries); !errors.Is(err, want) {
			t.Errorf("listing %q meets %v", path, err)
		}
	}
	if !b.Status().Starved {
		t.Error("the status does not tell")
	}
	if err := b.Unfitting(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a sync ends with %v", err)
	}

	l.hangUp()
	if w.run(time.Second); b.readyFor("in/edited") {
		t.Error("it forgets the change between two sessions")
	}
	w.dial(b)
	w.run(time.Second)
	*full = false
	w.stepUntil(func() bool { return b.readyFor("in/edited") })
	b.wantFile("in/edited", []byte("again"))
	if w.run(time.Minute); b.Starved() || b.Unfitting() != nil {
		t.Errorf("with room it still doubts, or a sync ends with %v", b.Unfitting())
	}
}
