package replica

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/folder"
)

// answers reports whether the device vouches for what it has at a path, and whether a reader would go ahead.
func (n *node) answers(path string, scope folder.Scope) (sure, ready bool) {
	must.Get(0, n.View(func(*folder.Tree) { sure = n.DoubtAt(folder.DirID{}, path, scope) == nil }))
	impatient, cancel := context.WithCancel(n.w.t.Context())
	cancel()
	return sure, n.ReadyAt(impatient, folder.DirID{}, path, scope) == nil
}

// refillOverSlowLink connects an empty device, and lets no more large content reach it once it is filled.
func (n *node) refillOverSlowLink(from *node) *pipe {
	w := n.w
	p := w.connect(n, from)
	w.stepUntil(func() bool {
		w.now = w.now.Add(200 * time.Millisecond)
		return n.catchUp.Filled
	})
	p.urgentOnly = true
	w.run(time.Second)
	return p
}

// upload has a program save large files, of which only the first can be listed before it has come.
func (n *node) upload() {
	n.inOrder = true
	n.put("top/films/first", random(8<<20))
	n.put("top/films/second", random(8<<20))
}

func TestJoinerDoubtsOnlyTheNamesThatWait(t *testing.T) {
	for _, members := range [][]string{{"founder"}, {"founder", "away"}} {
		second := len(members) == 1 // It doubts none.
		w, n := newWorld(t, members...)
		founder := n[0]
		founder.put("top/films/older", []byte("text"))
		founder.put("papers/letter", []byte("text"))
		w.run(time.Second)
		w.isolate(founder)
		joiner := w.admit(founder, "new")
		founder.upload()
		p := joiner.refillOverSlowLink(founder)
		for _, c := range []struct {
			path  string
			scope folder.Scope
			want  bool
		}{
			{"", folder.Entries, true},
			{"top", folder.Entries, true},
			{"papers", folder.Subtree, true},
			{"top/films/other", folder.OneName, true},
			{"top/films/older", folder.OneName, true},
			{"top/films/second", folder.OneName, false},
			{"top/films", folder.Entries, false},
			{"top", folder.Subtree, false},
		} {
			lacksAName := !c.want && c.scope == folder.Entries // Such a listing waits, doubt or none.
			if sure, ready := joiner.answers(c.path, c.scope); sure != (c.want || second) || ready != (sure && !lacksAName) {
				t.Errorf("%d members, %+v: it is sure: %v, and ready: %v", len(members), c, sure, ready)
			}
		}
		p.urgentOnly = false
		w.run(5 * time.Second)
		if sure, ready := joiner.answers("", folder.Subtree); !sure || !ready {
			t.Error("the doubt outlasts the download")
		}
	}
}

// For all that the emptied device knows, it was the second holder, and the author has lost its mark.
func TestRefilledDeviceNeverDeniesALargeSaveThatAMemberHas(t *testing.T) {
	w, n := newWorld(t, "emptied", "author")
	emptied, author := n[0], n[1]
	author.put("edited", []byte("old"))
	w.run(time.Second)
	emptied.erase("store")
	author.upload()
	author.put("edited", random(8<<20))
	emptied.refillOverSlowLink(author)
	wantDoubts := func(when string) {
		t.Helper()
		for _, path := range []string{"top/films/second", "edited"} {
			if data, err := emptied.read(path); !errors.Is(err, ErrCatchingUp) {
				t.Errorf("%s, %s gives %d bytes and %v", when, path, len(data), err)
			}
		}
	}
	wantDoubts("during the download")
	w.isolate(author)
	w.run(time.Minute)
	wantDoubts("with the author away")
	if _, ready := emptied.answers("top/films", folder.Entries); !ready || emptied.Status().State != CatchingUp {
		t.Errorf("it is ready to refuse: %v, and its state is %s", ready, emptied.Status().State)
	}
	w.connectAll()
	w.run(5 * time.Second)
	emptied.wantCurrent()
	if data, err := emptied.read("edited"); err != nil || len(data) != 8<<20 {
		t.Errorf("read %d bytes and %v", len(data), err)
	}
}

