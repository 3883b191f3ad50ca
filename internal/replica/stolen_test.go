package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
)

// say gives another node one frame of n's, over a session of its own.
func (n *node) say(to *node, fill func([]byte) []byte) error {
	s := to.Connect(n.self, new(pipe))
	defer s.Close()
	to.HubAnswered(true)
	frame := fill(protocol.BeginData(nil, to.Log().Epoch()))
	protocol.Counts{Seq: 1}.Stamp(frame)
	return s.Receive(lane.Urgent, frame)
}

// forged fills a frame with versions that n signs, each on a chain of its own.
func (n *node) forged(notes protocol.Notes, versions ...forgery) func([]byte) []byte {
	return n.forgedAfter(nil, notes, versions...)
}

// forgedAfter is forged, but unless last is nil they follow that header, and it follows them.
func (n *node) forgedAfter(last *causal.Signed, notes protocol.Notes, versions ...forgery) func([]byte) []byte {
	wrapper := must.Get(envelope.NewWrapper(n.Log(), n.cfg.Sign))
	ids, envelopes := make([]folder.VersionID, len(versions)), make([]envelope.Envelope, len(versions))
	for i, v := range versions {
		v.Author, v.Nonce, v.Seq = n.self, [8]byte(random(8)), 1
		if last != nil && last.Seq%causal.MaxSeq > 0 {
			v.Nonce, v.Seq, v.Prev = last.Nonce, last.Seq+1, last.ID.Tag()
		}
		envelopes[i] = must.Get(envelope.Seal(n.cfg.Circle, &v.Signed, &v.Meta, content.Key{1}, rand.Reader))
		if ids[i] = v.ID; last != nil {
			*last = v.Signed
		}
	}
	envelope.Sign(n.cfg.Sign, ids, envelopes)
	return func(b []byte) []byte {
		b = protocol.AppendTable(b, wrapper.Signed)
		for i, e := range envelopes {
			if e.Wraps = must.Get(wrapper.Wrap(ids[i], content.Key{1}, rand.Reader)); versions[i].Kind == folder.Stub {
				e = e.Stub()
			}
			b = protocol.AppendEnvelope(b, e, notes)
		}
		return b
	}
}

// claim sends a checkpoint that n alone has signed, of chains that do not exist.
func (n *node) claim(to *node, chains int) {
	f := inventedChains(chains)
	n.assert(to, f, f.Dots())
}

func inventedChains(n int) (f causal.Frontier) {
	for range n {
		f = append(f, causal.Tip{Dot: causal.Dot{Chain: causal.ChainID(random(12)), Seq: causal.MaxSeq}})
	}
	slices.SortFunc(f, func(a, b causal.Tip) int { return a.Compare(b.Dot) })
	return f
}

func (n *node) undo(device *node, since time.Time) (report []folder.Undone) {
	must.Get(n.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
		plan.Undo(device.self, since.UnixNano(), func(u folder.Undone) { report = append(report, u) })
		report = folder.SortUndone(report)
		return plan.Drafts, nil
	}))
	return report
}

// robbed returns two members that hold f, a thief who is cut off, and the time of the theft.
func robbed(t *testing.T, text string) (w *world, a, b, thief *node, theft time.Time) {
	w, n := newWorld(t, "a", "b", "thief")
	n[0].write(text)
	w.run(2 * time.Second)
	w.isolate(n[2])
	return w, n[0], n[1], n[2], w.now
}

// Walking the 80 million versions that it lists would outlast the test.
func TestCheckpointOfInventedChainsWedgesNobody(t *testing.T) {
	t.Parallel()
	w, a, b, thief, _ := robbed(t, "f0")
	thief.claim(a, 20_000)
	a.evict(thief)
	w.run(10 * lossDelay)
	a.remove("f")
	a.write("f1")
	w.checkpoint(a)
	w.wantEverywhere([]*node{a, b}, "f1")
}

func TestOneMembersCheckpointsAreFew(t *testing.T) {
	w, a, b, thief, _ := robbed(t, "f0")
	for range 40 {
		thief.claim(a, 1)
	}
	if n := len(a.checkpoints.ids); n == 0 || n > 16 {
		t.Fatalf("it keeps %d checkpoints", n)
	}
	a.evict(thief)
	w.run(20 * lossDelay)
	if len(a.checkpoints.ids) != 1 || !slices.Equal(a.checkpoints.ids, b.checkpoints.ids) {
		t.Errorf("the survivors have %d and %d checkpoints, not the same one", len(a.checkpoints.ids), len(b.checkpoints.ids))
	}
}

