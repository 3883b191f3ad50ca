package hub_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/test/hubtest"
)

// A follower reads one home's feed.
type follower struct {
	t      *testing.T
	admin  *admin.Admin
	cursor string
	absent []string
}

// follow returns a follower that has read all so far.
func follow(t *testing.T, a *admin.Admin) *follower {
	f := &follower{t: t, admin: a}
	f.read()
	return f
}

func (f *follower) read() (lines []string) {
	f.t.Helper()
	for more := true; more; {
		page, err := f.admin.Feed.Events(f.t.Context(), f.cursor, 7)
		if err != nil {
			f.t.Fatal(err)
		}
		for _, e := range page.Events {
			lines = append(lines, e.Action+" "+e.Target+" by "+e.Actor)
		}
		f.cursor, f.absent, more = page.Cursor, page.Absent, page.More
	}
	return lines
}

// expect takes any order, and several gaps of one hub for one.
func (f *follower) expect(want ...string) {
	f.t.Helper()
	got := slices.CompactFunc(slices.Sorted(slices.Values(f.read())), func(a, b string) bool { return a == b && strings.HasPrefix(a, "gap ") })
	if slices.Sort(want); !slices.Equal(got, want) {
		f.t.Fatalf("the feed has\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func atHub(action string, h *hubtest.Hub) string {
	return fmt.Sprintf("%s hub:%s by hub:%[2]s", action, h.Addr)
}

const (
	unlockLine    = "unlock device:ann/laptop by device:ann/laptop"
	allowanceLine = "allowance device:ann/laptop by device:ann/laptop"
)

func (g *guarded) unlock(offline time.Duration) {
	g.request.Spell, g.request.Offline = share.NewSpell(), offline
	g.expectOpens(true)
}

func TestTheFeedTellsEachEventOnce(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		f := follow(t, appoint(t, o, "eve", org.Auditor, 24*time.Hour).Admin)
		d := o.Circle("ann", "desk", "phone", "tablet", "laptop")
		_ = o.Admin.Operator.Announce(t.Context())
		f.expect("user.enrol user:ann by admin:Example", "join device:ann/desk by owner:ann", "join device:ann/phone by owner:ann",
			"join device:ann/tablet by owner:ann", "join device:ann/laptop by owner:ann")
		ownerEvicts(o, d[0], d[1])
		o.Evict("ann", "tablet")
		f.expect("evict device:ann/phone by owner:ann", "evict device:ann/tablet by admin:Example")
		g := guard(t, o, d[3])
		g.unlock(0)
		g.unlock(time.Hour)
		g.restoreShares()
		f.expect("policy.set fleet by root", unlockLine, unlockLine, allowanceLine, "shares.restore fleet by admin:Example")

		sam := appoint(t, o, "sam", org.Admin, time.Hour)
		o.Check(sam.call(t, 0, sam.notice(org.Statement{Kind: 200, Time: time.Now().Unix(), User: "ann"})))
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(time.Second)
		f.expect("admin.add admin:sam by root", "notice.sign user:ann by admin:sam", "admin.revoke admin:sam by root", "hubs.sign fleet by root")

		restart(o, o.Hubs...)
		f.expect()
		g.addKeepers(1)
		added := o.Hubs[5]
		f.expect("hub.add hub:"+added.Addr+" by root", "hubs.sign fleet by root", atHub("hub.begin", added), "shares.restore fleet by admin:Example")
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{added.Addr}, nil))
		o.Pass(time.Second)
		f.expect("hub.remove hub:"+added.Addr+" by root", "hubs.sign fleet by root", atHub("gap", added))
	})
}

func TestTheFeedNamesAbsentHubsAndCatchesUpWithThem(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		f, hubs := follow(t, o.Admin), o.Ranked(g.Device)
		g.unlock(0)
		hubs[0].Stop()
		f.expect(unlockLine)
		restart(o, hubs[0])
		g.unlock(0)
		hubs[0].Stop()
		hubs[1].Stop()
		if f.expect(); len(f.absent) != 2 {
			t.Fatalf("the absent hubs are %v", f.absent)
		}
		hubs[2].Stop()
		o.Check(o.Admin.Feed.Record(t.Context(), admin.Act{Action: "token.add", Target: "token:desk"}))
		restart(o, hubs...)
		if f.expect(unlockLine, "token.add token:desk by admin:Example"); f.absent != nil {
			t.Fatalf("the absent hubs are %v", f.absent)
		}
	})
}

func TestALostDiskIsAGapEvenToAReaderThatWasBehind(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied: ", emptied), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				behind, never := colleague(t, o, "sam"), colleague(t, o, "kim")
				_ = o.Admin.Operator.Announce(t.Context())
				h, slow, quick := o.Ranked(g.Device)[0], follow(t, behind), follow(t, o.Admin)
				backup := snapshot(t, o, h)
				g.unlock(0)
				quick.expect(unlockLine)
				h.Stop()
				want := []string{atHub("gap", h)}
				if h.Disk = backup; emptied {
					h.Empty()
					want = append(want, atHub("hub.begin", h))
				}
				restart(o, h)
				quick.expect(want...)
				slow.expect(append(want, unlockLine)...)
				if all := (&follower{t: t, admin: never}).read(); !slices.Contains(all, atHub("gap", h)) {
					t.Fatalf("a new reader has no gap in %q", all)
				}
			})
		})
	}
}

// A countingDisk counts the syncs of a hub's record of events.
type countingDisk struct {
	disk.FS
	syncs *atomic.Int64
}

