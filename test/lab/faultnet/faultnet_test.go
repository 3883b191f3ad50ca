package faultnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/wan"
)

// The tests give times only lower bounds, which a busy machine cannot break.

type world struct {
	*testing.T
	sw     *Switch
	circle *plan.Circle
}

func newWorld(t *testing.T, link plan.Link, faults ...plan.Fault) *world {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	c := &plan.Circle{Founders: 3, Devices: 3, Faults: faults}
	sw := &Switch{
		Plan:   &plan.Plan{Workload: &plan.Workload{Link: link}, Circles: []*plan.Circle{c}},
		Clock:  plan.NewClock(),
		Locate: func(Party) string { return socket.Addr().String() },
	}
	packets, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(socket.Addr().(*net.TCPAddr).AddrPort()))
	if err != nil || sw.ServePackets(packets) != nil {
		t.Fatal("cannot serve datagrams:", err)
	}
	t.Cleanup(func() { _ = packets.Close() })
	go func() { _ = sw.Serve(socket) }()
	return &world{t, sw, c}
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) host(slot int) *Host { return w.sw.Host(Device(0, slot)) }

func (w *world) connect(from, to *Host) (near, far net.Conn) {
	l, err := to.Listen("")
	w.must(err)
	defer l.Close()
	near, err = from.Dial(w.Context(), l.Addr().String())
	w.must(err)
	far, err = l.Accept()
	w.must(err)
	if far.RemoteAddr().String() != near.LocalAddr().String() {
		w.Errorf("the listener sees %v, not %v", far.RemoteAddr(), near.LocalAddr())
	}
	w.Cleanup(from.Kill)
	w.Cleanup(to.Kill)
	return near, far
}

func TestBytesArriveWholeAfterTheDelay(t *testing.T) {
	w := newWorld(t, plan.Link{RTTMillis: 100})
	near, far := w.connect(w.host(0), w.host(1))
	w.sw.Clock.Start(time.Now())
	sent := w.circle.Bytes(1, 3*window)
	go func() {
		_, _ = near.Write(sent)
		_ = near.Close()
	}()
	got, err := io.ReadAll(far)
	if err != nil || !bytes.Equal(got, sent) || w.sw.Clock.Now() < 50*time.Millisecond {
		t.Errorf("got %d of %d bytes after %v: %v", len(got), len(sent), w.sw.Clock.Now(), err)
	}
}

func TestTheCapIsSharedEachWay(t *testing.T) {
	for _, upload := range []bool{true, false} {
		link := plan.Link{Mbit: 40}
		w := newWorld(t, link)
		const size = 500_000
		centre := w.host(0)
		var all sync.WaitGroup
		var ends [][2]net.Conn
		for slot := 1; slot <= 2; slot++ {
			from, to := w.connect(centre, w.host(slot))
			if !upload {
				from, to = to, from
			}
			ends = append(ends, [2]net.Conn{from, to})
		}
		w.sw.Clock.Start(time.Now())
		for _, end := range ends {
			all.Go(func() { _, _ = end[0].Write(make([]byte, size)) })
			all.Go(func() { _, _ = io.ReadFull(end[1], make([]byte, size)) })
		}
		all.Wait()
		if took, least := w.sw.Clock.Now(), link.Transfer(2*size)*9/10; took < least {
			t.Errorf("upload %t: two transfers took %v, under %v", upload, took, least)
		}
	}
}

func TestAPartitionIsSilent(t *testing.T) {
	w := newWorld(t, plan.Link{}, plan.Fault{Do: plan.Partition, On: 0, To: time.Hour})
	cutOff := w.host(0)
	near, far := w.connect(cutOff, w.host(1))
	w.sw.Clock.Start(time.Now())
	_, err := near.Write([]byte("lost"))
	w.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := cutOff.Dial(ctx, Device(0, 1).Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a dial gave %v", err)
	}
	cutOff.Kill()
	w.must(far.SetReadDeadline(time.Now().Add(100 * time.Millisecond)))
	if n, err := far.Read(make([]byte, 4)); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%d bytes and %v crossed the partition", n, err)
	}
}

