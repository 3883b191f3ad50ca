package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestRecoveryCopiesWholeSavesThatCannotShow(t *testing.T) {
	w, laptop, desktop := notesBehindAVideo(t)
	report := random(100_000)
	w.visit(laptop, func() { laptop.put("new/report", random(5000)) }, func() { laptop.put("new/report", report) })
	w.remove(desktop, laptop)
	desktop.put("Recovered from laptop/note", []byte("mine"))
	for range 2 {
		w.visit(desktop, func() {
			if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) || !strings.Contains(err.Error(), `"Recovered from laptop"`) {
				t.Errorf("recovery says %v", err)
			}
		})
	}
	w.discard(desktop, laptop)
	desktop.reboot()
	w.run(time.Minute)
	desktop.wantFile("note", []byte("old"))
	desktop.wantFile("Recovered from laptop/note", []byte("mine"))
	desktop.wantFile("Recovered from laptop/note (2)", []byte("new"))
	if desktop.wantFile("Recovered from laptop/new/report", report); desktop.Status().Files != 5 {
		t.Errorf("the folder has %d files", desktop.Status().Files)
	}
}

func TestRecoveryNamesThePartOfAUnitAsIncomplete(t *testing.T) {
	w, laptop, desktop := notesBehindAVideo(t)
	data := random(100)
	w.visit(laptop, func() {
		laptop.mkdir("p")
		laptop.mkdir("p/.git")
		laptop.mkdir("p/.git/refs")
		laptop.put("p/.git/refs/main", data)
	})
	w.remove(desktop, laptop)
	w.visit(desktop, func() {
		if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) {
			t.Errorf("recovery says %v", err)
		}
	})
	desktop.wantFile("Recovered from laptop/p/.git (incomplete)/refs/main", data)
}

func TestWhatARemovedDeviceCarriedForAMemberIsKept(t *testing.T) {
	for name, discard := range map[string]bool{"before": false, "discard": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "author", "carrier", "heir")
			author, carrier, heir, data, began := n[0], n[1], n[2], random(100_000), w.now
			w.together(author, carrier, func() { author.put("member's", data) })
			w.visit(carrier, func() { carrier.put("thief's", random(10)) })
			w.remove(heir, carrier)
			if discard {
				w.discard(heir, carrier)
			} else {
				w.visit(heir, func() {
					must.Get(0, heir.during(func(ctx context.Context) error {
						_, err := heir.TakeLeft(ctx, carrier.self, began.Add(-time.Hour))
						return err
					}))
				})
			}
			if heir.wantFile("member's", data); heir.Status().Files != 1 {
				t.Errorf("the folder has %d files", heir.Status().Files)
			}
		})
	}
}

func TestRecoveryTakesMuchHistoryThatNeedsNoFetch(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(5000)
	change := func(do func(plan *folder.Plan, name string) error) func() {
		return func() {
			must.Get(laptop.Change(lane.Bulk, func(tree *folder.Tree) (_ []folder.Draft, err error) {
				root := tree.At(folder.DirID{})
				plan := root.Plan(rand.Reader, w.now.UnixNano())
				for i := range 6 * step {
					err = errors.Join(err, do(plan, fmt.Sprint("copy", i)))
				}
				return plan.Drafts, err
			}))
		}
	}
	w.visit(laptop, func() { laptop.put("file", data) }, change(func(plan *folder.Plan, name string) error {
		return plan.Put(name, folder.Write{Content: must.Get(plan.Lookup("file")).Content})
	}), change(func(plan *folder.Plan, name string) error { return plan.Put(name, folder.Write{}) }))
	w.inherit(desktop, laptop)
	if desktop.wantFile("file", data); desktop.Status().Left != nil {
		t.Errorf("left: %v", desktop.Status().Left)
	}
}

func TestADiscardLetsNoHeldUpChangeTakeEffect(t *testing.T) {
	for name, between := range map[string]func(laptop *node){
		"a save":        func(laptop *node) { laptop.put("other", []byte("new")) },
		"a second save": func(laptop *node) { laptop.put("note", []byte("newer")) },
		"a move":        func(laptop *node) { laptop.move("note", "aside") },
		"a deletion":    func(laptop *node) { laptop.remove("note") },
		"a save by renaming": func(laptop *node) {
			laptop.put("tmp", []byte("new"))
			laptop.move("tmp", "other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop", "server")
			laptop, desktop, server := n[0], n[1], n[2]
			w.hasty = laptop
			w.together(laptop, desktop, func() {
				for _, name := range []string{"archive", "note", "other", "inbox"} {
					laptop.put(name, []byte("old"))
				}
			})
			laptop.inOrder = true
			w.visit(laptop, func() { laptop.put("archive", random(2<<20)); laptop.put("note", []byte("new")) },
				func() { between(laptop) }, func() { laptop.put("inbox", []byte("emptied")) })
			w.remove(desktop, laptop)
			w.visit(desktop, func() {
				if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) {
					t.Errorf("recovery says %v", err)
				}
			})
			w.discard(desktop, laptop)
			desktop.wantFile("inbox", []byte("old"))
			desktop.reboot()
			w.together(desktop, server, func() { w.run(time.Minute) })
			desktop.wantFile("inbox", []byte("old"))
			server.wantFile("inbox", []byte("old"))
		})
	}
}

func TestRecoveryCopiesOnlyTheLastWholeSaveOfAFile(t *testing.T) {
	w, laptop, desktop := notesBehindAVideo(t)
	w.visit(laptop, func() { laptop.put("note", random(2<<20)); laptop.put("note", []byte("last")) })
	w.remove(desktop, laptop)
	w.visit(desktop, func() {
		if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) {
			t.Errorf("recovery says %v", err)
		}
	})
	if desktop.wantFile("Recovered from laptop/note", []byte("last")); desktop.Status().Files != 3 {
		t.Errorf("the folder has %d files", desktop.Status().Files)
	}
}
