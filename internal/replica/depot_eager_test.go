package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/parcel"
)

// helloAlone has a device send its hello, and take all that the depot answers to that.
func (w *town) helloAlone(n *node) *line {
	l := w.dial(n)
	l.frozen = [lane.Count]bool{true, true}
	l.send(lane.Urgent)
	for frames := l.pull(l.conns[lane.Urgent]); frames != nil; frames = l.pull(l.conns[lane.Urgent]) {
		if err := l.session.ReceiveAll(lane.Urgent, frames); err != nil {
			w.t.Fatal(err)
		}
	}
	return l
}

// nextFrames returns what a session has to say on both lanes, none of which reaches the depot.
func (l *line) nextFrames() (frames []parcel.Frame) {
	for on := range lane.Count {
		var codec parcel.Codec
		for b := l.session.Next(on, nil); b != nil; b = l.session.Next(on, nil) {
			f, _ := codec.Parse(b)
			frames = append(frames, f)
		}
	}
	return frames
}

func TestAHelloIsAnsweredWithTheParcelsAndTheNewestChunks(t *testing.T) {
	w, n := newTown(t, "a", "b")
	var saves []func()
	files := map[string][]byte{}
	for i := range 5 {
		name := fmt.Sprint("f", i)
		files[name] = random(100_000)
		saves = append(saves, func() { n[0].put(name, files[name]) })
	}
	w.visit(n[0], saves...)
	n[1].reboot()
	l := w.helloAlone(n[1])
	for _, f := range l.nextFrames() {
		if get, ok := f.(*parcel.Get); ok && len(get.Heads)+len(get.Parcels) > 0 {
			t.Errorf("the device still asks for %+v", get)
		}
	}
	if l.down > 300_000 {
		t.Errorf("%d bytes came unasked", l.down)
	}
	l.hangUp()
	w.run(time.Second)
	n[1].wantFile("f4", files["f4"])
	if s := n[1].Status(); s.Files != 5 || s.Absent != 3 {
		t.Errorf("%d files, of which %d are absent", s.Files, s.Absent)
	}
	w.visit(n[1])
	for name, data := range files {
		n[1].wantFile(name, data)
	}
	w.wantParcels(0)
}

func TestNothingComesUnaskedThatADeviceIsUnlikelyToWant(t *testing.T) {
	w, n := newTown(t, "a", "cache", "metered", "collected")
	w.visit(n[0], func() { n[0].put("f", random(100_000)) })
	w.visit(n[3])
	n[1].reboot(func() { n[1].cfg.CacheSize = 1 << 20 })
	n[2].SetMetered(true)
	n[3].reboot()
	n[0].reboot()
	for _, n := range n {
		l := w.helloAlone(n)
		l.hangUp()
		if l.down > 20_000 {
			t.Errorf("%s was sent %d bytes", n.name, l.down)
		}
	}
}

func TestAParcelThatComesInVainIsDropped(t *testing.T) {
	w, n := newTown(t, "a", "b")
	data := random(2 << 20)
	w.visit(n[0], func() { n[0].put("f", data) })
	w.helloAlone(n[1]).hangUp() // It has the header, and has signed for nothing.
	w.run(time.Second)
	n[1].reboot()
	w.visit(n[1])
	n[1].wantFile("f", data)
	w.wantParcels(0)
}

func TestADepotMayNotSendWhatAHelloDidNotAskFor(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.oldHub = true
	coming := new(parcel.Codec).Append(nil, &parcel.Coming{Chunks: 1})
	if err := w.dial(n[0]).session.Receive(lane.Urgent, coming); !errors.Is(err, errUnasked) {
		t.Errorf("that gave %v", err)
	}
}

func TestNoListingFollowsAComingOnceItsCallerIsEvicted(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.visit(n[0], func() { n[0].put("f", random(1000)) })
	l := w.dial(n[1])
	l.frozen = [lane.Count]bool{true, true}
	l.send(lane.Urgent)
	next := func() parcel.Frame { f, _ := new(parcel.Codec).Parse(l.conns[lane.Urgent].Pull()); return f }
	if _, ok := next().(*parcel.Coming); !ok {
		t.Fatal("the first frame is no Coming")
	}
	n[0].evict(n[1])
	w.depot.SetLog(n[0].Log())
	f := next()
	if _, refused := f.(*parcel.Refusal); !refused {
		t.Errorf("it is then sent a %T", f)
	}
}