func TestHeldBytesArriveAfterTheHeal(t *testing.T) {
	const heal = 300 * time.Millisecond
	w := newWorld(t, plan.Link{}, plan.Fault{Do: plan.Offline, On: 1, To: heal})
	near, far := w.connect(w.host(0), w.host(1))
	w.sw.Clock.Start(time.Now())
	_, err := near.Write([]byte("late"))
	w.must(errors.Join(err, near.Close()))
	if got, err := io.ReadAll(far); string(got) != "late" || w.sw.Clock.Now() < heal {
		t.Errorf("got %q, %v at %v", got, err, w.sw.Clock.Now())
	}
}

func TestAResetDiscardsWhatHasNotLeft(t *testing.T) {
	w := newWorld(t, plan.Link{})
	near, far := w.connect(w.host(0), w.host(1))
	w.sw.Plan.Link.RTTMillis = 600_000
	w.sw.Clock.Start(time.Now())
	_, err := near.Write([]byte("stale"))
	w.must(errors.Join(err, near.(*conn).SetLinger(0), near.Close()))
	if got, _ := io.ReadAll(far); len(got) > 0 {
		t.Errorf("got %q", got)
	}
}

func TestOnlyMadeUpAddressesCanBeDialled(t *testing.T) {
	w := newWorld(t, plan.Link{})
	own := w.sw.Locate(Desk)
	if _, err := w.host(0).Dial(t.Context(), own); err == nil {
		t.Errorf("dialled the real address %s", own)
	}
}

func TestDatagramsAreDelayedAndSomeLost(t *testing.T) {
	w := newWorld(t, plan.Link{RTTMillis: 100, Loss: 0.5})
	from, err := w.host(0).ListenPacket("")
	w.must(err)
	to, err := w.host(1).ListenPacket("")
	w.must(err)
	began := time.Now()
	for i := range 255 {
		_, err := from.WriteTo([]byte{byte(i)}, to.LocalAddr())
		w.must(err)
	}
	got := make([]byte, 2)
	for range 60 {
		n, sender, err := to.ReadFrom(got)
		if w.must(err); n != 1 || sender.String() != from.LocalAddr().String() || time.Since(began) < 50*time.Millisecond {
			t.Fatalf("%d bytes came from %v after %v", n, sender, time.Since(began))
		}
	}
	if got[0] < 75 {
		t.Errorf("the 60th to arrive was number %d", got[0])
	}
}

func TestDatagramsReachAMachineThatIsGivenByName(t *testing.T) {
	w := newWorld(t, plan.Link{})
	_, port, err := net.SplitHostPort(w.sw.Locate(Desk))
	w.must(err)
	w.sw.Locate = func(Party) string { return net.JoinHostPort("localhost", port) }
	from, err := w.host(0).ListenPacket("")
	w.must(err)
	to, err := w.host(1).ListenPacket("")
	w.must(err)
	_, err = from.WriteTo([]byte("ping"), to.LocalAddr())
	w.must(err)
	defer time.AfterFunc(time.Minute, func() { _ = to.Close() }).Stop()
	if n, _, err := to.ReadFrom(make([]byte, 16)); n != len("ping") {
		t.Errorf("%d bytes came: %v", n, err)
	}
}

func TestABurstOfDatagramsArrivesWholeAndInOrder(t *testing.T) {
	w := newWorld(t, plan.Link{RTTMillis: 20})
	from, err := w.host(0).ListenPacket("")
	w.must(err)
	to, err := w.host(1).ListenPacket("")
	w.must(err)
	defer time.AfterFunc(time.Minute, func() { _ = to.Close() }).Stop()
	packet := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, wan.MaxDatagram-37*i) }
	const count = 40 // They need several bundles.
	for i := range count {
		_, err := from.WriteTo(packet(i), to.LocalAddr())
		w.must(err)
	}
	got := make([]byte, 2*wan.MaxDatagram)
	for i := range count {
		if n, _, err := to.ReadFrom(got); !bytes.Equal(got[:n], packet(i)) {
			t.Fatalf("in place of packet %d came %d bytes of packet %d: %v", i, n, got[0], err)
		}
	}
}
