package replica

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/sidecar"
)

// headerOnly has author save a large file, of which to gets the header and no content.
// It leaves author cut off from all.
func headerOnly(author, to *node, name string) (text string) {
	w := author.w
	w.isolate(author)
	w.connect(author, to).urgentOnly = true
	w.run(time.Second)
	text = name + string(random(3<<20))
	author.write(text)
	w.run(time.Second)
	w.isolate(author)
	return text
}

func TestLostRenameBringsBackItsTarget(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	b.write("f0")
	w.run(time.Second)
	headerOnly(author, b, "t")
	b.move("t", "f")
	w.run(time.Second)
	b.evict(author)
	w.wantEverywhere(n[1:], "f0")
}

func TestHalfSentSaveReturnsWithItsAuthor(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	large := headerOnly(author, b, "f")
	w.run(10 * lossDelay)
	b.wantFile("f", []byte("f0"))
	w.wantEverywhere(n, large)
	b.wantNames(1)
}

func TestEarlierVersionReturnsFromTheOnlyDeviceThatHasIt(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	w.isolate(b)
	first := "f" + string(random(3<<20))
	author.write(first)
	w.run(time.Second)
	w.isolate(c)
	headerOnly(author, b, "f")
	b.evict(author)
	w.run(10 * lossDelay)
	b.wantNames(1)
	w.wantEverywhere([]*node{b, c}, first)
}

func TestRefilledDeviceDoesNotServeTheVersionBeforeASyncedOne(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	author.write("f0")
	w.run(time.Second)
	// b is part of the way through a refill.
	b.restart(func() { b.editRecord(func(r *root.Record) { r.Filled = false }) })
	large := "f" + string(random(3<<20))
	receipt := author.write(large)
	w.run(time.Second)
	author.wantLevel(receipt, Synced, true)
	// The author no longer knows of a second copy.
	c.erase("store")
	w.connect(author, c).urgentOnly = true
	w.run(time.Second)
	w.connect(author, b)
	w.stepUntil(func() bool { return b.catchUp.Filled })
	w.isolate(b)
	for range 2 {
		w.run(time.Second)
		if got, err := b.read("f"); string(got) == "f0" || err != nil && !errors.Is(err, ErrNotHere) && !errors.Is(err, ErrCatchingUp) {
			t.Fatalf("read %.2q and %v", got, err)
		}
		b.restart(b.dropIndex)
	}
	w.isolate(c)
	w.wantEverywhere(n, large)
}

func TestSaveThatWasGivenUpIsNotCalledSynced(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	receipt := author.write("f" + string(random(3<<20)))
	w.run(time.Second)
	author.damage(receipt)
	w.connectAll()
	w.run(10 * lossDelay)
	b.wantFile("f", []byte("f0"))
	if author.wantLevel(receipt, Synced, false); !errors.Is(receipt.Err(), ErrLost) {
		t.Errorf("whoever waits is told %v", receipt.Err())
	}
}

func TestGiveUpDoesNotUndoWhatACheckpointRemoved(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		t.Run(fmt.Sprint("deleted ", deleted), func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "away", "author")
			a, b, away, author := n[0], n[1], n[2], n[3]
			a.write("f0")
			w.run(time.Second)
			w.isolate(away)
			w.isolate(author)
			a.write("f1")
			a.write("f2")
			want := []string{"f2"}
			if deleted {
				a.remove("f")
				want = nil
			}
			w.ageHistory()
			w.checkpoint(a)
			w.connect(a, away)
			w.run(5 * time.Second)
			w.connect(b, away)
			headerOnly(author, b, "f")
			b.evict(author)
			w.wantEverywhere(n[:3], want...)
		})
	}
}

func TestTornWriteStaysIgnored(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		t.Run(fmt.Sprint("deleted ", deleted), func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a := n[0]
			a.write("f0")
			w.run(time.Second)
			w.isolate(a)
			a.stalled = true
			sizes := map[string]int64{}
			for _, name := range a.storeFiles("chunks/*.pack") {
				sizes[name] = must.Get(os.Stat(name)).Size()
			}
			a.write("f1")
			a.kill()
			for _, name := range a.storeFiles("chunks/*.pack") {
				must.Get(0, os.Truncate(name, sizes[name]))
			}
			a.open()
			a.stalled = false
			w.run(10 * time.Second)
			a.wantFile("f", []byte("f0"))
			if deleted {
				a.remove("f")
			} else {
				a.write("f2")
			}
			w.run(time.Minute)
			for _, e := range must.Get(a.archive.tree.List("")) {
				if _, err := a.read(e.Path); err != nil {
					t.Errorf("%s is listed: %v", e.Path, err)
				}
			}
		})
	}
}

// The power cut keeps the later of two envelopes. Both come again, and that copy gets a mark.
func TestATornEnvelopeStaysIgnoredOnceItHasComeAgain(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Minute)
	b.stalled, author.inOrder = true, true
	segment := slices.Max(b.storeFiles("index*/*.seg"))
	start := must.Get(os.Stat(segment)).Size()
	w.between(author, b).urgentOnly = true
	author.put("f", random(3<<20))
	w.run(time.Second)
	end := must.Get(os.Stat(segment)).Size()
	later := author.write("g0")
	w.run(time.Second)
	w.isolate(b)
	b.kill()
	data := must.Get(os.ReadFile(segment))
	clear(data[start:end])
	must.Get(0, os.WriteFile(segment, data, 0o600))
	b.open()
	w.connect(author, b).urgentOnly = true
	w.stepUntil(func() bool { return b.committer.has(later.last) })
	b.Do(CommitUrgent) // and no other job, since one would write the segment anew
	b.Do(CommitBulk)
	w.isolate(b)
	b.kill()
	for _, name := range b.storeFiles("index*/table*") { // so that the first segment is replayed once more
		must.Get(0, os.Remove(name))
	}
	b.open()
	if _, err := b.archive.tree.Lookup("g"); err == nil {
		t.Error("a save shows ahead of the one that it follows")
	}
}

