package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/link"
)

const (
	// foundAtOnce is how many devices first connect together, which is not measured.
	foundAtOnce = 600
	// settleTime is longer than a hub's head start.
	settleTime = 2 * time.Second
	stormLimit = 3 * time.Minute
)

// A Storm has many devices connect at one instant to hubs of one core each, on this machine.
type Storm struct {
	Devices []int         `default:"4200,16800" help:"How many devices connect at once, in each round."`
	Hubs    int           `default:"1" help:"How many hubs."`
	Sites   bool          `help:"Put each hub in a site of its own, so that each device also watches a second."`
	Depot   bool          `help:"Have each device also greet a depot."`
	Empty   bool          `help:"Start each round with empty disks, while the devices are already dialling."`
	Waking  bool          `help:"Play each round again, with devices that wake and so have TLS tickets."`
	Idle    time.Duration `default:"4s" help:"How long to measure the hubs once all are connected."`
	Host    string        `default:"127.0.0.1" help:"The loopback address of the hubs."`
	Port    int           `default:"7400" help:"The first of the hubs' ports, of which each has two."`
	Lockbox []string      `default:"lockbox" help:"The programs that run the hubs. Each plays every round."`

	run     Run
	hubs    []*hubProcess
	members []*member
}

// Play prints a line for each round. Costs are those of all the hubs together.
func (s *Storm) Play(ctx context.Context, w io.Writer) error {
	if s.Hubs < 1 || len(s.Lockbox) == 0 || len(s.Devices) == 0 || slices.Min(s.Devices) < 1 {
		return errors.New("a storm needs a hub, a program and some devices")
	}
	dir, err := os.MkdirTemp("", "lockbox-storm")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	defer s.stopHubs()
	s.run = Run{Setting: Setting{Hosts: []string{s.Host}, Hubs: s.Hubs, HubCores: 4, Port: s.Port, Dir: dir}, Homes: dir, Lockbox: s.Lockbox[0]}
	if err := s.found(ctx); err != nil {
		return err
	}
	s.run.HubCores = 1
	for _, n := range s.Devices {
		for _, s.run.Lockbox = range s.Lockbox {
			if err := s.round(ctx, w, s.members[:n]); err != nil {
				return err
			}
		}
	}
	return nil
}

// found makes the organisation and its circles, and has the hubs store those.
func (s *Storm) found(ctx context.Context) error {
	circles := make([]int, (slices.Max(s.Devices)+2)/3)
	for i := range circles {
		circles[i] = i
	}
	if err := errors.Join(s.run.Prepare(), s.startHubs(ctx, true)); err != nil {
		return err
	}
	if err := s.setSites(ctx); err != nil {
		return err
	}
	enrolments, err := s.run.enrol(circles)
	if err != nil {
		return err
	}
	online := make([][]*member, len(circles))
	var founders errgroup.Group
	founders.SetLimit(8)
	founders.Go(func() error { return s.run.announce(ctx) })
	for i := range circles {
		founders.Go(func() (err error) { online[i], _, err = found(enrolments[i], i); return err })
	}
	if err := founders.Wait(); err != nil {
		return err
	}
	if s.members = slices.Concat(online...); s.Empty {
		return nil
	}
	for batch := range slices.Chunk(s.members, foundAtOnce) {
		c := s.start(ctx, batch)
		err := c.await(ctx)
		if c.leave(); err != nil {
			return err
		}
	}
	pace.Sleep(ctx, settleTime)
	return nil
}

func (s *Storm) setSites(ctx context.Context) error {
	a, err := admin.Open(s.run.admin())
	if err != nil {
		return err
	}
	for hub := 0; s.Sites && hub < s.Hubs && err == nil; hub++ {
		err = a.Operator.SetSite(ctx, s.run.hubAddr(hub, 0), fmt.Sprint("site", hub))
	}
	return errors.Join(err, a.Close())
}

// startHubs returns once all are ready.
func (s *Storm) startHubs(ctx context.Context, empty bool) error {
	start := s.run.resumeHub
	if empty {
		start = s.run.startHub
	}
	for hub := range s.Hubs {
		h, err := start(ctx, hub, io.Discard)
		if err != nil {
			return err
		}
		s.hubs = append(s.hubs, h)
	}
	return await(ctx, "the hubs to be ready", func() bool { return int(s.metric("ready")) == s.Hubs })
}

func (s *Storm) stopHubs() {
	for _, h := range s.hubs {
		h.kill()
	}
	s.hubs = nil
}

