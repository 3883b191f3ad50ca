package player

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/mesh"
	"lockbox/internal/storage/identity"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/stage"
)

// A thief is the product's own device, kept from hearing of its eviction. Its
// own connections are shut, but for those of the devices that it admits. A
// second mesh dials the members with its key, and lies to it about what they
// say. So it goes on saving, signing and pushing as if nothing had happened.

const (
	// deafLead is how long before its eviction a device stops listening, so
	// that a quick eviction cannot get in first.
	deafLead = 250 * time.Millisecond
	// raidPeriod is how often a thief dials each member.
	raidPeriod = time.Second
)

// steal makes the device a thief's whenever the plan says so. If that is now,
// the device is deaf when steal returns.
func (l *life) steal() {
	for i, step := range l.circle.Steps {
		if step.Do != plan.Evict || step.On != l.slot || step.Thief {
			continue
		}
		until := l.circle.End + 3*raidPeriod/2 // time for a raid after the last fault
		returns := false
		for _, later := range l.circle.Steps[i:] {
			if later.Do == plan.Rejoin && later.On == l.slot && !returns {
				until, returns = later.At, true
			}
		}
		if now := l.clock.Now(); returns && now >= until {
			continue
		} else if now >= step.At-deafLead {
			l.host.Firewall(l.accomplice)
		}
		l.work(func() {
			if !l.clock.Until(l.ctx, step.At-deafLead) {
				return
			}
			l.host.Firewall(l.accomplice)
			ctx, cancel := context.WithDeadline(l.ctx, l.clock.Zero().Add(until))
			defer cancel()
			if err := l.raid(ctx); ctx.Err() == nil {
				l.crashed(err)
			} else if !returns {
				l.crashed(l.tryDepots())
			}
		})
	}
}

// accomplice lets in the devices that a thief is to admit.
func (l *life) accomplice(peer faultnet.Party, inbound bool) bool {
	for _, step := range l.circle.Steps {
		if step.Thief && step.By == l.slot && step.Do != plan.Evict && peer == faultnet.Device(l.circle.Index, step.On) {
			return inbound
		}
	}
	return false
}

// shun keeps an accomplice from telling its sponsor the bad news.
func (l *life) shun(sponsor faultnet.Party) {
	l.host.Firewall(func(peer faultnet.Party, _ bool) bool { return peer != sponsor })
}

// raid keeps dialling the members until ctx ends.
func (l *life) raid(ctx context.Context) error {
	r, err := l.device(ctx)
	if err != nil {
		return err
	}
	keys, err := identity.Load(disk.Dir(stage.Home(l.dir)), identity.KeysFile, secret)
	if err != nil || keys.Sign == nil {
		return err
	}
	scratch := filepath.Join(l.dir, "raid")
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	host := l.network.Host(l.party)
	defer host.Kill()
	host.Firewall(func(peer faultnet.Party, _ bool) bool {
		return !l.accomplice(peer, true) && l.circle.Running(l.slot, l.clock.Now())
	})
	m, err := mesh.Listen(mesh.Config{
		Key: keys.Sign, Disk: disk.Dir(scratch), Logger: l.logger("thief " + l.String()),
		Network: dialOnly{host, l.network.Host(faultnet.Device(l.circle.Index, plan.MaxDevices+l.slot))},
		Log:     r.Log, Changed: func() <-chan struct{} { return r.Replica().Changed(replica.Membership) },
		Connect: func(peer circle.DeviceID, conn *link.Conn) link.Session {
			return liar{r.Replica().Connect(peer, conn), r.Replica()}
		},
		DialsSettled: r.Replica().DialsSettled,
	})
	if err != nil {
		return err
	}
	m.Start(nil)
	for ok := true; ok; ok = pace.Sleep(ctx, raidPeriod) {
		for _, member := range r.Log().Members() {
			m.Introduce(member.ID, []string{faultnet.Device(l.circle.Index, l.circle.Slot(member.Name)).Addr().String()}, false)
		}
		m.Redial()
	}
	return m.Close()
}

// dialOnly dials as one party, and listens as another that nobody can reach.
type dialOnly struct {
	link.Network
	nobody *faultnet.Host
}

func (d dialOnly) Listen(addr string) (net.Listener, error) { return d.nobody.Listen(addr) }

// liar sits between a thief's replica and a member.
type liar struct {
	*replica.Session
	thief *replica.Replica
}

// Next replays the thief's whole log in every hello.
func (s liar) Next(l lane.Lane, buf []byte) []byte {
	return rewriteHello(s.Session.Next(l, buf), func(h *protocol.Hello) { h.Records = s.thief.Log().Since(nil) })
}

// Receive makes every hello, refusals included, say that the member agrees.
func (s liar) Receive(l lane.Lane, frame []byte) error {
	return s.Session.Receive(l, rewriteHello(frame, func(h *protocol.Hello) {
		log := s.thief.Log()
		*h = protocol.Hello{Epoch: log.Epoch(), Heads: log.Heads(), Ready: true}
	}))
}

func rewriteHello(frame []byte, change func(*protocol.Hello)) []byte {
	parsed, err := protocol.Parse(frame)
	if err != nil || parsed.Hello == nil {
		return frame
	}
	change(parsed.Hello)
	frame = protocol.AppendHello(nil, parsed.Hello)
	parsed.Stamp(frame)
	return frame
}
