package device

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
	"lockbox/test/wan"
)

// isOpenQUIC tells a packet of a QUIC connection that has shaken hands from all others.
func isOpenQUIC(packet []byte) bool { return packet[0]&0xc0 == 0x40 }

func isHandshake(packet []byte) bool { return packet[0]&0x80 != 0 }

// filterUDP lets only some datagrams pass between devices and hubs. It returns a count of the bytes that reach hubs.
func (c *campus) filterUDP(passes func(packet []byte) bool) *atomic.Int64 {
	var reached atomic.Int64
	c.tap.Store(new(func(packet []byte, from, to netip.AddrPort) bool {
		ok := !c.isHub(from) && !c.isHub(to) || passes(packet)
		if ok && c.isHub(to) {
			reached.Add(int64(len(packet)))
		}
		return ok
	}))
	return &reached
}

func TestLostPacketsCostADepositNoRoundTrip(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		const size = 900_000
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		var packets atomic.Int64
		byUDP := c.filterUDP(func([]byte) bool { return packets.Add(1)%200 != 0 })
		var took []time.Duration
		for range 5 {
			time.Sleep(time.Second)
			took = append(took, c.deposit(a, size))
		}
		c.atMost("a deposit", median(took), campusLink.Floor(size)*13/10)
		if byUDP.Load() < 5*size {
			c.t.Errorf("only %d bytes went by UDP", byUDP.Load())
		}
	})
}

func TestADepotIsReachedByTCPWhileUDPFails(t *testing.T) {
	for name, passes := range map[string]func([]byte) bool{
		"blocked": func([]byte) bool { return false },
		// A hub of 0.3.1 answers pings and queries, and ignores the rest.
		"no QUIC":         func(packet []byte) bool { return packet[0] == 0 },
		"only handshakes": func(packet []byte) bool { return !isOpenQUIC(packet) },
	} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				const size = 3_000_000
				a, b := c.nodes[0], c.nodes[1].down()
				time.Sleep(10 * time.Second)
				c.filterUDP(passes)
				c.atMost("a deposit as UDP fails", c.deposit(a, noteSize), 3*time.Second)
				time.Sleep(time.Minute)
				a.Woke()
				c.atMost("a large one after a sleep", c.deposit(a, size), time.Second)
				a.put("f", "by TCP", replica.Deposited)

				byUDP := c.filterUDP(func([]byte) bool { return true })
				time.Sleep(12 * time.Minute)
				byUDP.Store(0)
				if c.deposit(a, size); byUDP.Load() < size {
					c.t.Errorf("only %d bytes went by UDP once it worked again", byUDP.Load())
				}
				a.down()
				c.filterUDP(passes)
				b.up().check(b.Files().Sync(b.ctx(), replica.Synced, 0))
				b.reads("f", "by TCP")
			})
		})
	}
}

func TestATransferMovesToTCPWhenUDPBreaksInPart(t *testing.T) {
	for name, drops := range map[string]func(size int, toHub bool) bool{
		"up":         func(_ int, toHub bool) bool { return toHub },
		"down":       func(_ int, toHub bool) bool { return !toHub },
		"large up":   func(size int, toHub bool) bool { return size > 1000 && toHub },
		"large down": func(size int, toHub bool) bool { return size > 1000 && !toHub },
	} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				const size = 4_000_000
				a, b := c.nodes[0].down(), c.nodes[1].down()
				breakMidway := func() {
					var passed atomic.Int64
					c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
						return passed.Add(int64(len(packet))) < size/4 || !drops(len(packet), c.isHub(to))
					}))
				}
				breakMidway()
				c.atMost("a deposit", c.deposit(a.up(), size), 5*time.Second)
				want, began := a.Status().Files, time.Now()
				a.down()
				breakMidway()
				b.up().eventually("has the file", func() bool { s := b.Status(); return s.Files-s.Absent == want })
				c.atMost("collecting it", time.Since(began), 5*time.Second)
			})
		})
	}
}

func TestACallMovesToQUICAfterALostHandshake(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0].down(), c.nodes[1].down()
		mended := time.Now().Add(700 * time.Millisecond)
		byUDP := c.filterUDP(func(packet []byte) bool { return packet[0] == 0 || time.Now().After(mended) })
		a.up()
		time.Sleep(3 * time.Second)
		if c.deposit(a, 500_000); byUDP.Load() < 500_000 {
			c.t.Errorf("only %d bytes went by UDP", byUDP.Load())
		}
	})
}

