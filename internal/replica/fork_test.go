package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// texts returns the text of each file in the root, conflict copies too, sorted.
func (n *node) texts() (texts []string) {
	n.w.t.Helper()
	for _, e := range must.Get(n.archive.tree.List("")) {
		data, err := n.read(e.Path)
		if err != nil {
			n.w.t.Fatalf("%s, reading %s: %v", n.name, e.Path, err)
		}
		texts = append(texts, string(data))
	}
	slices.Sort(texts)
	return texts
}

// wantEverywhere requires that the nodes have just these texts, all synced, and that
// they still do when they have rebuilt their indexes.
func (w *world) wantEverywhere(nodes []*node, want ...string) {
	w.t.Helper()
	slices.Sort(want)
	for _, rebuilt := range []bool{false, true} {
		for i, n := range nodes {
			if rebuilt {
				n.restart(n.dropIndex)
			}
			for _, peer := range nodes[:i] {
				if w.between(n, peer) == nil {
					w.connect(n, peer)
				}
			}
		}
		w.run(10 * lossDelay)
		for _, n := range nodes {
			if got, s := n.texts(), n.Status(); !slices.Equal(got, want) || s.State != "member" || s.UnsyncedChanges > 0 && len(nodes) > 1 {
				w.t.Fatalf("rebuilt %v: %s has %.20q, want %.20q; it is %s with %d changes unsynced", rebuilt, n.name, got, want, s.State, s.UnsyncedChanges)
			}
		}
	}
}

func (n *node) write(texts ...string) (last *Receipt) {
	for _, text := range texts { // The first letter is the file's name.
		last = n.put(text[:1], []byte(text))
	}
	return last
}

// clone copies a running machine, with the chains that it has open.
func (n *node) clone() *node {
	n.w.settle()
	twin := n.w.newNode()
	must.Get(0, os.CopyFS(twin.home, os.DirFS(n.home)))
	cfg := n.cfg
	cfg.Disk, cfg.Wake, cfg.Tap, cfg.Rand = disk.Dir(twin.home), twin.cfg.Wake, twin.cfg.Tap, rand.Reader
	twin.cfg, twin.name = cfg, n.name+"'s clone"
	twin.open()
	twin.author.open, twin.author.written = n.author.open, slices.Clone(n.author.written)
	return twin
}

func TestForkedChainKeepsBothBranches(t *testing.T) {
	t.Parallel()
	for _, extra := range []int{0, 1, 3} {
		for _, checkpoint := range []bool{false, true} {
			t.Run(fmt.Sprint(extra, checkpoint), func(t *testing.T) {
				w, n := newWorld(t, "a", "b", "c")
				a, b, c := n[0], n[1], n[2]
				a.write("f0", "d0", "e0", "k0", "k1")
				w.run(time.Second)
				twin := a.clone()
				w.isolate(c)
				w.connect(twin, c)
				a.write("f by a", "x by a")
				a.remove("d")
				twin.write("f by the clone", "y by the clone")
				twin.remove("e")
				want := []string{"f by a", "x by a", "f by the clone", "y by the clone", "k1"}
				for i := range extra {
					want = append(want, fmt.Sprint(i))
					twin.write(fmt.Sprint(i))
				}
				if w.run(time.Second); checkpoint {
					w.checkpoint(a)
				}
				w.connect(b, c)
				w.run(5 * time.Second)
				w.wantEverywhere([]*node{twin, c}, want...)
				w.isolate(twin)
				w.wantEverywhere(n, want...)
			})
		}
	}
}

func TestOtherBranchOfAForkIsNoCopy(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.write("f0")
	twin := a.clone()
	a.write("x by a")
	w.run(time.Second)
	w.isolate(a)
	receipt := twin.write("y by the clone")
	w.connect(twin, b)
	w.stepUntil(func() bool { _, ok := twin.Reached(receipt, Synced); return ok })
	w.isolate(twin)
	b.wantFile("y", []byte("y by the clone"))
}

// checkpoint has n and a peer sign one.
func (w *world) checkpoint(n *node) {
	w.t.Helper()
	before := n.events[CheckpointAdopted]
	n.checkpoints.Wanted = true
	n.alarms[Reconcile].Soon()
	w.stepUntil(func() bool { return n.events[CheckpointAdopted] > before })
	w.run(time.Second)
}

// falsify has the thieves sign, and take on, a checkpoint that lists nothing. It claims
// more places on each chain than have been written.
func falsify(more uint32, thieves ...*node) {
	frontier := slices.Clone(thieves[0].archive.log.Frontier)
	for i := range frontier {
		frontier[i].Seq += more
	}
	k := causal.NewCheckpoint(thieves[0].cfg.Circle, frontier, nil, nil)
	for _, thief := range thieves {
		k.Sign(thief.cfg.Sign)
	}
	for _, thief := range thieves {
		thief.checkpoints.keep(k, func() bool { return true })
		thief.archive.stranded = nil // An honest device would now say everything again.
	}
}

func TestFalseCheckpointDestroysNoFile(t *testing.T) {
	for _, signers := range []int{1, 2} {
		for _, more := range []uint32{0, 5} {
			t.Run(fmt.Sprint(signers, more), func(t *testing.T) {
				w, n := newWorld(t, "a", "b", "away", "thief", "accomplice")
				a, away, honest, thieves := n[0], n[2], n[:3], n[3:]
				a.write("f0", "f1", "g0", "h0")
				away.write("w0")
				w.run(time.Second)
				w.isolate(away)
				away.write("w1", "z0") // at places that the checkpoint claims
				falsify(more, thieves[:signers]...)
				w.run(5 * time.Second)
				if a.events[CheckpointAdopted] == 0 {
					t.Fatal("the checkpoint never arrived")
				}
				for _, thief := range thieves {
					w.isolate(thief)
					a.evict(thief)
				}
				a.write("h1")
				w.connect(a, away)
				w.run(5 * time.Second)
				w.wantEverywhere(honest, "f1", "g0", "h1", "w1", "z0")
			})
		}
	}
}

