package bench

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/test/wan"
)

// usualPaths span what users have, from fibre in one city to a poor line across an ocean.
var usualPaths = []struct {
	link  wan.Shape
	sizes []int
}{
	{officeLink, []int{4 << 10, 64 << 10, 450_000}},
	{wan.Shape{RTT: 35 * time.Millisecond, Mbit: 30}, []int{600_000}},
	{wan.Shape{RTT: 10 * time.Millisecond, Mbit: 500}, []int{1 << 20}},
	{wan.Shape{RTT: 150 * time.Millisecond, Mbit: 500}, []int{1 << 20}},
	{wan.Shape{RTT: 150 * time.Millisecond, Mbit: 5}, []int{200_000}},
}

// usualLoss is that of poor Wi-Fi.
const usualLoss = 0.01

func describe(link wan.Shape) string {
	return fmt.Sprintf("%v, %g Mbit/s, %g%% loss", link.RTT, link.Mbit, 100*link.Loss)
}

// circleOn starts a circle with a device on each host.
func (s *session) circleOn(hosts []*wan.Host, initFlags ...string) (circle, error) {
	founder, err := s.found(siteOf(hosts[0]), initFlags...)
	c := circle{founder}
	if err == nil && len(initFlags) > 0 {
		err = s.until(5*time.Millisecond, func() (bool, error) { st, err := founder.status(); return st.HubConnected, err })
	}
	for i := 1; i < len(hosts) && err == nil; i++ {
		var d *device
		if d, err = founder.admit(siteOf(hosts[i])); err == nil {
			c, err = append(c, d), d.up()
		}
	}
	if err != nil {
		return nil, err
	}
	return c, c.settle()
}

func (d *device) timedSave(f file) (time.Duration, error) {
	return timed(func() error { return d.save(f, "synced") })
}

// savesOverPaths times single saves on each path, with and without loss. The
// cases mostly wait, so they run side by side, each on a network of its own.
func savesOverPaths(s *session) error {
	var cases []func(*session) error
	for _, path := range usualPaths {
		for _, size := range path.sizes {
			for _, path.link.Loss = range []float64{0, usualLoss} {
				link := path.link
				cases = append(cases, func(s *session) error { return savesOverPath(s, link, size) })
			}
		}
	}
	return s.sideBySide(cases...)
}

// sideBySide runs parts of a row at once, each in a session of its own, and keeps their figures in order.
func (s *session) sideBySide(parts ...func(*session) error) error {
	var sessions []*session
	var running errgroup.Group
	for _, part := range parts {
		one := &session{Options: s.Options, row: s.row}
		sessions = append(sessions, one)
		running.Go(func() error { return one.run(s.ctx, part) })
	}
	err := running.Wait()
	for _, one := range sessions {
		s.figures = append(s.figures, one.figures...)
	}
	return err
}

// savesOverPath compares with the better of Syncthing's two transports.
func savesOverPath(s *session, link wan.Shape, size int) error {
	n, err := s.newNet(2, link)
	if err != nil {
		return err
	}
	c, err := s.circleOn(n.Hosts)
	if err != nil {
		return err
	}
	var t tree
	for i := range warmUps + s.scaled(40) {
		t = append(t, s.newFile(fmt.Sprint("saves/", i), size))
	}
	rivals, err := s.syncthingsOn(n)
	if err != nil {
		return err
	}
	ours, saved, err := s.savesAfterQuiet(t, c[0].timedSave)
	err = errors.Join(err, c.holds(saved))
	var theirs float64
	for _, st := range rivals {
		p90, saved, saveErr := s.savesAfterQuiet(t, st.save)
		theirs, err = min(cmp.Or(theirs, p90), p90), errors.Join(err, saveErr, saved.compareDir(st[1].Folder))
	}
	floor, goal := millis(link.Floor(size)), 1.3
	if link.Loss > 0 {
		goal = 2
	}
	name := fmt.Sprintf("%.0f kB, %s, p90", kilobytes(int64(size)), describe(link))
	s.record(name, "ms", ours).beside(theirs, floor).timesFloor(goal)
	return err
}

// warmUps is how many saves a path has carried before any is timed.
const warmUps = 3

// savesAfterQuiet gives a system a second's quiet before each save, which is
// enough for TCP to forget its window. A system that has had 75 s and five timed
// saves gets no more.
func (s *session) savesAfterQuiet(t tree, save timedSave) (p90 float64, saved tree, err error) {
	var all waits
	for began := time.Now(); len(all) < len(t) && (len(all) < warmUps+5 || time.Since(began) < 75*time.Second); {
		w, err := s.inTurn(t[len(all):][:1], time.Second, save)
		if err != nil {
			return 0, nil, err
		}
		all = append(all, w[0]...)
	}
	return all[warmUps:].percentile(90), t[:len(all)], nil
}

// syncthingsOn starts a pair over TCP and a pair over QUIC, if there is a program.
func (s *session) syncthingsOn(n *wan.Net) (pairs []syncthings, err error) {
	if s.Syncthing == "" {
		return nil, nil
	}
	for i, scheme := range []string{"tcp", "quic"} {
		pair, err := s.syncthingPair(n, scheme, 22000+i)
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, pair)
	}
	return pairs, nil
}

func (s *session) syncthingPair(n *wan.Net, scheme string, port int) (pair syncthings, err error) {
	for _, h := range n.Hosts[:2] {
		pair = append(pair, s.newSyncthing(fmt.Sprintf("%s://%s:%d", scheme, h.IP, port), h.Wrapper))
	}
	if err := pair.start(s.Syncthing); err != nil {
		return nil, fmt.Errorf("syncthing: %w", err)
	}
	return pair, nil
}
