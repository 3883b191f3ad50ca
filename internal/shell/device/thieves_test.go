package device

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/shell/clearance"
	"lockbox/internal/shell/files"
	"lockbox/test/wan"
)

var thiefSeeds = flag.Int("thieves", 12, "how many schedules TestThievesMeetAReturningDevice tries")

func (c *campus) addrsOf(nodes ...*node) (addrs []netip.AddrPort) {
	for _, n := range nodes {
		addrs = append(addrs, netip.MustParseAddrPort(n.cfg.Listen))
	}
	return addrs
}

// Two members have missed the eviction of one laptop or two, and come back beside them.
// The thieves hear nothing from the hubs. Each schedule picks how the members were away,
// when they save, and which of their ways to the hubs work.
func TestThievesMeetAReturningDevice(t *testing.T) {
	for seed := range uint64(*thiefSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := mathrand.New(mathrand.NewPCG(seed, 0))
			onCampus(t, 3+r.IntN(2), func(c *campus) {
				stale, thieves := c.nodes[:2], c.nodes[2:]
				ours, theirs := c.addrsOf(stale...), c.addrsOf(thieves...)
				stopped := r.IntN(2) == 0
				c.drop(func(from, to netip.AddrPort, _ bool) bool {
					away := slices.Concat(ours, theirs)
					return slices.Contains(away, from) || slices.Contains(away, to)
				})
				if stopped {
					stale[0].down()
				}
				time.Sleep(7*time.Second + time.Duration(r.Int64N(int64(time.Second)<<(seed%7))))
				for _, thief := range thieves {
					must.Get(c.helpdesk.Evictor.Evict(thief.ctx(), "user", thief.Name()))
				}
				secret, early := strings.Repeat(rand.Text(), 1+r.IntN(2)*20_000), !stopped && r.IntN(2) == 0
				if early {
					stale[0].put("secret", secret, replica.Saved)
					time.Sleep(time.Duration(r.Int64N(int64(6 * time.Second))))
				}

				noUDP, noTCP := r.IntN(2) == 0, r.IntN(2) == 0
				if r.IntN(3) == 0 {
					c.freeze(c.keepers()[r.IntN(3)].Addr)
				}
				t.Logf("stopped %t, saved early %t, hubs lack UDP %t and TCP %t", stopped, early, noUDP, noTCP)
				c.drop(func(from, to netip.AddrPort, udp bool) bool {
					if c.isHub(from) {
						from, to = to, from
					}
					return c.isHub(to) && (slices.Contains(theirs, from) || slices.Contains(ours, from) && (udp && noUDP || !udp && noTCP))
				})
				back := time.Now()
				if stopped {
					stale[0].up()
				}
				var saving sync.WaitGroup // A save waits while the device catches up.
				defer saving.Wait()
				if !early {
					time.Sleep(time.Duration(r.Int64N(int64(300 * time.Millisecond))))
					saving.Go(func() { stale[0].put("secret", secret, replica.Saved) })
				}
				if noUDP && noTCP { // Only the five seconds protect it, though two members are in reach.
					time.Sleep(time.Until(back.Add(clearance.Patience)))
				} else {
					time.Sleep(time.Minute)
					stale[1].reads("secret", secret)
				}
				c.cut(thieves...)
				for _, thief := range thieves {
					c.requireNoLoot(thief)
				}
			})
		})
	}
}

// Neither queued frames, nor repair packets, nor a retransmission follows the eviction.
func TestNoDataLeavesForAThiefOnceTheEvictionIsSeen(t *testing.T) {
	for _, delay := range []time.Duration{5, 60, 300, 2000} {
		t.Run(fmt.Sprint(delay*time.Millisecond), func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				a, thief := c.nodes[0], c.nodes[1]
				pair := c.addrsOf(a, thief)
				var counting atomic.Bool
				var sent atomic.Int64
				c.udp.Reshape(wan.Shape{RTT: campusLink.RTT, Mbit: 5, Loss: 0.05})
				c.tap.Store(new(func(packet []byte, from, to netip.AddrPort) bool {
					const handshake = 0x80
					if counting.Load() && from == pair[1] {
						return false // So it opens no new session, in which it would be shown its removal.
					} else if counting.Load() && from == pair[0] && to == pair[1] && len(packet) > 200 && packet[0]&handshake == 0 {
						sent.Add(int64(len(packet)))
					}
					return true
				}))
				data := make([]byte, 4<<20)
				_, _ = rand.Read(data)
				must.Get(a.Files().Put(a.ctx(), "secret", strings.NewReader(string(data)), files.PutOptions{}))
				time.Sleep(delay * time.Millisecond)
				go func() {
					for changed := a.replica.Changed(replica.Membership); a.Log().Live(thief.ID()); changed = a.replica.Changed(replica.Membership) {
						<-changed
					}
					counting.Store(true)
				}()
				a.evict(thief)
				if time.Sleep(time.Minute); sent.Load() > 0 {
					t.Errorf("%d bytes followed the eviction", sent.Load())
				}
			})
		})
	}
}

// The device is held some three seconds into the gap, while its dead sessions are still listed.
func TestTheFiveSecondsDoNotRunDuringAGap(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, thief := c.nodes[0], c.nodes[1]
		pair := c.addrsOf(a, thief)
		c.drop(func(from, to netip.AddrPort, _ bool) bool {
			return slices.Contains(pair, from) || slices.Contains(pair, to)
		})
		must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", thief.Name()))
		time.Sleep(7500 * time.Millisecond)
		c.cut(a, thief)
		a.put("secret", "written after the eviction", replica.Saved)
		time.Sleep(clearance.Patience / 2)
		c.requireNoLoot(thief)
	})
}