func TestFalseCheckpointBringsNoDeletedFileBack(t *testing.T) {
	w, n := newWorld(t, "a", "b", "new", "thief")
	a, thief := n[0], n[3]
	w.isolate(n[2])
	a.write("f0", "g0")
	a.remove("g")
	w.run(time.Second)
	frontier := slices.Clone(thief.archive.log.Frontier)
	k := causal.NewCheckpoint(thief.cfg.Circle, frontier, thief.archive.bodies(), nil)
	k.Sign(thief.cfg.Sign)
	thief.checkpoints.keep(k, func() bool { return true })
	thief.archive.stranded = nil
	w.run(time.Second)
	w.isolate(thief)
	a.evict(thief)
	w.wantEverywhere(n[:3], "f0")
}

func TestDeviceThatMissedACheckpointKeepsItsEditsAndLosesTheDeleted(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	a.write("d0", "e0", "f0", "k0")
	w.run(time.Second)
	w.isolate(away)
	away.write("e by away", "n by away")
	away.move("k", "m")
	a.remove("d")
	a.remove("e")
	a.write("f1", "f2", "k1")
	w.loseHistory(n[:2]...)
	if w.checkpoint(a); len(a.archive.tree.Stubs) > 0 {
		t.Fatalf("%v are not forgotten", a.archive.tree.Stubs)
	}
	w.wantEverywhere(n, "e by away", "n by away", "f2", "k1")
	a.wantFile("m", []byte("k1"))
}

func TestHeaderDamagedOnItsOnlyHolderBlocksNothing(t *testing.T) {
	for _, indexed := range []bool{true, false} {
		t.Run(fmt.Sprint(indexed), func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a := n[0]
			a.write("d0", "e0")
			w.run(time.Second)
			w.isolate(a)
			a.write("b0")
			header := a.stored(a.write("x0")).Envelope.Header
			a.write("e1", "n0")
			a.remove("d")
			a.restart(func() {
				if a.flip("index-*/*.seg", header); !indexed {
					a.dropIndex()
				}
			})
			if want := []string{"b0", "e1", "n0"}; indexed {
				w.wantEverywhere(n, append(want, "x0")...)
			} else {
				w.wantEverywhere(n, want...)
			}
		})
	}
}

func TestAuthorThatDiesMidwayLeavesThePreviousVersion(t *testing.T) {
	for _, ending := range []string{"evicted", "returns", "returns emptied"} {
		t.Run(ending, func(t *testing.T) {
			w, n := newWorld(t, "author", "b", "c")
			author, b, c := n[0], n[1], n[2]
			author.write("f0")
			w.run(time.Second)
			w.isolate(c)
			c.erase("store")
			w.between(author, b).urgentOnly = true
			large := "f" + string(random(3<<20))
			receipt := author.write(large, "g0")
			w.run(time.Second)
			author.wantLevel(receipt, Synced, true)
			w.isolate(author)
			w.connect(b, c)
			w.now = w.now.Add(2 * folder.DefaultAge)
			w.run(10 * lossDelay)
			b.wantFile("f", []byte("f0"))
			c.wantFile("f", []byte("f0"))
			switch ending {
			case "evicted":
				b.evict(author)
				w.wantEverywhere(n[1:], "f0", "g0")
			case "returns":
				w.wantEverywhere(n, large, "g0")
			default:
				author.erase("store")
				w.wantEverywhere(n, "f0", "g0")
			}
		})
	}
}

func TestGivingUpASaveBringsBackNothingThatAnotherHasReplaced(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	n[0].put("f", random(1000))
	w.run(time.Second)
	w.isolate(n[0])
	n[0].put("f", random(3<<20))
	n[1].put("f", random(1000))
	newest := random(1000)
	n[1].put("f", newest)
	w.run(time.Second)
	w.connect(n[0], n[1]).urgentOnly = true
	w.run(time.Second)
	w.isolate(n[0])
	n[1].evict(n[0])
	w.run(10 * lossDelay)
	n[1].wantFile("f", newest)
	if s := n[1].Status(); s.Files != 1 {
		t.Errorf("the folder has %d files", s.Files)
	}
}

func TestNewFileWhoseAuthorDiesIsGivenUp(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	w.pipes[0].urgentOnly = true
	n[0].put("f", random(3<<20))
	w.run(time.Second)
	w.isolate(n[0])
	n[1].wantUnserved("f")
	n[1].evict(n[0])
	w.run(10 * lossDelay)
	if _, err := n[1].read("f"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a read gave %v", err)
	}
}

func TestRenameDoesNotShowBeforeTheEditThatItFollows(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	n[0].put("temp", nil)
	w.run(time.Second)
	w.pipes[0].urgentOnly = true
	data := random(3 << 20)
	n[0].put("temp", data)
	n[0].move("temp", "f")
	w.run(time.Second)
	if got, err := n[1].read("f"); err == nil && len(got) != len(data) {
		t.Errorf("it serves %d bytes, which never had that name", len(got))
	}
	w.pipes[0].urgentOnly = false
	w.run(time.Second)
	n[1].wantFile("f", data)
	n[1].wantNames(1)
}
