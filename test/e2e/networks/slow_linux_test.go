package networks

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
	"lockbox/test/wan"
)

// cabled returns a node whose link can be slowed.
func cabled(t *testing.T, w *proctest.World, name string) (*node, *wan.Cable) {
	if os.Geteuid() != 0 {
		t.Skip("a cable needs root")
	}
	n := w.Node(name)
	return n, n.Cable()
}

func TestANewcomerOnASlowLinkBringsAnEviction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shape wan.Shape
		flags []string
	}{
		"narrow":  {shape: wan.Shape{Mbit: 0.064, RTT: 100 * time.Millisecond, Buffer: time.Second}},
		"long":    {shape: wan.Shape{RTT: 1200 * time.Millisecond}},
		"limited": {flags: []string{"--upload-limit=2KB"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.NewIsolated(t)
			d := w.Circle("sponsor", "stale", "lost", "d", "e", "f", "g", "h")
			sponsor, stale, lost := d[0], d[1], d[2]
			for _, n := range d[1:] {
				n.Stop()
			}
			newcomer, cable := cabled(t, w, "newcomer")
			newcomer.Join(sponsor)
			newcomer.Up()
			sponsor.Run("evict", "lost", "--yes")
			w.Settle(sponsor, newcomer)
			sponsor.Stop()
			newcomer.Stop()

			cable.Reshape(c.shape)
			newcomer.Up(c.flags...)
			stale.Up()
			stale.Await("hears of the join and the eviction", func(s api.Status) bool {
				return slices.Contains(s.Members, newcomer.ID) && !slices.Contains(s.Members, lost.ID)
			})
		})
	}
}

func TestALaptopOnASlowLinkHearsOfAnEviction(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	d := w.Circle("a", "lost", "c", "d", "e", "f", "g")
	laptop, cable := cabled(t, w, "laptop")
	laptop.Join(d[0])
	laptop.Up()
	w.Settle(append(d, laptop)...)
	laptop.Stop()
	d[1].Stop()
	d[0].Run("evict", "lost", "--yes")

	cable.Reshape(wan.Shape{Mbit: 0.064, RTT: 120 * time.Millisecond, Buffer: 2 * time.Second})
	laptop.Up()
	laptop.Save("note", proctest.Random(2000))
	laptop.Await("hears of the eviction", func(s api.Status) bool { return !slices.Contains(s.Members, d[1].ID) })
}

func TestEvictWaitsForAMemberWhoseLinkItResets(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	d := w.Circle("near", "lost")
	near := d[0]
	far, cable := cabled(t, w, "far")
	far.Join(near)
	far.Up()
	near.Put("old", "wrapped for the lost device")
	w.Settle(near, d[1], far)
	d[1].Stop()

	cable.Reshape(wan.Shape{RTT: 600 * time.Millisecond})
	near.Save("new", "its wraps are unconfirmed as the eviction is signed")
	change, err := near.API.Evict(t.Context(), "lost", near.Phrase)
	if err = cmp.Or(err, near.API.WaitRewrapped(t.Context())); err != nil {
		t.Fatal(err)
	}
	if s := far.Status(); s.Epoch != change.Epoch {
		t.Errorf("the wait ended with the other member at epoch %s, and not %s", s.Epoch, change.Epoch)
	}
}

func TestMembersSyncOverARoundTripOfSeconds(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	near := w.Circle("near")[0]
	far, cable := cabled(t, w, "far")
	far.Join(near)
	far.Up()
	w.Settle(near, far)
	far.Stop()
	cable.Reshape(wan.Shape{RTT: 2400 * time.Millisecond})
	far.Up()
	far.Save("note", "from afar")
	w.Eventually("the note arrives", func() error { return near.Machine.Run("cat", "note") })
}

func TestContainerBridgesDoNotHideTheLAN(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	d := append(w.Circle("laptop", "desktop"), w.Node("tablet"))
	laptop, desktop, tablet := d[0], d[1], d[2]
	laptop.Stop()
	desktop.Stop()
	for i, n := range d {
		n.Shell(fmt.Sprintf("ip address flush dev eth0; ip address add 192.168.1.%d/24 dev eth0", 50+i))
	}
	for i := range 6 {
		laptop.Shell(fmt.Sprintf("ip link add br%d type bridge; ip address add 172.%d.0.1/16 dev br%[1]d; ip link set br%[1]d up", i, 17+i))
	}
	for _, n := range d[:2] {
		n.UseLAN()
		n.Up(anywhere)
	}
	w.Settle(laptop, desktop)
	tablet.Join(laptop)
}