func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, stormLimit)
	defer cancel()
	for !done() {
		if !pace.Sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("wait for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

func (s *Storm) sum(f func(*hubProcess) float64) (sum float64) {
	for _, h := range s.hubs {
		sum += f(h)
	}
	return sum
}

func (s *Storm) metric(name string) float64 {
	return s.sum(func(h *hubProcess) float64 { return h.metric(name) })
}

// A crowd is some running devices, and their network.
type crowd struct {
	link.TCP
	members []*member
	asleep  atomic.Bool
	visits  sync.WaitGroup
	cancel  func()

	mu      sync.Mutex
	arrived map[*member]bool
}

// Dial fails while the devices sleep.
func (c *crowd) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if c.asleep.Load() {
		return nil, net.ErrClosed
	}
	return c.TCP.Dial(ctx, addr)
}

func (s *Storm) start(ctx context.Context, members []*member) *crowd {
	ctx, cancel := context.WithCancel(ctx)
	c := &crowd{members: members, cancel: cancel, arrived: map[*member]bool{}}
	for _, m := range members {
		arrive := func() { c.mu.Lock(); defer c.mu.Unlock(); c.arrived[m] = true }
		if m.Welcomed = arrive; s.Depot {
			welcomed := make(chan struct{}, 1)
			m.Welcomed = func() { pace.Poke(welcomed) }
			c.visits.Go(func() { m.visitDepot(ctx, welcomed, arrive) })
		}
		m.Start(ctx, c)
	}
	return c
}

func (c *crowd) wake() {
	c.mu.Lock()
	clear(c.arrived)
	c.mu.Unlock()
	c.asleep.Store(false)
}

func (c *crowd) await(ctx context.Context) error {
	return await(ctx, "every device to connect", func() bool { c.mu.Lock(); defer c.mu.Unlock(); return len(c.arrived) == len(c.members) })
}

func (c *crowd) leave() {
	c.cancel()
	for _, m := range c.members {
		m.Stop()
	}
	c.visits.Wait()
}

// visitDepot keeps a conversation with the nearest depot until ctx ends, and says when that has sent its listing.
func (m *member) visitDepot(ctx context.Context, welcomed <-chan struct{}, listed func()) {
	for retry := (<-chan time.Time)(nil); ; retry = time.After(pace.Jitter(time.Second)) {
		select {
		case <-welcomed:
		case <-retry:
		case <-ctx.Done():
			return
		}
		if !m.Connected() {
			continue
		}
		pipe, err := m.DialDepot(ctx, m.Keepers()[0])
		if err != nil {
			continue
		}
		stop, codec := context.AfterFunc(ctx, pipe.Close), new(parcel.Codec)
		for err = pipe.Send(codec.Append(nil, &parcel.Hello{Epoch: m.Log().Epoch()})); err == nil; {
			var data []byte
			var frame parcel.Frame
			if data, err = pipe.Receive(nil); err == nil {
				frame, err = codec.Parse(data)
			}
			if _, ok := frame.(*parcel.Listing); ok {
				listed()
			}
		}
		stop()
		pipe.Close()
	}
}

// awaitWatches returns once each device has its second connection, if there are sites.
func (s *Storm) awaitWatches(ctx context.Context, c *crowd) error {
	return await(ctx, "every device to watch a second hub", func() bool { return !s.Sites || s.Hubs == 1 || int(s.metric("watchers")) >= len(c.members) })
}

func (s *Storm) round(ctx context.Context, w io.Writer, members []*member) error {
	var c *crowd
	defer func() {
		if s.stopHubs(); c != nil { // In this order the devices' ports are free for the next round.
			c.leave()
		}
	}()
	if err := s.measure(ctx, w, "start", func() *crowd { c = s.start(ctx, members); return c }); err != nil || !s.Waking {
		return err
	}
	c.asleep.Store(true)
	return s.measure(ctx, w, "wake", func() *crowd { c.wake(); return c })
}

// measure restarts the hubs, and has begin let a crowd loose on them.
func (s *Storm) measure(ctx context.Context, w io.Writer, scene string, begin func() *crowd) error {
	var cpu, memory float64
	if s.stopHubs(); !s.Empty {
		if err := s.startHubs(ctx, false); err != nil {
			return err
		}
		pace.Sleep(ctx, settleTime)
		cpu, memory = s.sum((*hubProcess).cpu), s.sum((*hubProcess).residentMiB)
	}
	began, c := time.Now(), begin()
	if s.Empty {
		if err := s.startHubs(ctx, true); err != nil {
			return err
		}
	}
	err := c.await(ctx)
	n, took := float64(len(c.members)), time.Since(began)
	if err := errors.Join(err, s.awaitWatches(ctx, c)); err != nil {
		return err
	}
	busy := s.sum((*hubProcess).cpu)
	fmt.Fprintf(w, "%s: %.0f devices %s in %.1f s. Each: %.0f µs of CPU (%.0f a core-second), %.2f handshakes, %.2f resumed, %.2f held, %.2f shed, %.2f unsure",
		s.run.Lockbox, n, scene, took.Seconds(), (busy-cpu)/n*1e6, n/(busy-cpu), s.metric("handshakes_total")/n,
		s.metric("resumed_total")/n, s.metric("held_total")/n, s.metric("shed_total")/n, s.metric("unsure_total")/n)
	if s.Idle > 0 && pace.Sleep(ctx, s.Idle) {
		fmt.Fprintf(w, "; idle, %.0f µs a second and %.0f KiB", (s.sum((*hubProcess).cpu)-busy)/n/s.Idle.Seconds()*1e6, (s.sum((*hubProcess).residentMiB)-memory)*1024/n)
	}
	_, err = fmt.Fprintln(w)
	return err
}
