package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// forgets has a device and a peer, unless that is nil, let go of all past versions under a checkpoint.
func (w *guarded) forgets(n, peer *node) {
	n.put("busy", random(10))
	n.put("busy", random(10))
	w.run(time.Second)
	for _, n := range []*node{n, peer} {
		if n != nil {
			n.expireAll()
		}
	}
	w.checkpoint(n)
}

// meet has two devices on together, with the depot in reach.
func (w *guarded) meet(a, b *node) {
	defer w.dial(a).hangUp()
	defer w.dial(b).hangUp()
	w.together(a, b, func() { w.run(time.Minute) })
}

func (n *node) wantSide(name, want string) {
	n.w.t.Helper()
	if got := n.sides()[name]; got != want {
		n.w.t.Fatalf("%s has %s as %q, want %q\n%s", n.name, name, got, want, Describe(n.Replica))
	}
}

func (n *node) wantTold(paths ...string) {
	n.w.t.Helper()
	lost := n.verify().Lost
	for _, path := range paths {
		if !slices.ContainsFunc(lost, func(told string) bool { return strings.HasPrefix(told, path) }) {
			n.w.t.Errorf("%s tells of %q, and not of %s", n.name, lost, path)
		}
	}
	if again := n.verify().Lost; len(again) > 0 {
		n.w.t.Errorf("%s goes on telling of %q", n.name, again)
	}
}

// lostCommit leaves the desktop with a repository, and rescues the rest after a commit that only their checkpoint vouches for.
func lostCommit(t *testing.T, others ...string) (w *guarded, m *node, rest []*node, whole string) {
	w, n := newGuarded(t, append([]string{"laptop", "tablet", "desktop"}, others...)...)
	laptop, desktop := n[0], n[2]
	w.together(laptop, desktop, func() {
		laptop.put(".git/HEAD", random(10))
		laptop.put("work/deck", []byte("draft"))
		laptop.gitCommit(0)
	})
	w.work(desktop)
	whole = laptop.sides()[".git"]
	m = w.unkept(laptop, n[1], func() {
		laptop.gitCommit(1)
		laptop.remove(".git/object0")
		laptop.put("work/deck", random(200_000))
		laptop.put("work/note", []byte("kept"))
		w.forgets(laptop, n[1])
	})
	return w, m, n[2:], whole
}

func TestARescuesCheckpointBreaksNoRepository(t *testing.T) {
	for name, meet := range map[string]func(w *guarded, m, desktop *node){
		"together": func(w *guarded, m, desktop *node) { w.meet(m, desktop) },
		"with restarts": func(w *guarded, m, desktop *node) {
			for range 8 {
				w.together(m, desktop, func() {})
				m.reboot()
				desktop.reboot(desktop.dropIndex)
			}
			w.meet(m, desktop)
		},
		"with no history": func(w *guarded, m, desktop *node) {
			for _, n := range []*node{m, desktop} {
				n.restart(func() { n.cfg.Retention = noHistory })
			}
			w.meet(m, desktop)
		},
		"by turns": func(w *guarded, m, desktop *node) {
			w.depot.SetQuota(1 << 30)
			for range 8 {
				w.work(m)
				w.work(desktop)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, m, rest, whole := lostCommit(t)
			desktop := rest[0]
			meet(w, m, desktop)
			for _, n := range []*node{desktop, m} {
				n.wantSide(".git", whole)
				n.wantFiles(map[string][]byte{"work/deck": []byte("draft"), "work/note": []byte("kept")})
			}
			desktop.wantTold(".git/object1", "work/deck")
			w.together(m, desktop, func() { m.gitCommit(2) })
			desktop.wantSide(".git", m.sides()[".git"])
			if len(m.record.Taken.Vouched)+len(desktop.record.Taken.Vouched) > 0 {
				t.Errorf("they still doubt %v and %v", m.record.Taken.Vouched, desktop.record.Taken.Vouched)
			}
		})
	}
}

