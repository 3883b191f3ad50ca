package bench

import (
	"errors"
	"fmt"
	"time"

	"lockbox/test/wan"
)

// savesAsPeerVanishes cuts off each of two peers in turn, just before a save. The
// worse of the two waits is that for which the quickest peer had vanished.
func savesAsPeerVanishes(s *session) error {
	n, err := s.newNet(3, officeLink)
	if err != nil {
		return err
	}
	c, err := s.circleOn(n.Hosts)
	if err != nil {
		return err
	}
	var all tree
	save := func(size int) (time.Duration, error) {
		all = append(all, s.newFile(fmt.Sprint("saves/", len(all)), size))
		return timed(func() error { return c[0].save(all[len(all)-1], "synced") })
	}
	for _, size := range []int{64 << 10, 450_000} {
		var w waits
		for i := range 2 * s.scaled(10) {
			_, warmErr := save(size)
			err := inOrder(c.settle, func() error { return s.pause(time.Second) })
			n.Block(func(from, to *wan.Host, _ bool) bool { return from == n.Hosts[1+i%2] || to == n.Hosts[1+i%2] })
			took, saveErr := save(size)
			n.Block(nil)
			if err := errors.Join(warmErr, err, saveErr, c.settle()); err != nil {
				return err
			}
			w = append(w, took)
		}
		floor := officeLink.Floor(size)
		s.record(fmt.Sprintf("%.0f kB, p90", kilobytes(int64(size))), "ms", w.percentile(90)).beside(0, millis(floor)).atMost(millis(floor + 2*officeLink.RTT))
	}
	return c.holds(all)
}

// logAfterHeal evicts a device during silent partitions of several lengths, and
// times the news from the end of each.
func logAfterHeal(s *session) error {
	var worst time.Duration
	for _, seconds := range []float64{3.1, 7.2, 13.3, 18.4, 45.5} {
		n, err := s.newNet(3, officeLink)
		if err != nil {
			return err
		}
		c, err := s.circleOn(n.Hosts)
		if err != nil {
			return err
		}
		n.Block(func(_, _ *wan.Host, _ bool) bool { return true })
		heal := time.Now().Add(s.lasting(time.Duration(seconds * float64(time.Second))))
		if err := errors.Join(c[0].run("evict", c[2].name, "--yes"), s.pause(time.Until(heal))); err != nil {
			return err
		}
		want, err := c[0].status()
		n.Block(nil)
		took, waitErr := timed(func() error {
			return s.until(5*time.Millisecond, func() (bool, error) { st, err := c[1].status(); return st.Epoch == want.Epoch, err })
		})
		if worst = max(worst, took); errors.Join(err, waitErr) != nil {
			return errors.Join(err, waitErr)
		}
		if err := c.discard(); err != nil {
			return err
		}
	}
	s.record("heal to one log, worst of five", "ms", millis(worst)).atMost(1000)
	return nil
}

// savesThroughRelay leaves two devices no way to each other but TCP to a hub.
func savesThroughRelay(s *session) error {
	n, err := s.newNet(3, officeLink)
	if err != nil {
		return err
	}
	hub := n.Hosts[2]
	n.Block(func(from, to *wan.Host, udp bool) bool { return udp || from != hub && to != hub })
	o, err := s.startOrgAt(siteOf(hub), siteOf(hub).ip+":443")
	if err != nil {
		return err
	}
	c, err := s.circleOn(n.Hosts[:2], "--enrol", o.enrolment)
	if err != nil {
		return err
	}
	var all tree
	for _, size := range []int{4 << 10, 64 << 10, 450_000} {
		first := len(all)
		for range s.scaled(20) {
			all = append(all, s.newFile(fmt.Sprint("saves/", len(all)), size))
		}
		w, err := s.inTurn(all[first:], time.Second, c[0].timedSave)
		if err != nil {
			return err
		}
		floor := officeLink.RTT + officeLink.Floor(size)
		s.record(fmt.Sprintf("%.0f kB, p90", kilobytes(int64(size))), "ms", w[0].percentile(90)).beside(0, millis(floor)).timesFloor(1.3)
	}
	return c.holds(all)
}

// An org is an organisation with one hub, and one user's enrolment file.
type org struct {
	admin, hub *device
	enrolment  string
}

func (s *session) startOrgAt(at site, addr string) (org, error) {
	admin, adminErr := s.newDevice(at)
	hub, hubErr := s.newDevice(at)
	config, enrolment := hub.home+".config", admin.home+".enrolment"
	return org{admin, hub, enrolment}, inOrder(
		func() error { return errors.Join(adminErr, hubErr) },
		func() error { return admin.run("admin", "init", "--name", "helpdesk", "--hub", addr) },
		func() error { return admin.run("admin", "hub-config", addr, "--out", config) },
		func() (err error) { hub.process, err = s.start(hub.command("hub", "--config", config)); return err },
		func() error { return admin.run("admin", "enrol", "ada", "--out", enrolment) },
	)
}