type eventsFile struct{ disk.File }

func (d countingDisk) Create(name string) (disk.File, error) {
	f, err := d.FS.Create(name)
	if err == nil && strings.HasPrefix(name, "events/") {
		f = eventsFile{f}
	}
	return f, err
}

func (d countingDisk) Sync(files ...disk.File) error {
	if f, ok := files[0].(eventsFile); ok {
		d.syncs.Add(1)
		return d.FS.Sync(f.File)
	}
	return d.FS.Sync(files...)
}

func TestACrashLosesNoEventThoughNothingWaitsForOne(t *testing.T) {
	for _, c := range []struct {
		name           string
		unlocks, joins int
		syncs          int64
	}{{"one of each", 1, 0, 0}, {"an unlock hides the last", 3, 0, 2}, {"more records than a start looks at", 1, 300, 1}} {
		t.Run(c.name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				h, syncs := o.Hubs[0], new(atomic.Int64)
				events := filepath.Join(string(h.Disk.(disk.Dir)), "events")
				h.Disk = countingDisk{h.Disk, syncs}
				restart(o, h)
				g := guard(t, o, o.Circle("ann", "phone", "laptop")...)
				var enrolments [][]byte
				for i := range c.joins {
					enrolments = append(enrolments, must.Get(o.Admin.Staff.Enrol(fmt.Sprint("user", i))))
				}
				f := follow(t, o.Admin)
				o.Pass(time.Minute)

				syncs.Store(0)
				want := []string{"evict device:ann/phone by admin:Example"}
				o.Evict("ann", "phone")
				for range c.unlocks {
					g.unlock(time.Hour)
					want = append(want, unlockLine, allowanceLine)
				}
				for i, enrolment := range enrolments {
					d := must.Get(hubtest.Found("desk", enrolment))
					o.Start(d)
					d.Stop()
					want = append(want, fmt.Sprintf("join device:user%d/desk by owner:user%[1]d", i))
				}
				if syncs.Load() != c.syncs {
					t.Fatalf("the record was synced %d times, want %d", syncs.Load(), c.syncs)
				}

				// Only the record is put back, since the store and the vault are durable already.
				crashed := filepath.Join(t.TempDir(), "events")
				o.Check(os.CopyFS(crashed, os.DirFS(events)))
				h.Stop()
				o.Check(errors.Join(os.RemoveAll(events), os.Rename(crashed, events)))
				restart(o, h)
				f.expect(want...)
			})
		})
	}
}

func TestTheFeedRefusesWrongCursorsAndFormerAuditors(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		eve, bob := appoint(t, o, "eve", org.Auditor, time.Minute), appoint(t, o, "bob", org.Auditor, time.Hour)
		own := follow(t, eve.Admin).cursor
		for _, cursor := range []string{"0", own[:len(own)-1], own + "00", strings.Repeat("0", len(own)), follow(t, bob.Admin).cursor} {
			if _, err := eve.Feed.Events(t.Context(), cursor, 1); !errors.Is(err, admin.ErrCursor) {
				t.Errorf("the cursor %q gives %v", cursor, err)
			}
		}
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "bob"))
		o.Pass(time.Minute)
		for reason, a := range map[string]*appointee{"expired": eve, "revoked": bob} {
			_, err := a.Feed.Events(t.Context(), "", admin.MaxEvents)
			wantRefused(t, err, reason)
		}
	})
}

func TestMetricsCountWhatNeedsAttention(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "phone", "laptop")
		d[0].Stop()
		d[0].Condition = func() dossier.Condition { return dossier.Condition{Version: "1", System: "linux", Unsynced: 2} }
		o.Start(d[0])
		g := guard(t, o, d[1:]...)
		o.Evict("ann", "phone")
		o.Pass(time.Minute)
		hubs := o.Ranked(g.Device)
		expect := func(unsealed, absent int) {
			t.Helper()
			want := admin.Alerts{Devices: 2, Online: 1, OpenEvictions: 1, Unsynced: 1, Unsealed: unsealed, Hubs: 5, Absent: absent}
			if got := must.Get(o.Admin.Fleet.Alerts(t.Context())); *got != want {
				t.Fatalf("the counts are %+v, want %+v", *got, want)
			}
		}
		expect(1, 0)
		for _, name := range []string{"open_evictions", "unsynced_devices", "unsealed_devices"} {
			if keeper, other := counted(o, hubs[2], name), counted(o, hubs[4], name); keeper != 1 || other != 0 {
				t.Errorf("%s is %d at a keeper, and %d at another hub", name, keeper, other)
			}
		}

		hubs[0].Stop()
		o.Pass(time.Minute)
		g.unlock(time.Hour)
		expect(2, 1)
		restart(o, hubs[0]) // It has missed the allowance.
		expect(2, 0)
		hubs[1].Stop()
		o.Pass(time.Minute)
		_ = g.deposit(0)    // The stopped keeper fails.
		restart(o, hubs[1]) // It has missed the renewal.
		expect(1, 0)
	})
}

func TestAnAuditorFollowsARotation(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		f := follow(t, appoint(t, o, "eve", org.Auditor, time.Hour).Admin)
		must.Get(admin.RotateRoot(t.Context(), o.Config(o.Home), func(admin.Handover) error { return nil }))
		o.Pass(time.Second)
		f.expect("root.rotate fleet by root", "admin.revoke admin:Example by root", "admin.add admin:Example by root", "hubs.sign fleet by root", "policy.set fleet by root")
	})
}