func TestAMemberShowsWhatItHadUntilAllHaveAnsweredForACheckpoint(t *testing.T) {
	w, m, rest, whole := lostCommit(t, "server")
	desktop, server := rest[0], rest[1]
	w.together(m, desktop, func() {
		w.run(time.Minute)
		m.put("hotel", []byte("new work"))
	})
	for range 2 {
		desktop.wantSide(".git", whole)
		desktop.wantFiles(map[string][]byte{"work/deck": []byte("draft"), "hotel": []byte("new work")})
		if in := desktop.Status().Inventory; in.Unproven == 0 {
			t.Errorf("its status is %+v", in)
		}
		desktop.reboot()
		w.meet(m, desktop)
	}
	w.dial(server)
	w.connect(m, server)
	w.connect(desktop, server)
	w.meet(m, desktop)
	for _, n := range []*node{desktop, m, server} {
		n.wantSide(".git", whole)
		n.wantFile("work/note", []byte("kept"))
	}
}

func TestAMembersCommitOutlastsARescuesCheckpoint(t *testing.T) {
	for _, waiting := range []bool{false, true} {
		t.Run(fmt.Sprint(waiting), func(t *testing.T) {
			w, m, rest, _ := lostCommit(t, "server")
			desktop, server := rest[0], rest[1]
			if waiting {
				w.meet(m, desktop)
			}
			desktop.gitCommit(4)
			whole := desktop.sides()[".git"]
			w.dial(server)
			w.connect(m, server)
			w.connect(desktop, server)
			w.meet(m, desktop)
			for _, n := range []*node{desktop, m, server} {
				n.wantSide(".git", whole)
				for name := range n.sides() {
					if name != ".git" && strings.HasPrefix(name, ".git") && !strings.HasSuffix(name, folder.IncompleteMark) {
						t.Errorf("%s has the lost side as %q\n%s", n.name, name, Describe(n.Replica))
					}
				}
			}
		})
	}
}

func TestALoneMachineGoesBackToWhatWasKeptBeforeACheckpoint(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	w.depot.SetInventories(50_000)
	w.depot.SetQuota(50_000)
	w.work(laptop, func() {
		laptop.put(".git/HEAD", random(10))
		laptop.put("work/deck", []byte("draft"))
		laptop.put("work/gone", []byte("deleted"))
		laptop.gitCommit(0)
	})
	whole := laptop.sides()[".git"]
	laptop.gitCommit(1)
	laptop.put(".hg/store", random(200_000))
	laptop.put("work/deck", random(200_000))
	laptop.put("work/film", random(200_000))
	laptop.remove("work/gone")
	w.forgets(laptop, nil)
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantTold(".git/object1", ".hg/store", "work/deck", "work/film")
	for range 2 {
		m.wantSide(".git", whole)
		m.wantSide(".hg", "")
		m.wantFile("work/deck", []byte("draft"))
		m.wantAbsent("work/film", fs.ErrNotExist)
		m.wantAbsent("work/gone", fs.ErrNotExist)
		m.reboot(m.dropIndex)
	}
	m.gitCommit(2)
}

func TestWhatAThiefHasPurgedIsInARescuedMachinesHistory(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	w.work(laptop, func() { laptop.put("taxes", []byte("due")) })
	theft := w.now
	laptop.remove("taxes")
	w.forgets(laptop, nil)
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantAbsent("taxes", fs.ErrNotExist)
	if _, err := m.Change(0, func(t *folder.Tree) ([]folder.Draft, error) {
		p := t.At(folder.DirID{}).Plan(m.cfg.Rand, w.now.UnixNano())
		p.Undo(laptop.self, theft.UnixNano(), func(folder.Undone) {})
		return p.Drafts, nil
	}); err != nil {
		t.Fatal(err)
	}
	m.wantFile("taxes", []byte("due"))
}

