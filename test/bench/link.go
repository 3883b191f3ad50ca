package bench

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// The link of a new device. It carries IP packets between two network
// namespaces, so the kernel's real TCP runs over it.
const (
	linkBitsPerSecond = 100e6
	linkDelay         = 15 * time.Millisecond // each way
	linkQueue         = 2 * linkDelay         // a packet that would wait longer is dropped
	linkMTU           = 1500
)

// newDeviceOverLink times a new device from its start until it holds a folder,
// and compares that with the time that the link needs for the files alone.
func newDeviceOverLink(s *session) error {
	home, away := site{ip: "192.0.2.1"}, site{ip: "192.0.2.2"}
	homeTunnel, wrapper, err := s.newSite(home.ip)
	if err != nil {
		return err
	}
	home.wrapper = wrapper
	awayTunnel, wrapper, err := s.newSite(away.ip)
	if err != nil {
		return err
	}
	away.wrapper = wrapper
	var down, up atomic.Int64
	go carry(homeTunnel, awayTunnel, &down)
	go carry(awayTunnel, homeTunnel, &up)

	for i, t := range []tree{s.logNormalTree("folder", usualFolder/8, 100e3), s.smallTree("folder", usualFolder)} {
		member, err := s.found(home)
		if err != nil {
			return err
		}
		if err := member.load(t, "saved"); err != nil {
			return err
		}
		newcomer, err := member.admit(away)
		if err != nil {
			return err
		}
		down.Store(0)
		took, err := timed(func() error {
			return inOrder(func() error { return newcomer.up() }, func() error { return newcomer.awaitFiles(len(t)) })
		})
		share := func(bytes int64) float64 { return 100 * float64(bytes) * 8 / linkBitsPerSecond / took.Seconds() }
		kind := fmt.Sprint(len(t), []string{" mixed files", " files of 4 KiB"}[i])
		s.record(kind+", start to current", "s", took.Seconds()).beside(0, float64(t.bytes())*8/linkBitsPerSecond)
		s.record(kind+", link in use", "%", share(down.Load())).atLeast(90)
		s.record(kind+", link filled by content", "%", share(t.bytes())).atLeast(90)
		if err := errors.Join(err, newcomer.holds(t), circle{member, newcomer}.discard()); err != nil {
			return err
		}
	}
	return nil
}

// carry is one direction of the link. It ends when from is closed.
func carry(from io.Reader, to io.Writer, carried *atomic.Int64) {
	type packet struct {
		data []byte
		due  time.Time
	}
	wire := make(chan packet, 1<<14)
	defer close(wire)
	go func() {
		for p := range wire {
			time.Sleep(time.Until(p.due))
			n, _ := to.Write(p.data) // a failure is a lost packet
			carried.Add(int64(n))
		}
	}()
	var free time.Time // when the last packet queued will have left
	for {
		data := make([]byte, linkMTU)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		now := time.Now()
		if free.Before(now) {
			free = now
		}
		if free.Sub(now) <= linkQueue {
			free = free.Add(time.Duration(float64(n) * 8 / linkBitsPerSecond * float64(time.Second)))
			wire <- packet{data[:n], free.Add(linkDelay)}
		}
	}
}