// The edit may have been synced, for all that the emptied device knows. The new one has never heard its holder.
func TestDeviceInDoubtIsNoWitness(t *testing.T) {
	w, n := newWorld(t, "emptied", "author")
	emptied, author := n[0], n[1]
	author.put("f", []byte("old"))
	w.run(time.Second)
	emptied.erase("store")
	edited := random(8 << 20)
	author.put("f", edited)
	emptied.refillOverSlowLink(author)
	w.isolate(author)
	fresh := w.admit(emptied, "new")
	w.connect(emptied, fresh)
	w.run(time.Minute)
	for _, d := range []*node{emptied, fresh} {
		if e := must.Get(d.archive.tree.Lookup("f")); d.Doubt(e.Version) == nil {
			t.Errorf("%s vouches for the version of %d bytes", d.name, e.Content.Size)
		}
	}
	w.connect(emptied, author)
	w.run(time.Minute)
	fresh.wantFile("f", edited)
}

func TestDoubtAfterARefillOutlivesAKill(t *testing.T) {
	w, n := newWorld(t, "emptied", "author")
	emptied, author := n[0], n[1]
	emptied.erase("store")
	author.upload()
	w.connect(emptied, author)
	w.stepUntil(func() bool {
		w.now = w.now.Add(200 * time.Millisecond)
		return emptied.recorded().Filled
	})
	emptied.kill()
	emptied.open()
	w.run(time.Minute)
	if _, err := emptied.read("top/films/second"); !errors.Is(err, ErrCatchingUp) {
		t.Error(err)
	}
}

func TestDoubtAfterARefillEndsWhenTheHolderIsEvicted(t *testing.T) {
	w, n := newWorld(t, "emptied", "author", "away")
	emptied, author := n[0], n[1]
	w.isolate(author)
	emptied.erase("store")
	author.upload()
	emptied.refillOverSlowLink(author)
	emptied.evict(author)
	w.run(time.Minute)
	if sure, ready := emptied.answers("", folder.Subtree); !sure || !ready {
		t.Errorf("it is sure: %v, and ready: %v", sure, ready)
	}
}

func TestManyWaitingNamesAreLearntInSteps(t *testing.T) {
	w, n := newWorld(t, "erased", "away")
	a := n[0]
	a.put("top/films/older", random(4<<10))
	w.run(time.Second)
	w.isolate(a)
	a.upload()
	const notes = 8 * step
	for i := range notes {
		a.put(fmt.Sprint("top/films/note", i), []byte("text"))
	}
	a.killAndErase()
	w.run(time.Minute)
	a.catchUp.Machine = catchup.Machine{Start: a.catchUp.Start, Memory: a.catchUp.Memory} // which knows no names
	a.catchUp.Resume(nil, nil)
	if sure, ready := a.answers("top", folder.Entries); sure || ready {
		t.Fatal("it answers before it knows the names")
	}
	w.run(time.Second)
	if sure, ready := a.answers("top", folder.Entries); !sure || !ready {
		t.Error("it never learns them")
	}
	a.wantNoDenial(fmt.Sprint("top/films/note", notes-1))
}

func TestAuthorThatLostItsSaveAndJoinsAgainDoubtsTheVersionBefore(t *testing.T) {
	w, n := newWorld(t, "author", "b", "away")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(n[2])
	w.between(author, b).urgentOnly, author.stalled = true, true
	author.put("f", random(3<<20)) // It has no mark, and the member that is away may have it.
	w.run(time.Second)
	author.killAndErase()
	author.stalled = false
	author.evictAndRejoin(b)
	w.connect(author, b)
	for range 2 {
		w.run(time.Minute)
		if data, err := author.read("f"); !errors.Is(err, ErrCatchingUp) {
			t.Fatalf("read %q and %v", data, err)
		}
		author.kill()
		author.open()
	}
	w.connectAll()
	w.run(time.Minute)
	author.wantFile("f", []byte("f0"))
}

func TestErasedDeviceDoubtsAHeldSaveWhoseSuccessorIsLost(t *testing.T) {
	w, n := newWorld(t, "erased", "b")
	a, b := n[0], n[1]
	a.write("f0")
	a.put("older", random(4<<10))
	w.run(time.Second)
	a.stalled = true // It commits nothing, so nobody marks the save.
	held := random(3 << 20)
	saved := a.put("f", held).Versions[0]
	w.stepUntil(func() bool { return b.book.Content.Has(saved.Dot) })
	w.isolate(a)
	a.put("f", random(3<<20))
	a.cfg.Disk = tightDisk{a.cfg.Disk, new(int64(40 << 20))} // It has room for files, but not for history.
	a.killAndErase()
	a.stalled = false
	w.connect(a, b).urgentOnly = true
	w.run(time.Minute)
	w.isolate(a)
	if e := must.Get(a.archive.tree.Lookup("f")); a.Doubt(e.Version) == nil {
		t.Errorf("the version of %d bytes is served", e.Content.Size)
	}
	w.connect(a, b)
	w.run(time.Minute)
	a.wantFile("f", held)
}

