package replica

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/compare"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
)

// assert sends a checkpoint that n alone has signed.
func (n *node) assert(to *node, f causal.Frontier, live causal.Set) {
	k := causal.NewCheckpoint(n.cfg.Circle, f, live, nil)
	k.Sign(n.cfg.Sign)
	must.Get(0, n.say(to, func(b []byte) []byte {
		return protocol.AppendCheckpoint(b, protocol.CheckpointPart{Bytes: k.Append(nil), Last: true})
	}))
}

func TestForkUnderACheckpointIsFound(t *testing.T) {
	for _, tags := range [][2]causal.Tag{{{1}, {1}}, {{1}, {2}}} {
		t.Run(fmt.Sprint(tags[0] == tags[1]), func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "thief")
			honest, thief := n[:2], n[2]
			thief.write("c0", "d0", "e0")
			w.run(time.Second)
			theft, twin := w.now, thief.clone()
			for _, n := range n {
				w.isolate(n)
			}
			for i, branch := range []*node{thief, twin} {
				w.connect(branch, honest[i])
				d := branch.write([]string{"x for a", "y for b"}[i]).Versions[0].Dot
				w.run(time.Second)
				w.isolate(branch)
				beyond := causal.Tip{Dot: causal.Dot{Chain: d.Chain, Seq: d.Seq + 1}, Tag: tags[i]}
				branch.assert(honest[i], causal.Frontier{beyond}, causal.SetOfSpans(causal.Span{Chain: d.Chain, From: 1, To: d.Seq}))
			}
			w.run(time.Second)
			honest[0].evict(thief)
			w.wantEverywhere(honest, "c0", "d0", "e0", "x for a", "y for b")
			if author := must.Get(honest[0].archive.tree.Lookup("e")).Author; author != thief.self {
				t.Error("a version on which they agree was written again")
			}
			honest[0].undo(thief, theft)
			w.wantEverywhere(honest, "c0", "d0", "e0")
			w.checkpoint(honest[0])
		})
	}
}

func TestVersionsAreComparedOnce(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	n[0].write("f0", "g0")
	n[0].remove("g")
	w.run(time.Second)
	w.checkpoint(n[0])
	n[0].restart(func() {})
	if left := n[0].archive.tree.Shown.Minus(compare.Agreed(n[0].archive.rows, n[1].self)); len(left) > 0 {
		t.Errorf("%v are yet to be compared", left)
	}
}

func TestCrashAfterAFalseCheckpointDoesNotMakeItBelieved(t *testing.T) {
	for _, indexed := range []bool{true, false} {
		t.Run(fmt.Sprint(indexed), func(t *testing.T) {
			w, n := newWorld(t, "a", "thief")
			a, thief := n[0], n[1]
			a.write("f0", "g0")
			a.remove("g")
			w.run(2 * snapshotDelay)
			w.isolate(thief)
			a.write("h0")
			w.run(time.Second)
			thief.assert(a, slices.Clone(a.archive.log.Frontier), slices.Clone(a.archive.tree.Past))
			if a.kill(); !indexed {
				a.dropIndex()
			}
			a.open()
			a.evict(thief)
			w.run(10 * lossDelay)
			if len(a.checkpoints.Disputed) > 0 {
				t.Errorf("%v are still disputed", a.checkpoints.Disputed)
			}
			w.wantEverywhere(n[:1], "f0", "h0")
		})
	}
}

func TestFalseConfirmationsDoNotSaveAThiefsLink(t *testing.T) {
	w, n := newWorld(t, "a", "thief")
	link := w.between(n[0], n[1])
	ours := link.ends[1]
	n[0].put("secret", random(50))
	if ours.Next(lane.Urgent, nil) == nil { // It stays in a buffer.
		t.Fatal("no push was ready")
	}
	lie := protocol.BeginData(nil, n[0].Log().Epoch())
	protocol.Counts{Seq: ours.got[lane.Urgent] + 1, Got: ours.sent}.Stamp(lie)
	must.Get(0, ours.Receive(lane.Urgent, lie))
	if n[0].evict(n[1]); !link.reset {
		t.Error("the push can still leave")
	}
}

func TestDuplicatesAreStillFreedAfterAFullDisk(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	full := false
	for _, n := range n {
		n.hook(func(call, name string) error {
			if full && call == "create" && strings.HasSuffix(name, ".seg") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	w.run(5 * time.Second)
	const files = 3 * step // One of the two has over a step to replace.
	for i := range files {
		data := random(100)
		n[0].put(fmt.Sprint(i), data)
		n[1].put(fmt.Sprint(i), data)
	}
	w.connect(n[0], n[1])
	w.unreconciled = true
	w.run(5 * time.Second)
	w.unreconciled, full = false, true
	for _, n := range n {
		n.archive.shelf.Finish()
		n.reconcile()
	}
	full = false
	w.run(time.Minute)
	for _, n := range n {
		contents := map[[32]byte]bool{}
		for v := range n.archive.tree.Each(n.archive.tree.Files) {
			contents[v.Content.ID] = true
		}
		if len(contents) != files {
			t.Errorf("%s stores %d contents for %d files", n.name, len(contents), files)
		}
	}
}

func TestVersionThatNobodyHasDelaysNoCheckpointForGood(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a bare header", "a listed dot", "a give-up", "a save from a drawer", "a save by a thief"} {
		t.Run(kind, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "new", "away", "author")
			a, b, fresh, away, author := n[0], n[1], n[2], n[3], n[4]
			w.isolate(fresh)
			f0 := a.write("f0").Versions[0]
			w.run(time.Second)
			w.isolate(author)
			want, v := "f0", forgery{}
			switch v.Replaces = []causal.Ref{f0.Ref()}; kind {
			case "a bare header":
				author.plant(a, nil, v)
			case "a listed dot":
				author.claim(a, 1)
			case "a give-up":
				w.isolate(away)
				v.Strike, v.GivesUp, v.Replaces = true, true, []causal.Ref{{Dot: inventedChains(1)[0].Dot}}
				author.plant(a, nil, v)
			default:
				w.connect(author, a).urgentOnly = true
				want = "f" + string(random(3<<20))
				author.write(want, "x0")
				w.run(time.Second)
				author.remove("x") // It follows the large save, and so waits with it.
			}
			w.run(2 * time.Second)
			w.isolate(author)
			w.isolate(away)
			if kind != "a save from a drawer" {
				a.evict(author)
				want = "f0"
			}

			a.Replica.cfg.CheckpointAfter = 1
			for range 8 {
				a.write("g0")
				a.remove("g")
			}
			strikes := slices.Clone(a.archive.tree.Strikes.Intersect(a.author.written))
			if w.run(time.Minute); !b.archive.log.Dead().Includes(strikes) {
				t.Fatalf("no checkpoint was made:\n%s", Describe(a.Replica))
			}
			a.wantFile("f", []byte("f0"))
			b.wantFile("f", []byte("f0"))
			w.connect(a, away)
			w.run(time.Minute)
			away.wantFile("f", []byte("f0"))
			if want == "f0" {
				n = n[:4]
			}
			if kind == "a save by a thief" {
				w.wantEverywhere(n, want, "x0")
			} else {
				w.wantEverywhere(n, want)
			}
		})
	}
}