func TestReportOfInventedForksIsBounded(t *testing.T) {
	t.Parallel()
	w, a, b, thief, _ := robbed(t, "f0")
	report := func(chains int) error {
		tips := inventedChains(chains)
		for i := range tips {
			tips[i].Closed = true
		}
		return thief.say(a, func(b []byte) []byte { return protocol.AppendNews(b, &protocol.News{News: copies.News{Tips: tips}}) })
	}
	if report(8193) == nil {
		t.Error("it took more tips than any device sends at once")
	}
	must.Get(0, report(8192))
	a.evict(thief)
	a.write("f1")
	w.run(time.Second)
	b.wantFile("f", []byte("f1"))
}

func TestBareHeaderCalledSyncedDoesNotStopCheckpoints(t *testing.T) {
	w, a, b, thief, _ := robbed(t, "f0")
	var v forgery
	v.Replaces = []causal.Ref{must.Get(a.archive.tree.Lookup("f")).Version.Ref()}
	bare := thief.forged(protocol.Notes{Synced: true}, v)
	must.Get(0, errors.Join(thief.say(a, bare), thief.say(b, bare)))
	a.evict(thief)
	w.run(10 * lossDelay)
	if a.checkpoints.compute() == nil {
		t.Errorf("no checkpoint can be made: %v is waiting", a.archive.tree.Waiting)
	}
	w.wantEverywhere([]*node{a, b}, "f0")
}

func TestThiefsDuplicateDoesNotTakeTheOriginalWithIt(t *testing.T) {
	for range 8 { // Which of the two is kept goes by their chains' random ids.
		text := "f" + string(random(8<<10))
		w, a, b, thief, theft := robbed(t, text)
		ref, _ := must2(w.codec.Write(thief.Lease(lane.Urgent), bytes.NewReader([]byte(text))))
		v := forged(1, "f", ref)
		v.Time, v.Mode = w.now.UnixNano(), must.Get(a.archive.tree.Lookup("f")).Mode
		thief.plant(a, [][]byte{must.Get(thief.stock.Append(nil, ref.ID))}, v)
		w.run(5 * time.Second)
		a.evict(thief)
		w.run(time.Second)
		b.undo(thief, theft)
		w.wantEverywhere([]*node{a, b}, text)
	}
}

func must2[A, B any](a A, b B, err error) (A, B) { return must.Get(a, err), b }

func TestRepetitiveContentIsNotComparedToItsEnd(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a")
	lease, block := n[0].Lease(lane.Bulk), bytes.Repeat([]byte{1}, 256<<10)
	defer lease.Release()
	repeated := func(times int) *folder.Version {
		base, _ := must2(w.codec.Write(lease, bytes.NewReader(bytes.Repeat(block, 3))))
		ref, _ := must2(w.codec.Write(lease, bytes.NewReader(bytes.Repeat(block, times)), base))
		return &folder.Version{Meta: folder.Meta{Content: ref}}
	}
	for times, want := range map[int]bool{3: true, 1024: false} {
		a, b := repeated(times), repeated(times)
		n[0].mu.Do(func() {
			if sameBytes(n[0].Replica, a, b) != want {
				t.Errorf("repeated %d times: compared is not %v", times, want)
			}
		})
	}
}

func TestStatedSizesDoNotStopCollection(t *testing.T) {
	_, a, _, thief, _ := robbed(t, "f0")
	for i := range byte(8) {
		thief.plant(a, nil, forged(1+i, string('A'+rune(i)), content.Ref{Size: content.MaxSize}))
	}
	if a.collector.Claimed < 0 {
		t.Errorf("versions have claimed %d bytes", a.collector.Claimed)
	}
}

func crowd(n int) (versions []forgery) {
	for i := range n {
		v := forged(0, "crowded", content.Ref{Size: int64(1 + i)})
		v.File = folder.FileID(random(16))
		versions = append(versions, v)
	}
	return versions
}

func TestEvictionDoesNotWaitForTheEndOfAFrame(t *testing.T) {
	_, a, _, thief, _ := robbed(t, "f0")
	const sent = 8 * step
	evicted := make(chan struct{})
	first := true
	defer a.Watch(func(folder.DirID, string) {
		if first {
			first = false
			go func() { defer close(evicted); a.evict(thief) }()
		}
		for !a.mu.Waiting() && a.log.Live(thief.self) {
			time.Sleep(time.Millisecond) // until the eviction wants the lock
		}
	})()
	_ = thief.say(a, thief.forged(protocol.Notes{}, crowd(sent)...)) // The eviction may end the session.
	<-evicted
	if files := a.Status().Files; files > sent {
		t.Errorf("all %d versions were entered before the eviction", sent)
	}
}

