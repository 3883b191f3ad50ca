package admin_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/test/hubtest"
)

// A fleet is changed and broken at random.
type fleet struct {
	*hubtest.Org
	t       *testing.T
	circles [][]*hubtest.Device
	stopped map[*hubtest.Hub]bool
	named   int
}

func (f *fleet) name() string { f.named++; return fmt.Sprint("pc", f.named) }

// found may give a user a second circle, under another spelling.
func (f *fleet) found() {
	user := fmt.Sprint([]string{"user", "USER"}[rand.IntN(2)], rand.IntN(12))
	f.circles = append(f.circles, f.Circle(user, []string{f.name(), f.name(), f.name()}[rand.IntN(3):]...))
}

func (f *fleet) change() {
	c := rand.IntN(len(f.circles))
	first, d := f.circles[c][0], f.circles[c][rand.IntN(len(f.circles[c]))]
	switch rand.IntN(6) {
	case 0:
		f.found()
	case 1:
		if first.Log().Live(first.ID) {
			f.circles[c] = append(f.circles[c], f.Join(first, f.name()))
		}
	case 2:
		_ = first.Evict(d) // Either may be out.
	case 3:
		_, _ = f.Admin.Evictor.Evict(f.t.Context(), d.Log().Enrolment().Name, d.ID.String()) // Its hubs may be away.
	default:
		if d.Stop(); rand.IntN(2) == 0 {
			condition := dossier.Condition{Version: fmt.Sprint(rand.IntN(3)), System: "linux", Unsynced: rand.Uint32N(3), Deposited: new(rand.Uint32N(2))}
			d.Condition = func() dossier.Condition { return condition }
			f.Start(d)
		}
	}
}

func (f *fleet) fault() {
	switch h := f.Hubs[rand.IntN(len(f.Hubs))]; {
	case f.stopped[h]:
		if delete(f.stopped, h); rand.IntN(2) == 0 {
			h.Empty()
		}
		h.Start()
	case rand.IntN(3) == 0 && len(f.stopped) < len(f.Hubs)/2:
		f.stopped[h] = true
		h.Stop()
	case rand.IntN(3) == 0:
		for _, other := range f.Hubs { // It goes stale, and has news of its own.
			f.Cut(h.Host, other.Host)
		}
	case rand.IntN(3) == 0:
		_ = f.Admin.Operator.SetSite(f.t.Context(), h.Addr, fmt.Sprint("site", rand.IntN(2))) // Absent hubs may prevent it.
	default:
		f.Heal()
	}
}

// A recount is the full listings, with their errors.
type recount struct {
	time            time.Time
	evictions       []admin.Eviction
	devices         []admin.Device
	unheard, absent error
}

func (f *fleet) recount(a *admin.Admin) (r recount) {
	r.evictions, r.unheard = a.Evictor.Evictions(f.t.Context(), "")
	r.devices, r.absent = a.Fleet.Devices(f.t.Context(), "")
	f.Pass(0)
	r.time = time.Now()
	return r
}

// check compares the quick answers of a new process with a recount, and reports whether the hubs gave any. Asking
// can itself take time or pass on news, so it goes by a comparison before and after which the recounts are the same.
func (f *fleet) check() bool {
	full := f.Keep(admin.Open(f.Config(f.Home)))
	defer full.Close()
	f.Pass(time.Duration(rand.IntN(12_000)) * time.Millisecond)
	for range 20 {
		fresh := f.Keep(admin.Open(f.Config(f.Home)))
		fresh.Fleet.Health(f.t.Context())
		f.Pass(0)
		began, before, quick := time.Now(), f.recount(full), fresh
		if _, err := admin.SplitPartial(before.absent); err != nil {
			f.Check(fresh.Close())
			return false
		} else if !reflect.DeepEqual(before.absent, before.unheard) {
			quick = full // It remembers the logs of a hub that lists evictions, and refuses to count.
		}
		differences := f.compare(quick, before)
		f.Check(fresh.Close())
		if f.Pass(0); time.Since(began) == 0 && reflect.DeepEqual(before, f.recount(full)) {
			if len(differences) > 0 {
				f.t.Fatal(strings.Join(differences, "\n"))
			}
			return true
		}
	}
	f.t.Log("the fleet did not stand still")
	return false
}

