package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/contact"
	"lockbox/internal/rules/envelope"
	"lockbox/test/scan"
)

func (n *node) wantWrappedForMembers() {
	n.w.t.Helper()
	must.Get(0, scan.Home(n.cfg.Disk, func(s scan.Envelope) {
		if !s.Table.Matches(n.Log()) || len(s.Envelope.Wraps) != len(s.Table.Recipients)*envelope.WrapSize {
			n.w.t.Fatalf("%s has an envelope for %d recipients in epoch %s", s.File, len(s.Table.Recipients), s.Table.Epoch)
		}
	}))
}

func TestStalePushIsRefusedThenSentAgain(t *testing.T) {
	w, n := newWorld(t, "a", "stale", "lost")
	w.isolate(n[2])
	var receipts []*Receipt
	for i := range 300 {
		receipts = append(receipts, n[1].put(fmt.Sprint("f", i), random(50)))
	}
	n[0].evict(n[2])
	// The push crosses the news of the eviction.
	ends := w.between(n[0], n[1]).ends
	must.Get(0, ends[1].Receive(lane.Urgent, ends[0].Next(lane.Urgent, nil)))
	if s := n[0].Status(); s.Refused != 1 || s.Files != 0 {
		t.Fatalf("status %+v, want one refusal and no file", s)
	}
	w.run(time.Second)
	for _, receipt := range receipts {
		n[1].wantLevel(receipt, Synced, true)
	}
	if n[0].Log().Epoch() != n[1].Log().Epoch() || n[0].Status().Files != 300 {
		t.Errorf("status %+v, want 300 files and one epoch", n[0].Status())
	}
	n[0].wantWrappedForMembers()
	n[1].wantWrappedForMembers()
}

func TestEvictionResetsLinksWithUnconfirmedWraps(t *testing.T) {
	w, n := newWorld(t, "a", "busy", "idle", "lost")
	busy, idle := w.between(n[0], n[1]), w.between(n[0], n[2])
	n[0].put("file", random(50))
	if busy.ends[1].Next(lane.Urgent, nil) == nil {
		t.Fatal("no push was ready")
	}
	n[0].evict(n[3])
	if !busy.reset || idle.reset {
		t.Errorf("reset: the link with a push in it %v, the idle one %v", busy.reset, idle.reset)
	}
}

func TestEvictedDeviceGetsItsRemovalAndNothingElse(t *testing.T) {
	w, n := newWorld(t, "a", "b", "lost")
	w.isolate(n[2])
	n[2].put("by the thief", random(50))
	n[0].evict(n[2])
	n[0].put("secret", random(50))
	w.run(time.Second)
	w.connectAll()
	if s := n[2].Status(); s.State != "evicted" || n[2].events[EnvelopeAccepted] != 0 || n[0].Status().Files != 1 {
		t.Errorf("the evicted device has status %+v and accepted %d envelopes", s, n[2].events[EnvelopeAccepted])
	}
	if _, err := n[2].read("by the thief"); !errors.Is(err, ErrRemoved) {
		t.Errorf("a read there gave %v", err)
	}
}

func TestRewrapLeavesNoOldWrapAndTouchesNoBody(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b", "lost")
	for i := range 2500 {
		n[0].put(fmt.Sprint("f", i%2000), random(50))
	}
	w.run(time.Second)
	var old [][]byte
	must.Get(0, scan.Home(n[1].cfg.Disk, func(s scan.Envelope) { old = append(old, slices.Clone(s.Envelope.Wraps[12:44])) }))
	bodies := must.Get(os.ReadFile(n[1].storeFiles("chunks/*.pack")[0]))
	before := n[1].Status().BytesReceived

	w.isolate(n[2])
	n[0].evict(n[2])
	w.run(time.Second)
	n[0].wantWrappedForMembers()
	n[1].wantWrappedForMembers()
	for _, name := range n[1].storeFiles("*/*") {
		data := must.Get(os.ReadFile(name))
		for i := 0; i < len(old); i += 50 {
			if bytes.Contains(data, old[i]) {
				t.Fatalf("%s still has an old wrap", name)
			}
		}
	}
	if s := n[1].Status(); s.StaleEnvelopes != 0 || s.Files != 2000 || s.BytesReceived-before > 5000 {
		t.Errorf("status %+v, having received %d bytes before", s, before)
	}
	if !bytes.Equal(bodies, must.Get(os.ReadFile(n[1].storeFiles("chunks/*.pack")[0]))) {
		t.Error("a pack changed")
	}
}