func TestNewDeviceListsBeforeTheBacklogHasCome(t *testing.T) {
	w, n := newWorld(t, "founder")
	founder := n[0]
	for i := range 2 * maxGuess {
		founder.put(fmt.Sprint("older", i), []byte("text"))
	}
	w.run(time.Second)
	joiner := w.admit(founder, "new")
	const files, size = 40, 1 << 20
	for i := range files {
		founder.put(fmt.Sprint("large", i), random(size))
	}
	w.run(2 * freshTime)
	p := w.connect(joiner, founder)
	w.stepUntil(func() bool { return joiner.catchUp.Filled })
	if joiner.wantNames(2*maxGuess + files); p.bytes > files*size/10 {
		t.Errorf("%d bytes came first", p.bytes)
	}
}

func TestRefilledDeviceDoubtsASaveThatItHasNoRoomFor(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		w, n := newWorld(t, "author", "small")
		author, small := n[0], n[1]
		author.put("f", []byte("old"))
		w.run(time.Second)
		w.isolate(author)
		if isNew {
			small = w.admit(author, "new")
		}
		free := int64(10 << 20)
		small.cfg.Disk = tightDisk{small.cfg.Disk, &free}
		if isNew {
			small.restart(func() {})
		} else {
			small.erase("store")
		}
		large := random(16 << 20)
		author.put("f", large)
		w.connect(small, author)
		if w.run(time.Minute); len(small.wants.Unfit) == 0 {
			t.Fatal("it fits")
		}
		w.isolate(author)
		// A new one never held it, and may never have room.
		if data, err := small.read("f"); errors.Is(err, ErrCatchingUp) == isNew {
			t.Errorf("new: %v, read %q and %v", isNew, data, err)
		}
		free = 90 << 20
		w.connect(small, author)
		w.run(2 * time.Minute)
		small.wantFile("f", large)
	}
}

// The waiting save replaces the shown version only by way of one that its author has let go.
func TestRefilledDeviceDoubtsAFileWhoseSuccessorIsABareHeader(t *testing.T) {
	w, n := newWorld(t, "emptied", "author")
	emptied, author := n[0], n[1]
	author.put("f", []byte("old"))
	w.run(time.Second)
	emptied.erase("store")
	between := author.put("f", random(1<<20)).Versions[0]
	author.put("f", random(8<<20))
	author.mu.Do(func() { author.historian.expire(author.archive.tree.Get(between.Dot)) })
	emptied.refillOverSlowLink(author)
	w.isolate(author)
	w.run(time.Minute)
	if e := must.Get(emptied.archive.tree.Lookup("f")); emptied.Doubt(e.Version) == nil {
		t.Errorf("the version of %d bytes is served", e.Content.Size)
	}
}

// The device knows that a save was synced, and has yet to ask the only member that could have it.
func TestEvictingTheSourceOfARefillEndsNoDoubt(t *testing.T) {
	w, n := newWorld(t, "source", "b", "refilling")
	source, b, refilling := n[0], n[1], n[2]
	source.inOrder = true
	source.write("f0")
	synced := source.write("f1").Versions[0]
	w.run(time.Second)
	w.isolate(source)
	w.isolate(refilling)
	source.put("large", random(3<<20))
	source.remove("f")
	w.run(time.Second)
	source.mu.Do(func() { source.historian.expire(source.archive.tree.Get(synced.Dot)) })
	refilling.erase("store")
	refilling.erase("root-record")
	refilling.refillOverSlowLink(source)
	wantDoubt := func(when string) {
		if e := must.Get(refilling.archive.tree.Lookup("f")); refilling.Doubt(e.Version) == nil {
			t.Fatalf("the replaced version is served %s the eviction", when)
		}
	}
	wantDoubt("before")
	w.isolate(refilling)
	b.evict(source)
	must.Get(0, refilling.Merge(b.Log().Since(refilling.Log().Heads())))
	w.run(5 * time.Second)
	wantDoubt("after")
	w.connect(refilling, b)
	w.run(5 * time.Second)
	refilling.wantFile("f", []byte("f1"))
}
