package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"lockbox/test/paths"
	"lockbox/test/wan"
)

// A contest is what each system is timed on, over a path whose faults are all on the sender's side.
type contest struct {
	name     string
	link     wan.Shape
	saves    []int // sizes
	transfer int
}

// contestTime is when a rival's transfer is cut short, and counted as done.
const contestTime = 160 * time.Second

// onWiFi times saves and a transfer on poor Wi-Fi and on fair.
func onWiFi(s *session) error {
	const ms = time.Millisecond
	var contests []func(*session) error
	for _, link := range []wan.Shape{
		{RTT: 30 * ms, Mbit: 40, Jitter: 25 * ms, Loss: 0.005, Reorder: 0.01},
		{RTT: 30 * ms, Mbit: 40, Jitter: 10 * ms, Loss: 0.002},
	} {
		name := fmt.Sprintf("%s, %v of jitter", describe(link), link.Jitter)
		contests = append(contests, contest{name, link, []int{66_000, 900_000}, s.scaled(20_000_000)}.run)
	}
	return s.sideBySide(contests...)
}

// onDrawnPaths does so on the first of the paths that are kept for judging, with those of their
// faults that a wan.Shape has.
func onDrawnPaths(s *session) error {
	const count, atOnce = 12, 3
	var contests []func(*session) error
	for seed := uint64(1); len(contests) < count; seed += 2 {
		p := paths.Draw(seed)
		link := wan.Shape{RTT: p.RTT, Mbit: p.Mbit, Buffer: p.Buffer, Jitter: p.Jitter, Loss: p.Loss, Reorder: p.Reorder}
		name := fmt.Sprintf("seed %d: %v, %g Mbit/s, %.2g%% loss, %v of jitter, %v of buffer", seed, p.RTT, p.Mbit, 100*p.Loss, p.Jitter, p.Buffer)
		if p.Bucket > 0 {
			link.Policer, name = p.Mbit, name+", policed"
		}
		contests = append(contests, contest{name, link, []int{300_000}, s.scaled(int(p.Mbit * 6e6 / 8))}.run)
	}
	var err error
	for i := 0; i < count && err == nil; i += atOnce {
		err = s.sideBySide(contests[i : i+atOnce]...)
	}
	return err
}

// A result is a system's times in ms: the p90 for each size of save, and then the transfer's.
type result []float64

// run gives each system a network of its own.
func (c contest) run(s *session) error {
	var ours, overTCP, overQUIC, cubic, bbr result
	enter := func(r *result, system func(*session, *wan.Net) (result, error)) func(*session) error {
		return func(s *session) error {
			n, err := c.network(s)
			if err == nil {
				*r, err = system(s, n)
			}
			return err
		}
	}
	systems := []func(*session) error{enter(&ours, c.lockbox), enter(&cubic, c.kernel("cubic")), enter(&bbr, c.kernel("bbr"))}
	if s.Syncthing != "" {
		systems = append(systems, enter(&overTCP, c.syncthing("tcp")), enter(&overQUIC, c.syncthing("quic")))
	}
	if err := s.sideBySide(systems...); err != nil {
		return err
	}
	theirs := func(i int) float64 {
		if overTCP == nil {
			return 0
		}
		return min(overTCP[i], overQUIC[i])
	}
	for i, size := range c.saves {
		name := fmt.Sprintf("%s, %.0f kB, p90", c.name, kilobytes(int64(size)))
		s.record(name, "ms", ours[i]).beside(theirs(i), millis(c.link.Floor(size))).timesFloor(1.5)
	}
	last, name := len(c.saves), fmt.Sprintf("%s, %.0f MB", c.name, float64(c.transfer)/1e6)
	s.record(name, "ms", ours[last]).beside(theirs(last), millis(c.link.Floor(c.transfer))).timesFloor(1.3)
	s.record(name+", share of the rate of the kernel's BBR", "%", 100*bbr[0]/ours[last]).atLeast(90)
	s.record(name+", share of the rate of the kernel's CUBIC", "%", 100*cubic[0]/ours[last])
	return nil
}

func (c contest) network(s *session) (*wan.Net, error) {
	line, sender := c.link.Mbit, c.link
	if c.link.Policer > 0 {
		line *= 4
	}
	n, err := s.newNet(2, wan.Shape{RTT: c.link.RTT, Mbit: line, Buffer: c.link.Buffer})
	if sender.Mbit, sender.Jitter = line, 2*sender.Jitter; err == nil { // a host's link adds half of its Shape's jitter
		n.Hosts[0].Reshape(sender)
	}
	return n, err
}

// race times the saves and the transfer, and returns the files that are known to have arrived.
func (c contest) race(s *session, save timedSave) (r result, arrived tree, err error) {
	for _, size := range c.saves {
		var t tree
		for i := range warmUps + s.scaled(20) {
			t = append(t, s.newFile(fmt.Sprint("saves/", size, "-", i), size))
		}
		p90, saved, err := s.savesAfterQuiet(t, save)
		if err != nil {
			return nil, nil, err
		}
		r, arrived = append(r, p90), append(arrived, saved...)
	}
	film := s.newFile("film", c.transfer)
	took, err := save(film)
	if err == nil {
		arrived = append(arrived, film)
	}
	return append(r, millis(took)), arrived, err
}

func (c contest) lockbox(s *session, n *wan.Net) (result, error) {
	devices, err := s.circleOn(n.Hosts)
	if err != nil {
		return nil, err
	}
	r, arrived, err := c.race(s, devices[0].timedSave)
	return r, errors.Join(err, devices.holds(arrived))
}

func (c contest) syncthing(scheme string) func(*session, *wan.Net) (result, error) {
	return func(s *session, n *wan.Net) (result, error) {
		defer time.AfterFunc(contestTime, s.cancel).Stop()
		pair, err := s.syncthingPair(n, scheme, 22000)
		if err != nil {
			return nil, err
		}
		r, arrived, err := c.race(s, pair.save)
		if r != nil && s.ctx.Err() != nil {
			return r, nil
		}
		return r, cmp.Or(err, arrived.compareDir(pair[1].Folder))
	}
}

// kernel sends the transfer's bytes over a bare TCP connection.
func (c contest) kernel(control string) func(*session, *wan.Net) (result, error) {
	return func(s *session, n *wan.Net) (result, error) {
		sender, receiver, err := connect(n.Hosts[0], n.Hosts[1])
		if err != nil {
			return nil, err
		}
		hangUp := func() { _ = errors.Join(sender.Close(), receiver.Close()) } // neither holds data
		defer hangUp()
		defer context.AfterFunc(s.ctx, hangUp)()
		defer time.AfterFunc(contestTime/2, s.cancel).Stop()
		if err := wan.SetCongestionControl(sender.(*net.TCPConn), control); err != nil {
			return nil, fmt.Errorf("choose %s: %w", control, err)
		}
		go func() { _, _ = sender.Write(make([]byte, c.transfer)) }() // the reader sees any failure
		took, err := timed(func() error { _, err := io.CopyN(io.Discard, receiver, int64(c.transfer)); return err })
		if s.ctx.Err() != nil {
			err = nil
		}
		return result{millis(took + c.link.RTT/2)}, err
	}
}
