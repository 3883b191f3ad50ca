package replica

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
)

// A forgery is a version that no honest device would make.
type forgery struct {
	causal.Signed
	folder.Meta
}

// forge pushes versions that n signs. One with no Meta goes as a stub, and one with
// no number starts a chain.
func (n *node) forge(to *node, chunks [][]byte, versions ...forgery) (err error) {
	wrapper := must.Get(envelope.NewWrapper(n.Log(), n.cfg.Sign))
	s := to.Connect(n.self, new(pipe))
	defer s.Close()
	to.HubAnswered(true)
	send := func(fill func([]byte) []byte) {
		frame := fill(protocol.AppendTable(protocol.BeginData(nil, wrapper.Epoch), wrapper.Signed))
		protocol.Counts{Seq: s.got[lane.Urgent] + 1}.Stamp(frame)
		err = errors.Join(err, s.Receive(lane.Urgent, frame))
	}
	for _, chunk := range chunks {
		send(func(b []byte) []byte {
			return must.Get(protocol.AppendChunk(b, func(b []byte) ([]byte, error) { return append(b, chunk...), nil }))
		})
	}
	for _, v := range versions {
		if v.Seq == 0 {
			v.Author, v.Nonce, v.Seq = n.self, [8]byte(random(8)), 1
		}
		e := []envelope.Envelope{must.Get(envelope.Seal(n.cfg.Circle, &v.Signed, &v.Meta, content.Key{1}, rand.Reader))}
		envelope.Sign(n.cfg.Sign, []folder.VersionID{v.ID}, e)
		if e[0].Wraps = must.Get(wrapper.Wrap(v.ID, content.Key{1}, rand.Reader)); v.Kind == folder.Stub {
			e[0] = e[0].Stub()
		}
		send(func(b []byte) []byte { return protocol.AppendEnvelope(b, e[0], protocol.Notes{Loose: true}) })
	}
	return err
}

func (n *node) plant(to *node, chunks [][]byte, versions ...forgery) {
	if err := n.forge(to, chunks, versions...); err != nil {
		n.w.t.Fatal(err)
	}
}

func TestVersionOnAnotherDevicesChainIsRefused(t *testing.T) {
	_, n := newWorld(t, "a", "thief")
	v := forgery{Signed: n[0].stored(n[0].put("f", nil)).Header}
	v.Seq, v.Prev = v.Seq+1, v.ID.Tag()
	if err := n[1].forge(n[0], nil, v); err == nil || n[0].archive.kept().Len() != 1 {
		t.Errorf("it was taken, with error %v", err)
	}
}

func forged(id byte, name string, ref content.Ref) (v forgery) {
	v.Time, v.Meta = int64(id), folder.Meta{Kind: folder.File, File: folder.FileID{id}, Name: name, Content: ref}
	return v
}

// survivors plants versions on one device, evicts their author, and checks that
// the other device comes to hold them too.
func survivors(t *testing.T, chunks [][]byte, versions ...forgery) {
	w, n := newWorld(t, "a", "b", "thief")
	w.isolate(n[1])
	w.isolate(n[2])
	n[2].plant(n[0], chunks, versions...)
	n[0].evict(n[2])
	w.run(time.Second)
	w.connect(n[0], n[1])
	w.run(2 * time.Second)
	for _, n := range n[:2] {
		if s := n.Status(); s.Files != len(versions) || s.Unsynced != 0 {
			t.Errorf("%d of %d files, %d unsynced", s.Files, len(versions), s.Unsynced)
		}
	}
}

func TestFalseSizesDoNotOverfillAFrame(t *testing.T) {
	var chunks [][]byte
	var versions []forgery
	for i := range byte(15) {
		chunks = append(chunks, random(content.MaxChunk))
		v := forged(1+i, string('a'+rune(i)), content.Ref{ID: content.HashChunk(chunks[i]), Size: 1})
		if i >= 11 { // together these just reach frameTarget, and then overshoot it
			v.Extra = &folder.Extra{Xattrs: map[string][]byte{"x": random([]int{38, 38, 38, 63}[i-11] << 10)}}
			v.Replaces = slices.Repeat([]causal.Ref{{Dot: causal.Dot{Chain: causal.ChainID{99}, Seq: causal.MaxSeq}}}, causal.MaxRefs)
		}
		versions = append(versions, v)
	}
	// Small chunks fill whatever room the large ones leave.
	for i := range byte(15) {
		chunks = append(chunks, random(5<<10))
		v := forged(100+i, string('A'+rune(i)), content.Ref{ID: content.HashChunk(chunks[15+i]), Size: 1})
		v.Time = 0
		versions = append(versions, v)
	}
	survivors(t, chunks, versions...)
}

