package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/test/wan"
)

// busyHub has sixteen users deposit as fast as they can at a hub with one core, and then collect.
func busyHub(s *session) error {
	const users = 16
	n, err := s.newNet(1+users, wan.Shape{})
	if err != nil {
		return err
	}
	at := siteOf(n.Hosts[0])
	at.wrapper = slices.Concat(at.wrapper, []string{"taskset", "-c", firstCores(1)})
	o, err := s.startOrgAt(at, at.ip+":443")
	circles, trees := make([]circle, users), make([]tree, users)
	for i := 0; i < users && err == nil; i++ {
		circles[i], err = s.circleOn([]*wan.Host{n.Hosts[1+i], n.Hosts[1+i]}, "--enrol", o.enrolment)
		if err == nil {
			err = errors.Join(circles[i][0].down(), circles[i][1].down())
		}
		trees[i] = s.logNormalTree("saves", 400/(1+i/4), 200e3)
	}
	if err != nil {
		return err
	}
	n.Reshape(wan.Shape{RTT: nearTrip, Mbit: 100, Loss: wifiLoss})
	n.Hosts[0].Reshape(wan.Shape{RTT: nearTrip, Loss: wifiLoss})
	all, saves := slices.Concat(trees...), make([]waits, users)
	phase := func(name string, each func(i int) error) error {
		u, err := measure([]*process{o.hub.process}, func() error {
			var running errgroup.Group
			for i := range users {
				running.Go(func() error { return each(i) })
			}
			return running.Wait()
		})
		megabytes := float64(all.bytes()) / 1e6
		s.record(fmt.Sprintf("%s %.0f MB", name, megabytes), "s", u.wall.Seconds())
		s.record(name+", the hub's CPU", "ms/MB", millis(u.cpu)/megabytes)
		s.record(name+", the hub's memory", "MiB", mebibytes(u.peak))
		return err
	}
	for _, c := range circles {
		err = errors.Join(err, c[0].up())
	}
	err = errors.Join(err, s.pause(2*time.Second), phase("depositing", func(i int) error {
		w, err := s.inTurn(trees[i], 0, circles[i][0].timedDeposit)
		saves[i] = w[0]
		return err
	}))
	s.record("a save, median", "ms", slices.Concat(saves...).percentile(50))
	s.record("a save, p99", "ms", slices.Concat(saves...).percentile(99))
	for _, c := range circles {
		err = errors.Join(err, c[0].down())
	}
	err = errors.Join(err, phase("collecting", func(i int) error {
		d := circles[i][1]
		return inOrder(func() error { return d.up() }, func() error { return d.awaitFiles(len(trees[i])) })
	}))
	for i := 0; i < users && err == nil; i++ {
		err = circles[i][1].holds(trees[i])
	}
	return err
}
