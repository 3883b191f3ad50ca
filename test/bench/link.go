package bench

import (
	"errors"
	"fmt"
	"time"

	"lockbox/test/wan"
)

// officeLink is a good wired link to another city.
var officeLink = wan.Shape{RTT: 30 * time.Millisecond, Mbit: 100}

// newNet returns hosts that last as long as the row.
func (s *session) newNet(hosts int, shape wan.Shape) (*wan.Net, error) {
	n, err := wan.New(hosts, shape)
	if err == nil {
		s.atEnd(n.Close)
	}
	return n, err
}

func siteOf(h *wan.Host) site { return site{h.IP, h.Wrapper} }

// newDeviceOverLink times a new device from its start until it holds a folder,
// and compares that with the time that the link needs for the files alone.
func newDeviceOverLink(s *session) error {
	n, err := s.newNet(2, officeLink)
	if err != nil {
		return err
	}
	home, away := n.Hosts[0], n.Hosts[1]
	for i, t := range []tree{s.logNormalTree("folder", usualFolder/8, 100e3), s.smallTree("folder", usualFolder)} {
		member, err := s.found(siteOf(home))
		if err != nil {
			return err
		}
		if err := member.load(t, "saved"); err != nil {
			return err
		}
		newcomer, err := member.admit(siteOf(away))
		if err != nil {
			return err
		}
		away.Received.Store(0)
		took, err := timed(func() error {
			return inOrder(func() error { return newcomer.up() }, func() error { return newcomer.awaitFiles(len(t)) })
		})
		kind := fmt.Sprint(len(t), []string{" mixed files", " files of 4 KiB"}[i])
		s.record(kind+", start to current", "s", took.Seconds()).beside(0, officeLink.Transfer(int(t.bytes())).Seconds())
		s.record(kind+", link in use", "%", share(officeLink, away.Received.Load(), took)).atLeast(90)
		s.record(kind+", link filled by content", "%", share(officeLink, t.bytes(), took)).atLeast(90)
		if err := errors.Join(err, newcomer.holds(t), circle{member, newcomer}.discard()); err != nil {
			return err
		}
	}
	return nil
}

// share returns the percentage of a link that bytes took up over a time.
func share(link wan.Shape, bytes int64, over time.Duration) float64 {
	return 100 * float64(link.Transfer(int(bytes))) / float64(over)
}