func TestALateKeeperIsLeftWithinASecond(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		c.drop(func(from, to netip.AddrPort, _ bool) bool {
			return slices.Contains([]string{from.String(), to.String()}, own) && c.isHub(from) != c.isHub(to)
		})
		cutAt := time.Now()
		c.atMost("a deposit", c.deposit(a, noteSize), time.Second)
		time.Sleep(time.Until(cutAt.Add(time.Second)))
		if now := a.Hub().Attached(); now == own || now == "" {
			c.t.Errorf("a second after it was cut off from %s, the device's hub is %q", own, now)
		}
	})
}

func TestASlowKeeperKeepsItsDevices(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		var strayed atomic.Bool
		c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
			if isHandshake(packet) && c.isHub(to) && to.String() != own {
				strayed.Store(true)
			}
			return true
		}))
		c.fsync.Store(int64(2 * time.Second))
		if took := c.deposit(a, noteSize); took < 2*time.Second || strayed.Load() {
			c.t.Errorf("a deposit took %v, and that another keeper was dialled is %t", took, strayed.Load())
		}
		c.fsync.Store(0)
	})
}

// A hub that is short of CPU is late even with its acknowledgements, and only its kernel still answers.
func TestAKeeperThatRunsLateKeepsItsDevices(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		var strayed atomic.Bool
		c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
			if isHandshake(packet) && c.isHub(to) && to.String() != own {
				strayed.Store(true)
			}
			return true
		}))
		c.freeze(own)
		time.AfterFunc(700*time.Millisecond, func() { c.freeze("") })
		if c.deposit(a, noteSize); strayed.Load() || a.Hub().Attached() != own {
			c.t.Errorf("the device has gone from %s to %s, and that another keeper was dialled is %t", own, a.Hub().Attached(), strayed.Load())
		}
	})
}

func TestADeviceStartsAtTheSiteThatWasNearest(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0].down(), c.nodes[1].down()
		for i, hub := range c.keepers() {
			a.check(c.helpdesk.Operator.SetSite(a.ctx(), hub.Addr, fmt.Sprint("site", i)))
		}
		// Only the last keeper's site answers.
		nearest := c.keepers()[2].Addr
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return !c.isHub(from) && to.String() != nearest })
		a.up()
		time.Sleep(time.Minute)
		a.down()
		var first atomic.Pointer[netip.AddrPort]
		c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
			if isHandshake(packet) && c.isHub(to) {
				first.CompareAndSwap(nil, &to)
			}
			return true
		}))
		if c.deposit(a.up(), noteSize); first.Load().String() != nearest {
			c.t.Errorf("the first handshake went to %v, and not to %s", first.Load(), nearest)
		}
		a.down().check(os.WriteFile(filepath.Join(a.cfg.Home, sitesFile), bytes.Repeat([]byte{'['}, 100), 0o600))
		c.deposit(a.up(), noteSize)
	})
}

func TestATransferOutlivesTheHeartbeatsThatItHoldsUp(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b, data := c.nodes[0].down(), c.nodes[1].down(), make([]byte, 320_000)
		_, _ = rand.Read(data)
		throttled := func(n *node, transfer func(ctx context.Context) error) {
			c.udp.Reshape(campusLink)
			c.drop(nil)
			n.up()
			time.Sleep(campusLink.RTT * 3 / 2) // It has shaken hands, and no more.
			c.udp.Reshape(wan.Shape{RTT: 100 * time.Millisecond, Mbit: 0.064, Buffer: 8 * time.Second})
			// Here TCP has no part in the line, so what would wait behind the transfer is dropped.
			c.drop(func(from, to netip.AddrPort, udp bool) bool { return !udp && c.isHub(from) != c.isHub(to) })
			ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Minute)
			defer cancel()
			var dialledAgain atomic.Bool
			began, keeper := time.Now(), c.keepers()[0].Addr
			c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
				if isHandshake(packet) && to.String() == keeper && time.Since(began) > 5*time.Second {
					dialledAgain.Store(true)
				}
				return true
			}))
			defer c.tap.Store(nil)
			n.check(transfer(ctx))
			if dialledAgain.Load() {
				c.t.Errorf("%s gave up its connection in a transfer of %v", n.Name(), time.Since(began))
			}
		}
		throttled(a, func(ctx context.Context) error {
			_, err := a.Files().Wait(ctx, must.Get(a.Files().Put(ctx, "scan", bytes.NewReader(data), files.PutOptions{})), replica.Deposited, 0)
			return err
		})
		a.down()
		throttled(b, func(ctx context.Context) error {
			for want := b.Status().Files + 1; ctx.Err() == nil && b.Status().Files-b.Status().Absent < want; {
				time.Sleep(time.Second)
			}
			return ctx.Err()
		})
		c.cut(b)
		b.reads("scan", string(data))
	})
}
