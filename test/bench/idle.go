package bench

import (
	"errors"
	"time"
)

// idle watches a pair of devices a little after they have synced a usual folder,
// and reports the hungrier of the two. It takes two minutes, which is how often
// the Go runtime collects garbage unasked.
func idle(s *session) error {
	t := s.smallTree("folder", usualFolder)
	c, err := s.newCircle(2, t)
	if err != nil {
		return err
	}
	var ours, theirs usage
	watch := func(rivals ...*process) error {
		if err := s.pause(time.Duration(s.scaled(int(30 * time.Second)))); err != nil {
			return err
		}
		endOurs, endTheirs := watchIdle(c[0].process, c[1].process), watchIdle(rivals...)
		err := s.pause(time.Duration(s.scaled(int(2 * time.Minute))))
		ours, theirs = endOurs(), endTheirs()
		return err
	}
	if s.Syncthing == "" {
		err = watch()
	} else {
		err = s.withSyncthing(s.Syncthing, 2, func(st syncthings) error {
			return inOrder(func() error { _, err := st.transfer(t); return err }, func() error { return watch(st.processes()...) })
		})
	}
	s.record("memory", "MiB", mebibytes(ours.peak)).beside(mebibytes(theirs.peak), 0).timesBetter(2)
	s.record("CPU a minute", "ms", millis(ours.cpu)/2/s.Scale).beside(millis(theirs.cpu)/2/s.Scale, 0).timesBetter(2)
	return errors.Join(err, c.holds(t))
}

// watchIdle returns a function that gives the most processor time that one of
// the processes has used since, and the most memory that one then holds.
func watchIdle(processes ...*process) func() usage {
	before := make([]time.Duration, len(processes))
	for i, p := range processes {
		before[i] = p.cpu()
	}
	return func() (u usage) {
		for i, p := range processes {
			u.cpu, u.peak = max(u.cpu, p.cpu()-before[i]), max(u.peak, p.memory("VmRSS"))
		}
		return u
	}
}