func TestALostSaveHoldsBackOnlyItsUnitAndTheDeletionsAfterIt(t *testing.T) {
	for _, names := range [][]string{{"laptop", "tablet"}, {"laptop", "tablet", "desktop"}} {
		t.Run(names[len(names)-1], func(t *testing.T) {
			w, n := newGuarded(t, names...)
			laptop, last := n[0], n[len(n)-1]
			w.together(laptop, last, func() {
				laptop.put("work/source", []byte("rows"))
				laptop.put("old/letter", []byte("dear"))
			})
			w.work(laptop)
			laptop.inOrder = true
			laptop.put(".git/pack", random(200_000))
			laptop.put("work/source.gz", random(200_000))
			laptop.remove("work/source")
			laptop.remove("old/letter")
			laptop.remove("old")
			laptop.put("work/scratch", []byte("made and deleted since"))
			laptop.remove("work/scratch")
			laptop.put("work/note", []byte("kept"))
			laptop.put(".hg/store", []byte("kept"))
			m := w.unkept(laptop, n[1], func() {})
			survivors := append([]*node{m}, n[2:]...)
			for range 2 {
				if w.work(m); len(survivors) > 1 {
					w.meet(m, last)
				}
				m.reboot()
			}
			for _, n := range survivors {
				n.wantFiles(map[string][]byte{"work/source": []byte("rows"), "old/letter": []byte("dear"), "work/note": []byte("kept"), ".hg/store": []byte("kept")})
				for _, gone := range []string{"work/source.gz", "work/scratch", ".git/pack"} {
					n.wantAbsent(gone, fs.ErrNotExist)
				}
			}
		})
	}
}

func TestARescuedMachineTellsOfNoLossThatTheCircleHadSettled(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(100_000)
	w.together(laptop, desktop, func() { laptop.put("deck", []byte("draft")) })
	laptop.put("deck", random(1<<20))
	w.work(laptop)
	w.work(desktop)
	laptop.erase("store")
	w.meet(laptop, desktop)
	if len(desktop.archive.firm.Waived()) == 0 {
		t.Fatal("the save has not been given up")
	}
	w.work(desktop)
	w.lose(desktop)
	m, _ := w.rescue()
	w.work(m)
	w.meet(m, laptop)
	if status := m.Status(); status.Lost > 0 {
		t.Errorf("it calls %d saves lost", status.Lost)
	}
}

func TestASideThatASecondRescueBringsIsWhole(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	w.work(laptop, func() { laptop.put(".git/HEAD", random(10)); laptop.gitCommit(0) })
	w.lose(laptop)
	w.work(laptop, func() { laptop.gitCommit(2) })
	m, _ := w.rescue()
	w.work(m, func() { m.gitCommit(4) })
	mine := m.sides()[".git"]
	w.lost[laptop.self] = w.now
	w.take(m)
	w.work(m)
	m.wantSides(mine, laptop.sides()[".git"])
	for name := range m.sides() {
		if strings.HasSuffix(name, folder.IncompleteMark) {
			t.Errorf("a whole side is called %q\n%s", name, Describe(m.Replica))
		}
	}
}

func TestARescuedMachineAsksTheDepotAgainOnceItHasTheBase(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop, film := n[0], n[1], random(4<<20)
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(1 << 20)
	w.together(laptop, desktop, func() { laptop.put("film", film); w.run(10 * time.Second) })
	film = slices.Concat([]byte("edit"), film[4:])
	w.work(laptop, func() { laptop.put("film", film) })
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	w.meet(m, desktop)
	m.wantFile("film", film)
	if lost := m.Status().Lost; lost > 0 {
		t.Errorf("it calls %d saves lost", lost)
	}
}

func TestALostFilesRenameWaitsWithIt(t *testing.T) {
	for _, names := range [][]string{{"laptop", "tablet"}, {"laptop", "tablet", "desktop"}} {
		t.Run(names[len(names)-1], func(t *testing.T) {
			w, n := newGuarded(t, names...)
			laptop, last := n[0], n[len(n)-1]
			w.together(laptop, last, func() { laptop.put("film", []byte("trailer")) })
			w.work(laptop)
			laptop.inOrder = true
			m := w.unkept(laptop, n[1], func() {
				laptop.put("film.part", random(200_000))
				laptop.put("clip.part", random(200_000))
				w.run(5 * time.Second)
				laptop.move("film.part", "film")
				laptop.move("clip.part", "clip")
				laptop.put("note", []byte("kept"))
			})
			survivors := append([]*node{m}, n[2:]...)
			for range 2 {
				if len(survivors) > 1 {
					w.meet(m, last)
				}
				for _, n := range survivors {
					n.wantFiles(map[string][]byte{"film": []byte("trailer"), "note": []byte("kept")})
					n.wantNames(2)
				}
				m.reboot(m.dropIndex)
			}
		})
	}
}