func TestWrapsMustMatchTheMembers(t *testing.T) {
	w, n := newWorld(t, "a", "b", "lost")
	oldLog := n[0].Log()
	w.isolate(n[2])
	n[0].evict(n[2])
	w.run(time.Second)
	w.between(n[0], n[1]).frozen = true
	stored := n[1].stored(n[1].put("file", nil))

	current, stale := must.Get(envelope.NewWrapper(n[1].Log(), n[1].cfg.Sign)), must.Get(envelope.NewWrapper(oldLog, n[1].cfg.Sign))
	for name, c := range map[string]struct {
		wrapper *envelope.Wrapper
		spoil   func(*envelope.Envelope)
	}{
		"a table of the old epoch": {stale, func(*envelope.Envelope) {}},
		"an extra wrap":            {current, func(e *envelope.Envelope) { e.Wraps = append(e.Wraps, e.Wraps[:envelope.WrapSize]...) }},
		"wraps that do not open":   {current, func(e *envelope.Envelope) { clear(e.Wraps) }},
		"a wrong signature":        {current, func(e *envelope.Envelope) { e.Proof = make([]byte, len(e.Proof)) }},
	} {
		it := stored
		must.Get(0, n[1].archive.wrap(c.wrapper, &it, EnvelopeSent, n[0].self))
		c.spoil(&it.Envelope)
		frame := protocol.AppendEnvelope(protocol.AppendTable(protocol.BeginData(nil, n[0].Log().Epoch()), c.wrapper.Signed), it.Envelope, protocol.Notes{})
		s := n[0].Connect(n[1].self, new(pipe))
		n[0].HubAnswered(true)
		protocol.Counts{Seq: 1}.Stamp(frame)
		if err := s.Receive(lane.Urgent, frame); err == nil || n[0].Status().Files != 0 {
			t.Errorf("%s: the push was taken, with error %v", name, err)
		}
	}
}

func TestAFrameStagedAheadMustOpenUnderTheTableOfItsTurn(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	w.between(n[0], n[1]).frozen = true
	it := n[1].stored(n[1].put("file", nil))
	first, second := must.Get(envelope.NewWrapper(n[1].Log(), n[1].cfg.Sign)), must.Get(envelope.NewWrapper(n[1].Log(), n[1].cfg.Sign))
	must.Get(0, n[1].archive.wrap(first, &it, EnvelopeSent, n[0].self))
	s := n[0].Connect(n[1].self, new(pipe))
	n[0].HubAnswered(true)
	begin := func() []byte { return protocol.BeginData(nil, first.Epoch) }
	stage := func(seq uint32, frame []byte) func() error {
		protocol.Counts{Seq: seq}.Stamp(frame)
		return s.Stage(lane.Bulk, frame)
	}
	must.Get(0, stage(1, protocol.AppendTable(begin(), first.Signed))())
	change := stage(2, protocol.AppendTable(begin(), second.Signed))
	push := stage(3, protocol.AppendEnvelope(begin(), it.Envelope, protocol.Notes{}))
	must.Get(0, change())
	if err := push(); !errors.Is(err, envelope.ErrNotRecipient) || n[0].Status().Files != 0 {
		t.Errorf("the push was taken, with error %v", err)
	}
}

func TestNewSessionWaitsForTheDeviceToAskAround(t *testing.T) {
	w, n := newWorld(t, "stale", "b", "thief")
	for _, node := range n {
		w.isolate(node)
	}
	n[1].evict(n[2])
	n[0].put("secret", random(50))
	w.run(time.Second)
	w.dialsHang = true
	w.connect(n[0], n[2])
	w.run(contact.AskTime / 2)
	w.connect(n[0], n[1])
	w.run(time.Second)
	if sent := n[2].events[EnvelopeAccepted]; sent != 0 || n[1].Status().Files != 1 {
		t.Errorf("the thief got %d envelopes, and the member %d files", sent, n[1].Status().Files)
	}
}

func TestAThiefGetsNothingWhileASlowMemberIsOnItsWay(t *testing.T) {
	for name, c := range map[string]struct {
		answers bool
		delay   time.Duration
	}{"far away": {false, 1500 * time.Millisecond}, "frozen": {true, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "stale", "b", "thief")
			for _, node := range n {
				w.isolate(node)
			}
			n[1].evict(n[2])
			n[0].put("secret", random(50))
			w.run(time.Second)
			w.dialsHang = true
			if w.connect(n[0], n[2]); c.answers {
				n[0].DialAnswered(n[1].self, time.Millisecond)
			}
			w.run(c.delay)
			w.connect(n[0], n[1])
			w.run(time.Second)
			if sent := n[2].events[EnvelopeAccepted]; sent != 0 || n[1].Status().Files != 1 {
				t.Errorf("the thief got %d envelopes, and the member %d files", sent, n[1].Status().Files)
			}
		})
	}
}
