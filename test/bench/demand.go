package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/test/wan"
)

// readsOnDemand times a new device on a usual folder's worth of names, over a link:
// until it lists them, and then its reads of files that the fill has yet to reach.
func readsOnDemand(s *session) error {
	// Content does not bear on the listing, so there is only enough to keep the fill going.
	return joinAndRead(s, []wan.Shape{officeLink}, s.newTree("folder", usualFolder, func() int { return smallRead }))
}

// joinToFullFolder is the same with all of a usual folder's 30 GB.
func joinToFullFolder(s *session) error {
	var parts []tree
	for i := range fullParts {
		parts = append(parts, s.fullPart(i))
	}
	return joinAndRead(s, []wan.Shape{officeLink}, parts...)
}

// readsFromSeveral is the same with loss, and with members of which the slowest
// admits the new device.
func readsFromSeveral(s *session) error {
	far, near := wan.Shape{RTT: 270 * time.Millisecond, Mbit: 5}, wan.Shape{RTT: 70 * time.Millisecond, Mbit: 30}
	for _, c := range []struct {
		name    string
		members []wan.Shape
		loss    float64
	}{
		{"one member, 1% loss", []wan.Shape{officeLink}, usualLoss},
		{"members of 5, 30 and 100 Mbit/s", []wan.Shape{far, near, officeLink}, 0},
		{"members of 5, 30 and 100 Mbit/s, 1% loss", []wan.Shape{far, near, officeLink}, usualLoss},
	} {
		for i := range c.members {
			c.members[i].Loss = c.loss
		}
		one := &session{Options: s.Options, row: s.row}
		err := one.run(s.ctx, func(s *session) error {
			return joinAndRead(s, c.members, s.newTree("folder", usualFolder, func() int { return smallRead / 2 }))
		})
		for _, f := range one.figures {
			f.Name = c.name + ": " + f.Name
		}
		if s.figures = append(s.figures, one.figures...); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

const smallRead = 64 << 10

// joinAndRead gives a member on each link the trees and two films. The new device's
// link is like the last.
func joinAndRead(s *session, links []wan.Shape, parts ...tree) error {
	n, err := s.newNet(len(links)+1, wan.Shape{})
	if err != nil {
		return err
	}
	members, err := s.circleOn(n.Hosts[:len(links)])
	if err != nil {
		return err
	}
	films := tree{s.newFile("films/first", s.scaled(200<<20)), s.newFile("films/sequel", s.scaled(200<<20))}
	for _, t := range append(parts, films) {
		if err := members[0].load(t, "saved"); err != nil {
			return err
		}
	}
	if err := members.settle(); err != nil {
		return err
	}
	t, link, away := slices.Concat(parts...), links[len(links)-1], n.Hosts[len(links)]
	n.Reshape(link)
	for i, own := range links {
		n.Hosts[i].Reshape(own)
	}
	newcomer, err := members[0].admit(siteOf(away))
	if err != nil {
		return err
	}
	mount := s.path("mount")
	s.atEnd((&volume{dir: mount, unmount: newcomer.down}).discard)
	took, err := timed(func() error {
		return inOrder(func() error { return newcomer.up("--mount", mount) }, func() error { return newcomer.awaitNames(len(t) + len(films)) })
	})
	s.record(fmt.Sprintf("start to usable, %d files, %.1f GB", len(t)+len(films), float64(t.bytes()+films.bytes())/1e9), "s", took.Seconds()).atMost(3)
	s.record("received by then", "MB", float64(away.Received.Load())/1e6)
	if err = errors.Join(err, s.pause(time.Second)); err != nil {
		return err
	} else if err := newcomer.timeSmallReads(t, link); err != nil {
		return err
	}
	for i, read := range []func(file) error{newcomer.has, func(f file) error { return f.compareFile(filepath.Join(mount, f.path)) }} {
		took, err := timed(func() error { return read(films[i]) })
		if err = errors.Join(err, s.pause(time.Second)); err != nil {
			return err
		}
		name := fmt.Sprintf("read %d MiB through the %s, link filled by it", films[i].size>>20, []string{"API", "mount"}[i])
		s.record(name, "%", share(link, films[i].size, took)).atLeast(90)
	}
	return nil
}

// timeSmallReads reads files of the first one's size that are not here.
func (d *device) timeSmallReads(t tree, link wan.Shape) error {
	const tries = 40
	var reads waits
	s, size := d.s, t[0].size
	for i := 0; i < len(t) && len(reads) < tries; i += 1 + len(t)/(3*tries) {
		var listed []struct{ Local bool }
		if err := d.getJSON("/v1/list/"+t[i].path, &listed); err != nil {
			return err
		} else if listed[0].Local || t[i].size != size {
			continue
		}
		took, err := timed(func() error { return d.has(t[i]) })
		if reads = append(reads, took); errors.Join(err, s.pause(200*time.Millisecond)) != nil {
			return errors.Join(err, s.ctx.Err())
		}
	}
	if len(reads) == 0 {
		return errors.New("the fill was over before the first read")
	}
	floor := link.Floor(int(size))
	for _, p := range []float64{50, 90} {
		s.record(fmt.Sprintf("read %d KiB during the fill, p%g", size>>10, p), "ms", reads.percentile(p)).beside(0, millis(floor)).atMost(millis(floor + link.RTT))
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
