package replica

import (
	"bytes"
	"crypto/rand"
	"io"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/chunks"
)

// interlude is an empty reader that does something when it is reached.
type interlude func()

func (f interlude) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// measuredStore notes the size of each distinct chunk that is put.
type measuredStore struct {
	content.Store
	sizes *sync.Map
}

func (s *measuredStore) Put(id content.ChunkID, sealed []byte) error {
	s.sizes.Store(id, len(sealed))
	return s.Store.Put(id, sealed)
}

func (s *measuredStore) Batch(fill func(content.Store) error) error {
	return s.Store.(content.Batcher).Batch(func(batch content.Store) error { return fill(&measuredStore{batch, s.sizes}) })
}

// stream saves data, and calls halfway when half of it has been read. It also returns
// the size of the sealed chunks.
func (n *node) stream(path string, data []byte, halfway func()) (_ *Receipt, sealed int) {
	lease := n.Lease(lane.Urgent)
	defer lease.Release()
	var w folder.Write
	err := lease.Stream(func(s content.Store) (_ content.Ref, err error) {
		body := io.MultiReader(bytes.NewReader(data[:len(data)/2]), interlude(halfway), bytes.NewReader(data[len(data)/2:]))
		measured := &measuredStore{s, new(sync.Map)}
		w.Content, w.Key, err = n.w.codec.Write(measured, body)
		for _, size := range measured.sizes.Range {
			sealed += size.(int)
		}
		return w.Content, err
	})
	if err != nil {
		n.w.t.Fatal(err)
	}
	return must.Get(n.Change(lane.Urgent, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
		err := plan.Put(path, w)
		return plan.Drafts, err
	})), sealed
}

func TestLargeFileLeavesWhileItIsWrittenAndOnlyOnce(t *testing.T) {
	w, nodes := newWorld(t, "a", "b")
	a, b := nodes[0], nodes[1]
	p, data := w.between(a, b), random(32<<20)
	receipt, sealed := a.stream("large", data, func() {
		// A collection falls due while no version claims the chunks.
		w.settle()
		b.alarms[Upkeep].Soon()
		b.Do(Upkeep)
		if p.bytes < 4<<20 {
			t.Errorf("only %d bytes left during the write", p.bytes)
		}
	})
	w.settle()
	a.wantLevel(receipt, Synced, true)
	b.wantFile("large", data)
	// Padding adds a share that varies with the data, so the measure is the sealed size.
	if sealed > len(data)+len(data)/40 || p.bytes > sealed+len(data)/1000 {
		t.Errorf("%d bytes were sent for a file of %d, which is %d when sealed", p.bytes, len(data), sealed)
	}
}

func TestEvictionEndsAStreamToTheEvicted(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "lost")
	a, b, lost := nodes[0], nodes[1], nodes[2]
	p, data := w.between(a, lost), random(32<<20)
	before := p.bytes
	a.stream("large", data, func() {
		a.evict(lost)
		w.settle()
	})
	w.settle()
	b.wantFile("large", data)
	if sent := p.bytes - before; sent > content.MaxChunk/4 {
		t.Errorf("%d bytes passed after the eviction", sent)
	}
}

func TestSaveLeavesForOnePeerWhileItIsWrittenAndOnlyOnce(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "c")
	a := nodes[0]
	toB, toC := w.between(a, nodes[1]), w.between(a, nodes[2])
	toB.bytes, toC.bytes = 0, 0
	_, sealed := a.stream("save", random(600_000), func() {
		if w.settle(); max(toB.bytes, toC.bytes) < chunks.StreamFrom/2 || min(toB.bytes, toC.bytes) > 1000 {
			t.Errorf("%d and %d bytes left during the write", toB.bytes, toC.bytes)
		}
	})
	if w.settle(); toB.bytes+toC.bytes < sealed || toB.bytes+toC.bytes > sealed+20_000 {
		t.Errorf("%d and %d bytes were sent for %d", toB.bytes, toC.bytes, sealed)
	}
}

func TestEvictionEndsAStreamOfASmallFileToTheEvicted(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "lost")
	a, b, lost := nodes[0], nodes[1], nodes[2]
	p, data := w.between(a, lost), random(600_000)
	w.between(a, b).ends[0].Close()
	w.between(a, b).reset = true
	w.settle()
	before := p.bytes
	a.stream("save", data, func() { a.evict(lost) })
	w.settle()
	w.connect(a, b)
	w.run(time.Second)
	b.wantFile("save", data)
	if sent := p.bytes - before; sent > content.MaxChunk/4 {
		t.Errorf("%d bytes passed after the eviction", sent)
	}
}

func TestNothingIsPassedOnToAMemberThatTheRelayKnowsToBeEvicted(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "lost")
	a, b, lost := nodes[0], nodes[1], nodes[2]
	w.between(a, lost).frozen = true
	onward := w.between(b, lost)
	onward.frozen = true
	receipt := a.put("save", random(600_000))
	w.run(500 * time.Millisecond)
	a.wantLevel(receipt, Synced, true)
	before := onward.bytes
	b.evict(lost)
	onward.frozen = false
	if w.run(time.Second); onward.bytes-before > content.MaxChunk/4 {
		t.Errorf("%d bytes passed after the eviction", onward.bytes-before)
	}
}

func TestMemberThatTheRouteFailsFetchesForItself(t *testing.T) {
	for _, size := range []int{600_000, 5 << 20} {
		w, nodes := newWorld(t, "a", "b", "c")
		w.between(nodes[1], nodes[2]).frozen = true
		data := random(size)
		nodes[0].put("save", data)
		w.run(3 * time.Second)
		for _, n := range nodes[1:] {
			if s := n.Status(); s.Files != 1 || s.Absent+s.Incoming > 0 {
				t.Errorf("%d bytes: %s has %+v", size, n.name, s)
			}
		}
	}
}

func TestRewrittenLargeFileLeavesTheUrgentLaneFree(t *testing.T) {
	_, nodes := newWorld(t, "a", "b")
	a := nodes[0]
	a.put("large", random(3<<19))
	a.w.settle()
	a.put("large", random(3<<19))
	if frame := a.peers.sessions[0].Next(lane.Urgent, nil); len(frame) == 0 || len(frame) > 16<<10 {
		t.Errorf("the push has %d bytes", len(frame))
	}
}

// A peer has the chunks that left during the write, though its report cannot say so.
func TestLargeSaveResumesOnANewFlow(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"during the write", "before the version leaves", "after a restart"} {
		t.Run(when, func(t *testing.T) {
			w, nodes := newWorld(t, "a", "b")
			a, b := nodes[0], nodes[1]
			first, data := w.between(a, b), random(32<<20)
			var second *pipe
			_, sealed := a.stream("large", data, func() {
				if w.settle(); when == "during the write" {
					w.isolate(a)
					second = w.connect(a, b)
					w.settle()
				}
			})
			if second == nil {
				if first.frozen = true; when == "after a restart" {
					w.settle()
					a.restart(func() {})
				}
				w.isolate(a)
				second = w.connect(a, b)
			}
			w.run(time.Second)
			if s := b.Status(); s.Files != 1 || s.Absent+s.Incoming > 0 {
				t.Errorf("the peer has %+v", s)
			}
			b.wantFile("large", data)
			if first.bytes < 4<<20 || first.bytes+second.bytes > sealed+len(data)/100 {
				t.Errorf("%d and %d bytes were sent for %d", first.bytes, second.bytes, sealed)
			}
		})
	}
}
