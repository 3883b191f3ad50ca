package device

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/shell/clearance"
	"lockbox/internal/shell/files"
)

// deposit times a new file until it is deposited.
func (c *campus) deposit(n *node, size int) time.Duration {
	data, began := make([]byte, size), time.Now()
	_, _ = rand.Read(data)
	n.put(rand.Text(), string(data), replica.Deposited)
	return time.Since(began)
}

func (c *campus) atMost(what string, took, most time.Duration) {
	c.t.Helper()
	if c.t.Logf("%s: %v", what, took); took > most {
		c.t.Errorf("%s: that is more than %v", what, most)
	}
}

func TestADeviceWakesToWhatWasDeposited(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		c.atMost("a small deposit", c.deposit(a, noteSize), campusLink.RTT*13/10)
		const saves = 100
		for i := range saves {
			a.put(fmt.Sprint("f", i), fmt.Sprint(i), replica.Deposited)
		}
		want := a.Status().Files
		a.down()

		began := time.Now()
		b.up().reads(fmt.Sprint("f", saves-1), fmt.Sprint(saves-1))
		if c.atMost("the first read", time.Since(began), time.Second); b.Status().Files != want {
			c.t.Fatalf("%+v", b.Status())
		}
		b.check(b.Files().Sync(b.ctx(), replica.Synced, 0))
		b.down()
		a.up().check(a.Files().Sync(a.ctx(), replica.Synced, 0))
	})
}

func TestTheDepotTakesThePlaceOfAMemberThatFallsAsleep(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		c.cut(c.nodes[1])
		c.atMost("a deposit", c.deposit(c.nodes[0], noteSize), time.Second)
	})
}

func TestAnyKeeperTakesAndGivesParcels(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1].down()
		for _, keeper := range c.keepers() {
			a.put("before", keeper.Addr, replica.Deposited)
			time.Sleep(5 * time.Second)
			c.freeze(keeper.Addr)
			c.atMost("a deposit as a keeper freezes", c.deposit(a, noteSize), 15*time.Second)
			a.down()
			began := time.Now()
			b.up().reads("before", keeper.Addr)
			c.atMost("a start meanwhile", time.Since(began), 2*time.Second)
			c.freeze("")
			time.Sleep(2 * time.Minute)
			a, b = b, a
		}
	})
}

func TestIgnoreRulesInTheDepotComeBeforeNewFiles(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		c.cut(b)
		time.Sleep(time.Minute)
		a.put(".lockboxignore", "secret\n"+strings.Repeat("#\n", 4000), replica.Deposited)
		want := a.Status().Files + 1
		a.down()
		b.put("secret", "stays", replica.Saved)
		res := must.Get(b.Files().Put(b.ctx(), "public", bytes.NewReader([]byte("goes")), files.PutOptions{}))
		c.drop(nil)
		must.Get(b.Files().Wait(b.ctx(), res, replica.Deposited, 0))
		b.check(b.Flush(b.ctx()))
		b.reads("secret", "stays")
		b.down()
		if a.up().reads("public", "goes"); a.Status().Files != want {
			c.t.Fatalf("%+v", a.Status())
		}
	})
}

func TestTheLimitsCoverADepot(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		const rate, size = 200_000, 2_000_000
		a, b := c.nodes[0].down(), c.nodes[1].down()
		a.cfg.UploadLimit, b.cfg.DownloadLimit = rate, rate
		up := c.deposit(a.up(), size)
		a.down()
		began := time.Now()
		b.up().check(b.Files().Sync(b.ctx(), replica.Synced, 0))
		if down := time.Since(began); min(up, down) < 9*time.Second || max(up, down) > 13*time.Second {
			c.t.Fatalf("ten seconds' worth took %v up and %v down", up, down)
		}
	})
}

type slowDisk struct {
	disk.FS
	fsync *atomic.Int64
}

func (d slowDisk) Sync(files ...disk.File) error {
	time.Sleep(time.Duration(d.fsync.Load()))
	return d.FS.Sync(files...)
}

func TestADepositTakesOneRoundTripAndOneFsync(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		const fsync = 30 * time.Millisecond
		a, _ := c.nodes[0].down(), c.nodes[1].down()
		a.cfg.Disk = slowDisk{disk.Dir(a.cfg.Home), &c.fsync}
		c.deposit(a.up(), noteSize)
		for _, size := range []int{noteSize, 900_000} {
			var took []time.Duration
			for range 3 {
				time.Sleep(time.Minute)
				c.deposit(a, noteSize) // It opens files that have been closed for a rest.
				time.Sleep(3 * time.Second)
				c.fsync.Store(int64(fsync))
				took = append(took, c.deposit(a, size))
				c.fsync.Store(0)
			}
			c.atMost(fmt.Sprint(size, " bytes"), median(took), (campusLink.RTT+fsync)*13/10+campusLink.Transfer(size)*11/10)
		}
	})
}

func TestAKeeperThatIsCutOffIsUsedAfterTheWaitForTheOthers(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0].down(), c.nodes[1].down()
		side := []string{a.cfg.Listen, b.cfg.Listen, c.keepers()[0].Addr}
		c.drop(func(from, to netip.AddrPort, _ bool) bool {
			return slices.Contains(side, from.String()) != slices.Contains(side, to.String())
		})
		time.Sleep(time.Minute)
		began := time.Now()
		if a.up().put("f", "across the night", replica.Deposited); time.Since(began) < clearance.Patience {
			c.t.Errorf("the device deposited after %v, though no hub could vouch for its log", time.Since(began))
		}
		c.atMost("a deposit", time.Since(began), clearance.Patience+time.Second)
		a.down()
		b.up().reads("f", "across the night")
	})
}

func TestUnitsChangedApartConflictWholeByWayOfADepot(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		write := func(n *node, text string, level replica.Level) {
			n.put("repo/.git/HEAD", text, level)
			n.put("repo/.git/refs/heads/main", text, level)
		}
		write(a, "first", replica.All)
		b.down()
		write(a, "by a", replica.Deposited)
		a.down()
		c.cut(b)
		write(b.up(), "by b", replica.Saved)
		b.down()
		c.drop(nil)
		for _, n := range []*node{b, a, b} {
			n.up()
			time.Sleep(10 * time.Second)
			n.reads("repo/.git/HEAD", "by b")
			if n.reads("repo/.git/refs/heads/main", "by b"); n.Status().Conflicts != 1 {
				c.t.Errorf("%s: %+v", n.Name(), n.Status())
			}
			n.down()
		}
	})
}

type idleLink struct{}

func (idleLink) Wake(lane.Lane) {}
func (idleLink) Reset()         {}

func TestAStopWaitsForADepotWhileAHubAnswers(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		a.Replica().ConnectDepot("another", idleLink{}).Close() // That ends the call, so it is between two keepers.
		a.put("note", "the only copy", replica.Saved)
		if a.Replica().Depot().Open > 0 {
			c.t.Fatal("it has a depot already")
		}
		a.down()
		b.up()
		time.Sleep(time.Minute)
		if _, err := b.Files().Stat(b.ctx(), "note"); err != nil {
			c.t.Error(err)
		}
	})
}