func TestChunkNamedByANearMissDoesNotSplitTheCircle(t *testing.T) {
	chunk := random(100)
	id := content.HashChunk(chunk)
	id[len(id)-1]++
	survivors(t, [][]byte{chunk}, forged(1, "f", content.Ref{ID: id, Size: 1}))
}

func TestBorrowedNonceDoesNotDelayItsOwner(t *testing.T) {
	w, n := newWorld(t, "a", "b", "thief")
	w.isolate(n[2])
	v := forged(1, "f", content.Ref{})
	v.Author, v.Nonce, v.Seq = n[2].self, n[1].stored(n[1].put("first", nil)).Header.Nonce, 1
	n[2].plant(n[0], nil, v)
	w.run(time.Second)
	n[1].put("next", []byte("at once"))
	w.settle()
	n[0].wantFile("next", []byte("at once"))
}

func TestEvictionDoesNotQueueBehindAStrangersRecords(t *testing.T) {
	_, n := newWorld(t, "a", "b")
	checking, evicted := make(chan struct{}), make(chan struct{})
	go func() {
		_ = extendLog(n[0].Replica, func(log *circle.Log) (*circle.Log, error) { // it adds nothing, so cannot fail
			close(checking)
			<-evicted
			return log, nil
		})
	}()
	<-checking
	n[0].evict(n[1])
	close(evicted)
}

func TestLogAlteredOnDiskAdmitsNobody(t *testing.T) {
	w, n := newWorld(t, "a")
	a, intruder := n[0], circle.IDOf(newKey())
	unsigned := must.Get(a.Log().Join(intruder, "intruder", a.cfg.KEM[0].PublicKey().Bytes(), a.self, w.ownerKey()))
	altered := must.Get(a.Log().Restore([][]byte{unsigned.Marshal()})).Marshal()
	a.restart(func() {
		if err := disk.WriteFile(a.cfg.Disk, sidecar.LogName, altered); err != nil {
			t.Fatal(err)
		}
	})
	if a.Log().Live(intruder) || !a.Log().Live(a.self) {
		t.Errorf("the members are %v", a.Log().Members())
	}
}

func TestThiefCannotReplaceAnAbsentDevicesLaterEdits(t *testing.T) {
	w, n := newWorld(t, "absent", "b", "thief")
	first := n[0].put("f", []byte("first")).Versions[0]
	w.run(time.Second)
	w.isolate(n[0])
	w.isolate(n[2])
	var v forgery
	for ref := first.Ref(); ref.Seq < 10; ref.Seq++ {
		v.Strike, v.Replaces = true, append(v.Replaces, ref)
	}
	n[2].plant(n[1], nil, v)
	n[1].evict(n[2])
	n[0].put("f", []byte("second"))
	n[0].put("f", []byte("third"))
	w.connect(n[0], n[1])
	w.run(2 * time.Second)
	n[0].wantFile("f", []byte("third"))
	n[1].wantFile("f", []byte("third"))
}

func TestThiefCannotReplaceAConnectedDevicesLaterEdits(t *testing.T) {
	w, n := newWorld(t, "a", "b", "thief")
	first := n[0].put("f", []byte("first")).Versions[0]
	w.run(time.Second)
	w.between(n[0], n[1]).frozen, w.between(n[0], n[2]).frozen = true, true // Nobody has noticed yet.
	var v forgery
	for ref := first.Ref(); ref.Seq < 10; ref.Seq++ {
		v.Strike, v.Replaces = true, append(v.Replaces, ref)
	}
	n[2].plant(n[1], nil, v)
	if second := n[0].put("f", []byte("second")).last; second.Chain != first.Chain {
		t.Fatal("the thief has not named that place")
	}
	w.between(n[0], n[1]).frozen = false
	w.run(2 * time.Second)
	n[0].wantFile("f", []byte("second"))
	n[1].wantFile("f", []byte("second"))
}