func TestAFileThatASecondRescueFindsHasItsLastName(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, film := n[0], random(5<<20)
	laptop.inOrder = true
	w.work(laptop, func() { laptop.put("film.part", film) }, func() { laptop.move("film.part", "film") })
	w.lose(laptop)
	m, _ := w.rescue()
	for range 2 {
		l := w.dial(m)
		l.bare = true
		w.run(time.Minute)
		l.hangUp()
		w.pass(8)
	}
	m.wantNames(0)
	w.work(m)
	w.lose(m)
	second, _ := w.rescue()
	w.work(second)
	second.wantFile("film", film)
	second.wantNames(1)
}

func TestALostSaveUncoversNoLostSaveThatACheckpointLists(t *testing.T) {
	for _, names := range [][]string{{"laptop", "tablet"}, {"laptop", "tablet", "desktop"}} {
		t.Run(names[len(names)-1], func(t *testing.T) {
			w, n := newGuarded(t, names...)
			laptop, last := n[0], n[len(n)-1]
			w.together(laptop, last, func() {
				laptop.put("work/deck", []byte("draft"))
				laptop.put(".git/HEAD", random(10))
				laptop.gitCommit(0)
			})
			w.work(laptop)
			whole := laptop.sides()[".git"]
			m := w.unkept(laptop, n[1], func() {
				laptop.put("work/deck", random(200_000))
				laptop.gitCommit(1)
				w.forgets(laptop, n[1])
				laptop.put("work/deck", random(200_000))
				laptop.gitCommit(3)
			})
			survivors := append([]*node{m}, n[2:]...)
			for range 2 {
				m.reboot()
				if w.work(m); len(survivors) > 1 {
					w.meet(m, last)
				}
			}
			for _, n := range survivors {
				n.wantFile("work/deck", []byte("draft"))
				n.wantSide(".git", whole)
			}
		})
	}
}

func TestALostFileIsNotPutBackToARenameOfLostBytes(t *testing.T) {
	w, n := newGuarded(t, "laptop", "tablet")
	laptop := n[0]
	m := w.unkept(laptop, n[1], func() {
		laptop.put("draft", random(200_000))
		laptop.move("draft", "deck")
		w.run(5 * time.Second)
		w.work(laptop)
		laptop.put("deck", random(200_000))
		w.forgets(laptop, n[1])
	})
	m.wantTold("deck")
	written := m.archive.log.Frontier.Dots().Len()
	w.work(m)
	m.wantAbsent("deck", fs.ErrNotExist)
	if more := m.archive.log.Frontier.Dots().Len() - written; more > 0 {
		t.Errorf("it has written %d more versions", more)
	}
}

func TestRecoveryNamesAnEditThatWasGivenUpWithItsBase(t *testing.T) {
	w, n := newGuarded(t, "laptop", "tablet", "desktop")
	laptop, tablet, desktop, film := n[0], n[1], n[2], random(4<<20)
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(1 << 20)
	w.together(laptop, tablet, func() { laptop.put("film", film); w.run(10 * time.Second) })
	w.work(laptop, func() {
		laptop.put("film", slices.Concat([]byte("edit"), film[4:]))
		laptop.put("note", []byte("kept"))
	})
	w.lose(laptop, tablet)
	m, _ := w.rescue()
	w.work(m)
	w.meet(m, desktop)
	desktop.mu.Do(func() { must.Get(0, desktop.waive(desktop.archive.firm.Waiting())) })
	if w.run(time.Second); len(desktop.archive.firm.Waived()) == 0 {
		t.Fatal("the film has not been given up")
	}
	w.visit(desktop, func() {
		if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) || !strings.Contains(err.Error(), "film") {
			t.Errorf("recovery says %v", err)
		}
	})
	w.discard(desktop, laptop)
	w.visit(desktop, func() { must.Get(0, desktop.recover(laptop)) })
	desktop.wantFile("note", []byte("kept"))
}
