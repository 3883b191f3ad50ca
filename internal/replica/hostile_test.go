package replica

import (
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"
	"time"
	"unique"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/disk"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/must"
	"lockbox/internal/protocol"
)

// forge pushes versions that n signs but no honest device would make. One with
// no Meta goes as a stub, and one with no place gets a new line.
func (n *node) forge(to *node, chunks [][]byte, versions ...folder.Version) (err error) {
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
		if v.Author = unique.Make(n.self); v.Place.N == 0 {
			v.Place = folder.Place{Line: folder.NewLine(n.self, v.Run, [8]byte(random(8))), N: 1}
		}
		e := []envelope.Envelope{must.Get(envelope.Seal(n.cfg.Circle, &v, content.Key{1}, rand.Reader))}
		envelope.Sign(n.cfg.Sign, []folder.VersionID{v.ID}, e)
		if e[0].Wraps = must.Get(wrapper.Wrap(v.ID, content.Key{1}, rand.Reader)); v.Kind == folder.Stub {
			e[0] = e[0].Stub()
		}
		send(func(b []byte) []byte { return protocol.AppendEnvelope(b, e[0]) })
	}
	return err
}

func (n *node) plant(to *node, chunks [][]byte, versions ...folder.Version) {
	if err := n.forge(to, chunks, versions...); err != nil {
		n.w.t.Fatal(err)
	}
}

func TestVersionOnAnotherDevicesLineIsRefused(t *testing.T) {
	_, n := newWorld(t, "a", "thief")
	v := folder.Version{Header: n[0].put("f", nil).Versions[0].Header}
	v.Place.N++
	if err := n[1].forge(n[0], nil, v); err == nil || len(n[0].catalog.entries) != 1 {
		t.Errorf("it was taken, with error %v", err)
	}
}

func forged(seq byte, name string, ref content.Ref) folder.Version {
	return folder.Version{
		Header: folder.Header{Seq: uint64(seq), Time: int64(seq)},
		Meta:   folder.Meta{Kind: folder.File, Name: name, Content: ref},
	}
}

// survivors plants versions on one device, evicts their author, and checks that
// the other device comes to hold them too.
func survivors(t *testing.T, chunks [][]byte, versions ...folder.Version) {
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
	var versions []folder.Version
	for i := range byte(15) {
		chunks = append(chunks, random(content.MaxChunk))
		v := forged(1+i, string('a'+rune(i)), content.Ref{ID: content.HashChunk(chunks[i]), Size: 1})
		if i >= 11 { // together these just reach frameTarget, and then overshoot it
			v.Extra = &folder.Extra{Xattrs: map[string][]byte{"x": random([]int{38, 38, 38, 63}[i-11] << 10)}}
			v.Replaces = slices.Repeat([]folder.Place{{Line: folder.LineID{99}, N: math.MaxUint32}}, envelope.MaxReplaces)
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

func TestBorrowedRunDoesNotDelayItsOwner(t *testing.T) {
	w, n := newWorld(t, "a", "b", "thief")
	w.isolate(n[2])
	v := forged(1, "f", content.Ref{})
	v.Run, v.Seq = n[1].author.run, math.MaxUint64
	n[2].plant(n[0], nil, v)
	w.run(time.Second)
	n[1].put("next", []byte("at once"))
	w.settle()
	n[0].wantFile("next", []byte("at once"))
}

// In a quiet folder the last change is long ago, and a version that is never
// shown must not take effect as of then.
func TestStubDoesNotAgeHistory(t *testing.T) {
	w, n := newWorld(t, "a", "thief")
	a, thief := n[0], n[1]
	victim := a.put("victim", []byte("precious")).Versions[0]
	old := thief.put("other", []byte("1")).Versions[0].Place
	thief.put("other", []byte("2"))
	w.run(time.Second)
	w.isolate(thief)
	w.now = w.now.Add(2 * folder.DefaultAge)
	thief.plant(a, nil, folder.Version{Header: folder.Header{Run: thief.author.run, Place: old, Replaces: []folder.Place{victim.Place}}})
	a.evict(thief)
	for _, step := range []struct {
		wait time.Duration
		kept bool
	}{{0, true}, {folder.DefaultAge / 2, true}, {folder.DefaultAge * 2 / 3, false}} {
		w.now = w.now.Add(step.wait)
		w.run(time.Second)
		a.restart(func() {})
		w.run(time.Second)
		if history, _ := a.catalog.tree.At(folder.DirID{}).History("victim"); (len(history) == 1) != step.kept {
			t.Fatalf("%v later, history has %d versions", step.wait, len(history))
		}
	}
}

func TestEvictionDoesNotQueueBehindAStrangersRecords(t *testing.T) {
	_, n := newWorld(t, "a", "b")
	checking, evicted := make(chan struct{}), make(chan struct{})
	go func() {
		_ = n[0].extendLog(func(log *circle.Log) (*circle.Log, error) { // it adds nothing, so cannot fail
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
		if err := disk.WriteFile(a.cfg.Disk, logName, altered); err != nil {
			t.Fatal(err)
		}
	})
	if a.Log().Live(intruder) || !a.Log().Live(a.self) {
		t.Errorf("the members are %v", a.Log().Members())
	}
}

func TestThiefCannotReplaceAnAbsentDevicesLaterEdits(t *testing.T) {
	w, n := newWorld(t, "absent", "b", "thief")
	line := n[0].put("f", []byte("first")).Versions[0].Place.Line
	w.run(time.Second)
	w.isolate(n[0])
	w.isolate(n[2])
	v := forged(1, "f", content.Ref{})
	v.Kind, v.Replaces = folder.Deleted, []folder.Place{{Line: line, N: math.MaxUint32}}
	n[2].plant(n[1], nil, v)
	n[1].evict(n[2])
	n[0].put("f", []byte("second"))
	if last := n[0].put("f", []byte("third")).Versions[0]; len(last.Replaces) > 0 {
		t.Error("each save while away costs a header that is kept for good")
	}
	w.connect(n[0], n[1])
	w.run(2 * time.Second)
	n[0].wantFile("f", []byte("third"))
	n[1].wantFile("f", []byte("third"))
}
