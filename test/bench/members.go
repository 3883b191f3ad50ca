package bench

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// rewrap times the eviction of one of five devices, until the other four hold
// nothing wrapped for it.
func rewrap(s *session, files int, goalSeconds float64) error {
	t := s.smallTree("folder", files)
	c, err := s.newCircle(5, t)
	if err != nil {
		return err
	}
	lost, c := c[4], c[:4]
	before, err := c.statuses()
	if err != nil {
		return err
	}
	u, err := c.measure(func() error { return c[0].run("evict", lost.name, "--yes", "--wait") })
	if err != nil {
		return err
	}
	after, err := c.statuses()
	if err != nil {
		return err
	}
	var sent int64
	for i, st := range after {
		if st.Epoch == before[i].Epoch || st.StaleEnvelopes > 0 {
			return fmt.Errorf("evict --wait returned before %s had rewrapped", c[i].name)
		}
		sent = max(sent, st.BytesSent-before[i].BytesSent)
	}
	s.record(fmt.Sprintf("eviction to rewrapped, %d files", len(t)), "s", u.wall.Seconds()).atMost(goalSeconds)
	s.record("most sent by a member", "kB", kilobytes(sent)).atMost(100)
	return c.holds(t)
}

func (c circle) statuses() ([]status, error) {
	all := make([]status, len(c))
	for i, d := range c {
		var err error
		if all[i], err = d.status(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// catchUp times a device that missed 100 changes to a heavy folder, from the
// start of its process until it serves them all.
func catchUp(s *session) error {
	t := s.smallTree("folder", heavyFolder)
	c, err := s.newCircle(2, t)
	if err != nil {
		return err
	}
	writer, late := c[0], c[1]
	if err := late.down(); err != nil {
		return err
	}
	// Half the changes overwrite, a quarter create and a quarter delete.
	var written tree
	for i, changes := 0, s.scaled(100); i < changes && err == nil; i++ {
		at := i * len(t) / changes
		switch i % 4 {
		case 0:
			err = writer.call(http.MethodDelete, "/v1/files/"+t[at].path+"?wait=saved", nil, nil)
			t = slices.Delete(t, at, at+1)
			continue
		case 1:
			t = slices.Insert(t, at, s.newFile(t[at].path+"-new", smallSize))
		default:
			t[at] = s.newFile(t[at].path, smallSize)
		}
		written, err = append(written, t[at]), writer.save(t[at], "saved")
	}
	if err != nil {
		return err
	}
	start := time.Now()
	if err := late.up(); err != nil {
		return err
	}
	answering := time.Since(start)
	err = s.until(2*time.Millisecond, func() (bool, error) {
		st, err := late.status()
		return st.State == "member" && st.Files == len(t) && written.each(late.has) == nil, err
	})
	current := time.Since(start)
	st, statusErr := late.status()
	s.record(fmt.Sprintf("start to current, %d files", len(t)), "s", current.Seconds()).atMost(1)
	s.record("start to answering", "s", answering.Seconds())
	s.record("traffic both ways", "kB", kilobytes(st.BytesSent+st.BytesReceived)).beside(0, kilobytes(written.bytes()))
	s.record("memory", "MiB", mebibytes(late.memory("VmRSS")))
	return errors.Join(err, statusErr, late.holds(t))
}