func TestEchoOutlivesALostSaveOverItsOriginal(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	d := b.write("f0").Versions[0].Dot
	w.run(time.Second)
	w.isolate(author)
	b.mu.Do(func() {
		b.archive.stranded.Add(d)
		must.Get(0, b.reconciler.restate())
		b.historian.expire(b.archive.tree.Get(d))
	})
	w.run(time.Second)
	headerOnly(author, b, "f")
	if got, err := b.read("f"); err != nil {
		t.Errorf("before the give-up: read %q and %v", got, err)
	}
	b.evict(author)
	w.wantEverywhere(n[1:], "f0")
}

// ageHistory lets all that has been replaced expire.
func (w *world) ageHistory() {
	w.run(time.Second)
	w.now = w.now.Add(folder.DefaultAge + 2*time.Hour)
	w.run(5 * time.Second)
}

// loseHistory is ageHistory with no floor, as on full disks.
func (w *world) loseHistory(holders ...*node) {
	w.run(time.Second)
	for _, n := range holders {
		n.expireAll()
	}
	w.ageHistory()
}

type tightDisk struct {
	disk.FS
	free *int64
}

func (d tightDisk) Space() (int64, int64, error) { return *d.free, 100 << 20, nil }

func TestImportOfAnEvictedDeviceLeavesTheListingWithNoWrite(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	const files = 6000
	lease := author.Lease(lane.Bulk)
	var refs []content.Ref
	var keys []content.Key
	for range files {
		ref, key, err := w.codec.Write(lease, bytes.NewReader(random(2000)))
		refs, keys = append(refs, must.Get(ref, err)), append(keys, key)
	}
	must.Get(author.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
		for i := range files {
			must.Get(0, plan.Put(fmt.Sprint(i), folder.Write{Content: refs[i], Key: keys[i]}))
		}
		return plan.Drafts, nil
	}))
	lease.Release()
	w.run(time.Second)
	w.connect(author, b)
	w.stepUntil(func() bool { return b.archive.tree.Shown.Len() == files })
	w.isolate(author)
	b.evict(author)
	lost := b.Status().Absent
	w.run(time.Minute)
	if s := b.Status(); lost < files/2 || s.Absent > 0 || s.Files != files-lost || len(b.author.written) > 0 {
		t.Errorf("%d were lost; %d are listed, %d of them absent, after %d writes", lost, s.Files, s.Absent, b.author.written.Len())
	}
}

func TestRebuiltIndexOfALoneDeviceDoesNotActOnAnOldGiveUp(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	b.write("f0")
	w.run(time.Second)
	headerOnly(author, b, "f")
	b.evict(author)
	w.run(10 * lossDelay)
	for i := range 30 { // The reinstatement and the first saves after it are thinned out.
		b.write(fmt.Sprint("f", i+1))
		w.run(100 * time.Millisecond)
	}
	b.remove("f")
	w.run(time.Second)
	w.now = w.now.Add(2 * time.Hour)
	w.run(5 * time.Second)
	w.checkpoint(b)
	b.mu.Do(b.rewrapper.compact)
	w.run(2 * snapshotDelay)
	w.wantEverywhere(n[1:])
}

func TestGivenUpSaveReturnsWithAnAuthorThatJoinsAgain(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("late ", late), func(t *testing.T) {
			w, n := newWorld(t, "b", "author")
			b, author := n[0], n[1]
			large := headerOnly(author, b, "f")
			b.evict(author)
			w.run(10 * lossDelay)
			if late {
				w.ageHistory()
			}
			author.restart(func() {
				old := author.cfg.KEM
				author.cfg.Sign, author.cfg.Tenure = newKey(), [8]byte{1}
				author.cfg.KEM = append([]hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().GenerateKey())}, old...)
				log := b.Log()
				log = must.Get(log.Add(must.Get(log.Join(circle.IDOf(author.cfg.Sign), "again", author.cfg.KEM[0].PublicKey().Bytes(), b.self, w.ownerKey())), author.cfg.Sign, b.cfg.Sign, w.owner))
				must.Get(0, b.Merge(log.Since(b.Log().Heads())))
				must.Get(0, sidecar.WriteLog(author.cfg.Disk, log))
			})
			w.wantEverywhere(n, large)
		})
	}
}

func TestChainThatIsCutBackIsPulledAgain(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	first := a.write("f0").Versions[0]
	last := a.write("g0", "h0").Versions[0]
	w.run(time.Second)
	b.mu.Do(func() { b.archive.retract(causal.Tip{Dot: first.Dot, Tag: first.ID.Tag()}) })
	w.run(time.Minute)
	if !b.archive.log.Frontier.Has(last.Dot) {
		t.Error("the headers are not asked for while the link lasts")
	}
	w.wantEverywhere(n, "f0", "g0", "h0")
}