func (f *fleet) compare(quick *admin.Admin, want recount) (differences []string) {
	ctx, devices, without := f.t.Context(), slices.Clone(want.devices), want.absent
	overview := must.Get(quick.Fleet.Overview(ctx))
	same := func(what string, got, want any) {
		if !reflect.DeepEqual(got, want) && fmt.Sprint(got, want) != "[] []" {
			differences = append(differences, fmt.Sprintf("%s: got\n%+v\nand the recount has\n%+v", what, got, want))
		}
	}
	same("hubs left out", overview.Partial.Err(), without)
	users, members, versions, online, alone := map[string]bool{}, map[string]int{}, map[string]int{}, 0, 0
	for _, d := range devices {
		users[strings.ToLower(d.User)], members[d.Circle] = true, 0
	}
	devices = slices.DeleteFunc(devices, func(d admin.Device) bool { return d.State != "member" })
	for _, d := range devices {
		members[d.Circle]++
		if versions[d.Version]++; d.Online {
			online++
		}
	}
	for _, n := range members {
		if n == 1 {
			alone++
		}
	}
	same("users, circles, devices, online and alone", []int{overview.Users, overview.Circles, overview.Devices, overview.Online, len(overview.Alone)},
		[]int{len(users), len(members), len(devices), online, alone})

	const rows, span = 3, 10 * time.Second
	all := &admin.Selection{From: rand.IntN(len(devices) + 1)}
	unseen := &admin.Selection{Sieve: dossier.Sieve{UnseenSince: new(time.Now().Add(-span).Unix())}}
	atRisk := &admin.Selection{Sieve: dossier.Sieve{Unsynced: true}}
	counted, err := quick.Fleet.Select(ctx, rows, all, unseen, atRisk)
	same("versions", []any{counted, err}, []any{versions, without})
	for s, passes := range map[*admin.Selection]func(admin.Device) bool{
		all: func(admin.Device) bool { return true }, unseen: func(d admin.Device) bool { return d.UnseenFor(span) }, atRisk: admin.Device.AtRisk,
	} {
		want := slices.DeleteFunc(slices.Clone(devices), func(d admin.Device) bool { return !passes(d) })
		same("members selected", s.Total, len(want))
		same("page", s.Devices, want[s.From:min(s.From+rows, len(want))])
	}

	evictions := slices.DeleteFunc(slices.Clone(want.evictions), func(e admin.Eviction) bool { return !e.Open() })
	open, err := quick.Evictor.Open(ctx, "")
	same("hubs left out of the evictions", err, want.unheard)
	same("open evictions", roughly(open), roughly(evictions))
	same("open evictions in the overview", len(overview.Open), len(evictions))
	newest := rand.IntN(3)
	glance, whole := must.Get(quick.Fleet.Glance(ctx, newest)), must.Get(quick.Fleet.Glance(ctx, 1000))
	same("open evictions at a glance", []int{glance.OpenCount, len(whole.Open)}, []int{len(evictions), len(evictions)})
	same("the newest", roughly(glance.Open), roughly(whole.Open[:min(newest, len(whole.Open))]))

	report, err := quick.Fleet.Audit(ctx)
	same("hubs left out of the audit", err, overview.Partial.Err())
	if report != nil {
		must.Get(report.Check(quick.Hubs().Root))
		same("circles audited", len(slices.DeleteFunc(report.Rows, func(r admin.Row) bool { return r.State != "founded" })), len(members))
	}
	return differences
}

// roughly leaves out the times that digests do, since hubs that are alike may differ in them.
func roughly(evictions []admin.Eviction) (rough []admin.Eviction) {
	for _, e := range evictions {
		e.Members, e.Removed = slices.Clone(e.Members), slices.Clone(e.Removed)
		for _, devices := range [][]admin.Progress{e.Members, e.Removed} {
			for i := range devices {
				devices[i].LastContact = devices[i].LastContact.Truncate(10 * time.Minute)
				devices[i].Seen, devices[i].Rewrapped = time.Time{}, time.Time{}
			}
		}
		e.NeverHeard = nil // It follows from those.
		rough = append(rough, e)
	}
	return rough
}

func TestQuickAnswersEqualARecountUnderFaults(t *testing.T) {
	for _, hubs := range []int{1, 3, 5, 7} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				f := &fleet{Org: o, t: t, stopped: map[*hubtest.Hub]bool{}}
				if hubs == 5 {
					o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockHub))
				}
				for range 8 {
					f.found()
				}
				if !f.check() {
					t.Fatal("a sound fleet gave no answer")
				}
				for range 10 {
					f.fault()
					f.change()
					f.change()
					f.check()
				}
			})
		})
	}
}
