package hub_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// snapshot returns a hub's disk as it is now. Its shares are the very same files.
func snapshot(t *testing.T, o *hubtest.Org, h *hubtest.Hub) disk.Dir {
	from, to := string(h.Disk.(disk.Dir)), t.TempDir()
	o.Check(os.CopyFS(to, os.DirFS(from)))
	o.Check(filepath.WalkDir(from, func(path string, d fs.DirEntry, err error) error {
		if name := strings.TrimPrefix(path, from); err == nil && !d.IsDir() && strings.Contains(name, "shares") {
			o.Check(os.Remove(to + name))
			return os.Link(path, to+name)
		}
		return err
	}))
	return disk.Dir(to)
}

// lodge gives a device's keepers their pieces, and returns a count of those that give them back.
func lodge(t *testing.T, o *hubtest.Org, d *hubtest.Device) (released func() int) {
	list, home, asker := o.Admin.Hubs(), share.HomeOf(d.Log().ID(), d.ID), org.NewKey()
	ticket, hubs := share.Sign(share.Ticket{Home: home, Asker: org.KeyOf(asker)}, d.Key), keepers.Of(list, home.Circle)
	for _, h := range hubs {
		deposit := share.Derive([]byte("secret")).Deposit(list, ticket, home, h.Key)
		c, _, err := wire.Open[wire.Done](t.Context(), o.Host(d.Name), d.Key, h, nil, &wire.Entrust{Hubs: list.Marshal(), Home: home, Deposit: &deposit}, nil)
		o.Check(err)
		c.Close()
	}
	return func() (pieces int) {
		for _, h := range hubs {
			c, release, err := wire.Open[wire.Release](t.Context(), o.Host(d.Name), asker, h, nil, &wire.Unlock{Hubs: list.Marshal(), Home: home}, nil)
			o.Check(err)
			if c.Close(); release.Piece != nil {
				pieces++
			}
		}
		return pieces
	}
}

func TestKeepersThatAreRolledBackReleaseNothing(t *testing.T) {
	for name, c := range map[string]struct{ hubs, rolledBack int }{
		"two, and the third missed the eviction": {3, 2},
		"all three, beside a fourth hub":         {4, 3},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, c.hubs, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "stolen", "other")
				released, hubs := lodge(t, o, d[0]), o.Ranked(d[0])
				d[0].Stop()
				d[1].Stop()
				o.Pass(time.Second)
				var disks []disk.Dir
				for _, h := range hubs[:c.rolledBack] {
					disks = append(disks, snapshot(t, o, h))
				}
				o.Pass(31 * time.Second)
				hubs[c.rolledBack].Stop()
				o.Evict("ann", "stolen")
				o.Check(o.Admin.Close()) // It would bring the eviction back.
				for i, old := range disks {
					hubs[i].Stop()
					hubs[i].Disk = old
				}
				for range 2 { // A restart does not end the doubt.
					restart(o, hubs...)
					for range 3 {
						if pieces := released(); pieces >= share.Needed(o.Admin.Hubs()) {
							t.Fatalf("the stolen device got %d pieces", pieces)
						}
						o.Pass(time.Minute)
					}
					for _, h := range hubs {
						h.Stop()
					}
				}
			})
		})
	}
}

func TestRestartsPutNoPieceInDoubt(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "asleep")[0]
		released := lodge(t, o, d)
		d.Stop()
		for round := range 8 {
			o.Pass(time.Duration(round) * 7 * time.Second)
			some := o.Hubs[round%len(o.Hubs):]
			for _, h := range some {
				h.Stop()
			}
			o.Pass(time.Duration(round) * 11 * time.Second)
			restart(o, some...)
			if o.Pass(5 * time.Second); released() != 3 {
				t.Fatalf("a piece is kept back in round %d", round)
			}
		}
	})
}