func TestCarrierThatReplacesItselfHoldsUpNothing(t *testing.T) {
	w, a, b, thief, _ := robbed(t, "f0")
	w.isolate(b)
	first := must.Get(a.archive.tree.Lookup("f")).Dot
	receipt := a.write("f1")
	v := forged(1, "f", content.Ref{})
	v.Author, v.Seq, v.Replaces = thief.self, 1, []causal.Ref{receipt.Versions[0].Ref()}
	itself := causal.Dot{Chain: causal.ChainOf(v.Author, v.Nonce), Seq: 1}
	v.SetOrigin(&folder.Origin{Place: folder.Cut{N: 1}, Went: 1, By: folder.Removal{Dot: itself, Authors: []circle.DeviceID{thief.self}}})
	thief.plant(a, nil, v)
	w.run(time.Second)
	a.wantLevel(receipt, Synced, false)
	if a.archive.retains(first) {
		t.Error("f0 is kept for a replacement that will never be synced")
	}
}

func TestEchoThatAThiefHasEndedIsUndone(t *testing.T) {
	w, a, b, thief, theft := robbed(t, "f0")
	original := must.Get(a.archive.tree.Lookup("f")).Version
	thief.callForked(a, original.Dot)
	w.run(5 * time.Second)
	for _, n := range []*node{a, b} { // as happens at once to a duplicate
		n.mu.Do(func() { n.historian.expire(n.archive.tree.Get(original.Dot)) })
	}
	var v forgery
	v.Strike, v.Time, v.Replaces = true, w.now.UnixNano(), []causal.Ref{original.Ref()}
	thief.plant(a, nil, v)
	a.evict(thief)
	w.run(5 * time.Second)
	if left := b.texts(); left != nil {
		t.Fatalf("the strike has left %q", left)
	}
	b.undo(thief, theft)
	w.wantEverywhere([]*node{a, b}, "f0")
}

// callForked tells another node that a dot's chain has forked.
func (n *node) callForked(to *node, d causal.Dot) {
	must.Get(0, n.say(to, func(b []byte) []byte {
		return protocol.AppendNews(b, &protocol.News{News: copies.News{Tips: causal.Frontier{{Dot: d, Closed: true}}}})
	}))
}

// Only a hears the changes. b hears a's repeats, or a's repeats of those.
func TestChangeThatAForkHadRestatedIsStillTheThiefs(t *testing.T) {
	aim := func(n *node, v *forgery) {
		v.Replaces = []causal.Ref{must.Get(n.archive.tree.Lookup("f")).Version.Ref()}
	}
	for name, change := range map[string]func(thief, a *node){
		"an edit":                  func(thief, _ *node) { thief.write("f1") },
		"two edits":                func(thief, _ *node) { thief.write("f1", "f2") },
		"a deletion":               func(thief, _ *node) { thief.remove("f") },
		"an edit, then a deletion": func(thief, _ *node) { thief.write("f1"); thief.remove("f") },
		"an edit put down to the owner": func(thief, a *node) {
			v := forgery{Meta: must.Get(a.archive.tree.Lookup("f")).Meta}
			v.Time, v.Content = a.w.now.UnixNano(), content.Ref{}
			v.SetOrigin(&folder.Origin{Author: a.self, Time: 1})
			aim(a, &v)
			thief.plant(a, nil, v)
		},
		"a deletion put down to a crowd": func(thief, a *node) {
			var v forgery
			v.Strike, v.Repeats = true, &causal.Repeat{Time: a.w.now.UnixNano()}
			for range causal.MaxRepeaters {
				v.Repeats.Authors = append(v.Repeats.Authors, circle.DeviceID(random(32)))
			}
			aim(a, &v)
			thief.plant(a, nil, v)
		},
	} {
		for forks := 1; forks <= 2; forks++ {
			t.Run(fmt.Sprint(name, "/", forks), func(t *testing.T) {
				w, a, b, thief, theft := robbed(t, "f0")
				w.isolate(b)
				w.connect(a, thief)
				before := a.archive.log.Frontier.Dots()
				change(thief, a)
				w.run(time.Second)
				w.isolate(thief)
				for range forks {
					for _, s := range a.archive.log.Frontier.Dots().Minus(before) {
						thief.callForked(a, s.First())
					}
					a.mu.Do(func() { must.Get(0, a.reconciler.restate()) })
				}
				a.evict(thief)
				w.connect(a, b)
				w.run(5 * time.Second)
				if slices.Contains(b.texts(), "f0") {
					t.Fatal("the change has not reached b")
				}
				if got := b.undo(thief, theft); !slices.Equal(got, []folder.Undone{{Path: "f", Action: folder.Restored}}) {
					t.Errorf("undo reports %v", got)
				}
				w.wantEverywhere([]*node{a, b}, "f0")
			})
		}
	}
}
