package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// readsOnDemand times a new device on a usual folder's worth of names, over a link:
// until it lists them, and then its reads of files that the fill has yet to reach.
func readsOnDemand(s *session) error {
	const tries, smallRead = 40, 64 << 10
	n, err := s.newNet(2, officeLink)
	if err != nil {
		return err
	}
	member, err := s.found(siteOf(n.Hosts[0]))
	if err != nil {
		return err
	}
	// Content does not bear on the listing, so there is only enough to keep the fill going.
	t := s.newTree("folder", usualFolder, func() int { return smallRead })
	films := tree{s.newFile("folder/film", s.scaled(200<<20)), s.newFile("folder/sequel", s.scaled(200<<20))}
	if err := member.load(append(t, films...), "saved"); err != nil {
		return err
	}
	newcomer, err := member.admit(siteOf(n.Hosts[1]))
	if err != nil {
		return err
	}
	mount := s.path("mount")
	s.atEnd((&volume{dir: mount, unmount: newcomer.down}).discard)
	took, err := timed(func() error {
		return inOrder(func() error { return newcomer.up("--mount", mount) }, func() error { return newcomer.awaitNames(len(t) + 2) })
	})
	s.record(fmt.Sprintf("start to usable, %d files", len(t)+2), "s", took.Seconds()).atMost(3)
	s.record("received by then", "MB", float64(n.Hosts[1].Received.Load())/1e6)
	if err = errors.Join(err, s.pause(time.Second)); err != nil {
		return err
	}

	var reads waits
	for i := 0; i < len(t) && len(reads) < tries; i += 1 + len(t)/(3*tries) {
		var listed []struct{ Local bool }
		if err := newcomer.getJSON("/v1/list/"+t[i].path, &listed); err != nil {
			return err
		} else if listed[0].Local {
			continue
		}
		took, err := timed(func() error { return newcomer.has(t[i]) })
		if reads = append(reads, took); errors.Join(err, s.pause(200*time.Millisecond)) != nil {
			return errors.Join(err, s.ctx.Err())
		}
	}
	if len(reads) == 0 {
		return errors.New("the fill was over before the first read")
	}
	goal, floor := 2*officeLink.RTT+officeLink.Transfer(smallRead), officeLink.RTT+officeLink.Transfer(smallRead)
	s.record("read 64 KiB during the fill, p50", "ms", reads.percentile(50)).beside(0, millis(floor)).atMost(millis(goal))
	s.record("read 64 KiB during the fill, p90", "ms", reads.percentile(90)).beside(0, millis(floor)).atMost(millis(goal))

	for i, read := range []func(file) error{newcomer.has, func(f file) error { return f.compareFile(filepath.Join(mount, f.path)) }} {
		took, err := timed(func() error { return read(films[i]) })
		if err = errors.Join(err, s.pause(time.Second)); err != nil {
			return err
		}
		name := fmt.Sprintf("read %d MiB through the %s, link filled by it", films[i].size>>20, []string{"API", "mount"}[i])
		s.record(name, "%", share(officeLink, films[i].size, took)).atLeast(90)
	}
	return nil
}

func (f file) compareFile(name string) error {
	r, err := os.Open(name)
	if err != nil {
		return err
	}
	defer r.Close()
	return f.compare(r)
}

// awaitNames waits until the device has caught up and shows at least n files.
func (d *device) awaitNames(n int) error {
	return d.s.until(5*time.Millisecond, func() (bool, error) {
		st, err := d.status()
		return st.State == "member" && st.Files >= n, err
	})
}
