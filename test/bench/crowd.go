package bench

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"lockbox/test/wan"
)

// A transfer is a large file on its way from the first host of a network to the second.
type transfer struct {
	*wan.Net
	circle
	file file
	s    *session
}

// startTransfer begins one that would fill the link for the given time.
func (s *session) startTransfer(link wan.Shape, lasts time.Duration) (*transfer, error) {
	n, err := s.newNet(3, link)
	if err != nil {
		return nil, err
	}
	c, err := s.circleOn(n.Hosts[:2])
	if err != nil {
		return nil, err
	}
	t := &transfer{n, c, s.newFile("film", int(lasts.Seconds()*link.Mbit*1e6/8)), s}
	return t, c[0].save(t.file, "saved")
}

// share watches for a time, and returns the percentage of the link that the
// transfer's own bytes filled. Packets sent twice count once.
func (t *transfer) share(link wan.Shape, over time.Duration) (float64, error) {
	before, errBefore := t.circle[1].status()
	took, err := timed(func() error { return t.s.pause(over) })
	after, errAfter := t.circle[1].status()
	return share(link, after.BytesReceived-before.BytesReceived, took), errors.Join(errBefore, err, errAfter)
}

// finish lifts the limits of the link, and checks what arrives.
func (t *transfer) finish() error {
	t.Reshape(wan.Shape{RTT: 5 * time.Millisecond})
	return inOrder(t.settle, func() error { return t.circle[1].has(t.file) }, t.discard)
}

// saves times small saves on the sending device, and returns their waits.
func (t *transfer) saves(count int) (waits, error) {
	w, err := t.s.inTurn(t.s.smallTree("notes", count), 20*time.Millisecond, t.circle[0].timedSave)
	return w[0], err
}

// transferOverPaths measures how much of a link a transfer uses, and what a
// small save then costs. One of the routers has a bloated buffer.
func transferOverPaths(s *session) error {
	lossy, bloated := officeLink, officeLink
	lossy.Loss, bloated.Buffer = usualLoss, 250*time.Millisecond
	for i, link := range []wan.Shape{lossy, bloated} {
		t, err := s.startTransfer(link, s.lasting(22*time.Second))
		if err != nil {
			return err
		}
		used, err := t.share(link, s.lasting(10*time.Second))
		w, saveErr := t.saves(100)
		name := describe(link) + []string{"", ", 250 ms of buffer"}[i]
		s.record(name+", link filled", "%", used).atLeast(80)
		s.record(name+", 4 KiB save meanwhile, p90", "ms", w.percentile(90)).beside(0, millis(link.Floor(smallSize)))
		if err := errors.Join(err, saveErr, t.finish()); err != nil {
			return err
		}
	}
	return nil
}

// transferInCrowd measures how a transfer shares a link with one CUBIC download,
// behind routers with small, usual and large buffers.
func transferInCrowd(s *session) error {
	link := wan.Shape{RTT: 30 * time.Millisecond, Mbit: 50}
	for _, link.Buffer = range []time.Duration{15 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		t, err := s.startTransfer(link, s.lasting(35*time.Second))
		if err != nil {
			return err
		}
		downloaded, stop, err := download(t.Hosts[2], t.Hosts[1])
		if err != nil {
			return err
		}
		err = s.pause(s.lasting(5 * time.Second))
		downloaded.Store(0)
		used, shareErr := t.share(link, s.lasting(25*time.Second))
		name := fmt.Sprintf("%s, %v of buffer", describe(link), link.Buffer)
		s.record(name+", the transfer's share", "%", used).between(25, 60)
		s.record(name+", the download's share", "%", share(link, downloaded.Load(), s.lasting(25*time.Second)))
		stop()
		if err := errors.Join(err, shareErr, t.finish()); err != nil {
			return err
		}
	}
	return nil
}

// transferAsRateDrops cuts the link to a tenth, and looks two seconds later. A
// transfer that has followed fills the link, and leaves no queue before a save.
func transferAsRateDrops(s *session) error {
	slow := officeLink
	slow.Mbit /= 10
	t, err := s.startTransfer(officeLink, s.lasting(8*time.Second))
	if err != nil {
		return err
	}
	err = s.pause(s.lasting(3 * time.Second))
	t.Reshape(slow)
	err = errors.Join(err, s.pause(2*time.Second))
	w, saveErr := t.saves(20)
	used, shareErr := t.share(slow, s.lasting(8*time.Second))
	s.record("2 s after a drop to 10 Mbit/s, 4 KiB save, p90", "ms", w.percentile(90)).beside(0, millis(slow.Floor(smallSize))).timesFloor(2)
	s.record("after it, link filled", "%", used).atLeast(80)
	return errors.Join(err, saveErr, shareErr, t.finish())
}

// lasting applies the scale to a time.
func (s *session) lasting(d time.Duration) time.Duration { return time.Duration(float64(d) * s.Scale) }

// connect returns the two ends of a TCP connection that the second host makes to the first.
func connect(from, to *wan.Host) (server, client net.Conn, err error) {
	var l net.Listener
	if err := from.Do(func() (err error) { l, err = net.Listen("tcp", from.IP+":0"); return err }); err != nil {
		return nil, nil, err
	}
	defer l.Close()
	if err := to.Do(func() (err error) { client, err = net.Dial("tcp", l.Addr().String()); return err }); err != nil {
		return nil, nil, err
	}
	if server, err = l.Accept(); err != nil {
		return nil, nil, errors.Join(err, client.Close())
	}
	return server, client, nil
}

// download keeps one TCP connection busy until stop, and counts what arrives.
func download(from, to *wan.Host) (arrived *atomic.Int64, stop func(), err error) {
	server, client, err := connect(from, to)
	if err != nil {
		return nil, nil, err
	}
	arrived = new(atomic.Int64)
	go func() {
		for block, err := make([]byte, 1<<16), error(nil); err == nil; {
			_, err = server.Write(block)
		}
	}()
	go func() {
		for err := error(nil); err == nil; {
			var n int64
			n, err = io.CopyN(io.Discard, client, 1<<14)
			arrived.Add(n)
		}
	}()
	return arrived, func() { _ = errors.Join(client.Close(), server.Close()) }, nil
}
