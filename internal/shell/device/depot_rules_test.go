package device

import (
	"testing"
	"time"

	"lockbox/internal/replica"
)

func TestNewFileWaitsWhileAListingIsPartial(t *testing.T) {
	for full := range 3 { // One of them is the device's nearest.
		onCampus(t, 2, func(c *campus) {
			a, b := c.nodes[0], c.nodes[1].down()
			c.deposit(a, noteSize)
			a.down()
			b.up().check(b.Files().Sync(b.ctx(), replica.Synced, 0))
			b.down()
			time.Sleep(time.Minute)
			c.cramped.Store(&[]string{c.keepers()[full].Addr})
			time.Sleep(time.Minute)
			a.up().put(".lockboxignore", "secret\n", replica.Deposited)
			want := a.Status().Files + 1
			a.down()
			b.up()
			time.Sleep(5 * time.Second)
			b.put("secret", "stays", replica.Saved)
			b.put("public", "goes", replica.Saved)
			time.Sleep(time.Minute)
			c.cramped.Store(nil)
			time.Sleep(5 * time.Minute)
			b.reads("secret", "stays")
			b.down()
			if a.up().reads("public", "goes"); a.Status().Files != want {
				c.t.Errorf("with keeper %d full, the ignored file was sent", full)
			}
		})
	}
}
