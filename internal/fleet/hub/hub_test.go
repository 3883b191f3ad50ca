package hub_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

func TestMembersMeetAtTheirFirstHub(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		ann, bob := o.Circle("ann", "a", "b", "c"), o.Circle("bob", "x")
		for _, d := range ann {
			if d.Status().Hub != o.Ranked(d)[0].Addr || !d.Answered.Load() || d.Log().Len() != 3 || len(d.Met()) != 2 {
				t.Fatalf("%s: %+v, %d records, met %v", d.Name, d.Status(), d.Log().Len(), d.Met())
			}
		}
		if got := ann[0].Met()[ann[2].ID]; !slices.Equal(got, []string{"c:7000"}) || len(bob[0].Met()) != 0 {
			t.Fatalf("a was told %q, and another circle %v", got, bob[0].Met())
		}
		ann[2].Stop()
		if o.Pass(0); ann[0].Online(ann[2].ID) || !ann[0].Online(ann[1].ID) {
			t.Fatal("a does not know who is online")
		}
	})
}

func TestFailoverWithinTenSecondsAndBack(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		devices := o.Circle("ann", "a", "b")
		hubs := o.Ranked(devices[0])
		expect := func(h *hubtest.Hub) {
			t.Helper()
			for i, d := range devices {
				if d.Status().Hub != h.Addr || !d.Online(devices[1-i].ID) {
					t.Fatalf("%s is at %+v, not with the other at %s", d.Name, d.Status(), h.Addr)
				}
			}
		}
		o.Cut(hubs[0].Host)
		o.Pass(10 * time.Second)
		expect(hubs[1])
		hubs[1].Stop()
		o.Pass(time.Second)
		expect(hubs[2])
		o.Heal()
		o.Pass(2 * time.Minute)
		expect(hubs[0])
	})
}

func TestADeviceHearsSoonAfterALongPartition(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		o.Cut("a")
		o.Evict("ann", "b")
		if o.Pass(3 * time.Minute); d[0].Answered.Load() || d[0].Status().Err == nil {
			t.Fatal("a thinks that it has a hub")
		}
		o.Heal()
		if o.Pass(2 * time.Second); d[0].Log().Live(d[1].ID) || !d[0].Answered.Load() {
			t.Fatal("a has not heard")
		}
		if d[0].Status().Hub != o.Ranked(d[0])[0].Addr {
			t.Fatal("a came back to a hub that it does not prefer")
		}
	})
}

func TestRecordsGoRoundACutBetweenTwoHubs(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		hubs := o.Ranked(d[0])
		o.Cut("admin", hubs[0].Host, hubs[2].Host)
		o.Cut(hubs[0].Host, hubs[1].Host)
		o.Evict("ann", "b")
		if o.Pass(time.Second); d[0].Log().Live(d[1].ID) {
			t.Fatal("the eviction did not come by way of the third hub")
		}
	})
}

func TestBothSidesOfASplitEvictAndThenAgree(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b", "c", "d")
		o.Cut("hub1", "hub2", "b", "c", "d")
		o.Cut("hub2", "a", "admin")
		o.Pass(20 * time.Second)
		o.Evict("ann", "c")
		draft, err := d[1].Log().Evict(d[3].ID, d[1].ID, org.KeyOf(d[1].Owner))
		o.Check(err)
		o.Check(d[1].Sign(draft, d[1].Key, d[1].Owner))
		if o.Pass(0); d[0].Log().Live(d[2].ID) || d[2].Log().Live(d[3].ID) {
			t.Fatal("one side could not evict")
		}
		o.Heal()
		if o.Pass(6 * time.Second); d[0].Log().Epoch() != d[1].Log().Epoch() || len(d[0].Log().Members()) != 2 {
			t.Fatalf("a has %s and b has %s", d[0].Log().EpochString(), d[1].Log().EpochString())
		}
	})
}

func TestAThiefLearnsOnlyOfItsRemovalAndAddsNothing(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "stolen")
		thief := d[1]
		thief.Stop()
		o.Evict("ann", "stolen")
		later := o.Join(d[0], "later")
		friend := o.Join(thief, "friend")
		o.Start(thief)
		if _, knows := thief.Log().Device(later.ID); knows || thief.Log().Live(thief.ID) || thief.Connected() {
			t.Fatalf("the thief has %d records, and %+v", thief.Log().Len(), thief.Status())
		}
		if _, known := d[0].Log().Device(friend.ID); known || friend.Connected() || len(thief.Met())+len(friend.Met()) > 0 {
			t.Fatal("the thief's join got in")
		}
		if self, _ := friend.Log().Device(friend.ID); self.State != circle.Held {
			t.Fatalf("the device that it admitted thinks itself %v", self.State)
		}
	})
}

func TestALeaveIsDurableBeforeTheDeviceIsDropped(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		draft, err := d[1].Log().Leave(d[1].ID)
		o.Check(err)
		o.Check(d[1].Sign(draft, d[1].Key))
		o.Check(d[1].Flush(t.Context()))
		if o.Pass(0); d[0].Log().Live(d[1].ID) || d[1].Connected() {
			t.Fatal("b is still in")
		}
	})
}

func TestADeviceGetsItsLostLogBack(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		d[1].Stop()
		d[1].LoseLog()
		if o.Start(d[1]); d[1].Log().Epoch() != d[0].Log().Epoch() || !d[1].Connected() {
			t.Fatalf("b has %s", d[1].Log().EpochString())
		}
	})
}

func TestAnotherOrganisationsCircleIsRefused(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		file, err := o.Keep(admin.Init(o.Config(t.TempDir()), "Other", []string{"hub1:7400"})).Staff.Enrol("ann")
		o.Check(err)
		enrolment, err := org.ParseEnrolment(file)
		o.Check(err)
		d, err := hubtest.Found("a", file)
		o.Check(err)
		if o.Start(d); d.Connected() || !strings.Contains(d.Status().Err.Error(), "does not hold that hub's key") {
			t.Fatalf("the device has %+v", d.Status())
		}
		hello := &wire.Attach{Hubs: enrolment.Hubs.Marshal(), Circle: d.Log().ID()}
		c, _, err := wire.Open[wire.Log](t.Context(), o.Host("a"), d.Key, o.Admin.Hubs().Hubs[0], nil, hello, func([]byte) {})
		o.Check(err)
		_, err = wire.Greet[wire.Log](t.Context(), c, &wire.Log{Heads: d.Log().Heads(), Records: d.Log().Since(nil)}, nil)
		if !wire.Refused(err, wire.Denied) || !strings.Contains(err.Error(), "not enrolled") {
			t.Fatalf("the hub answered %v", err)
		}
	})
}

func TestOnlyHubsAndAdminsGetTheirServices(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, list := o.Circle("ann", "a")[0], o.Admin.Hubs()
		user := d.Log().Enrolment()
		for _, hello := range []wire.Message{
			&wire.Peer{Hubs: list.Marshal()},
			&wire.Admin{Hubs: list.Marshal(), Cert: user.Marshal()},
			&wire.Admin{Hubs: list.Marshal(), Cert: user.Issuer.Marshal()},
			&wire.Survey{},
		} {
			if _, _, err := wire.Open[wire.Done](t.Context(), o.Host("a"), d.Key, list.Hubs[0], nil, hello, nil); !wire.Refused(err, wire.Denied) {
				t.Errorf("%T: %v", hello, err)
			}
		}
	})
}

func TestLimits(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Limits = hub.Limits{Devices: 3, CirclesPerUser: 1, AdminPerMinute: 1}
		restart(o, o.Hubs...)
		d := o.Circle("ann", "a", "b", "c", "d")
		if d[3].Status().Hub != o.Ranked(d[0])[1].Addr || len(d[3].Met()) != 3 {
			t.Fatalf("the fourth device is at %+v, and met %v", d[3].Status(), d[3].Met())
		}
		if second := o.Circle("Ann", "e")[0]; !wire.Refused(second.Status().Err, wire.Denied) {
			t.Fatalf("a second circle has %+v", second.Status())
		}
		start := time.Now()
		o.Evict("ann", "b")
		if e := o.Evict("ann", "c"); e.State != admin.Accepted || time.Since(start) < time.Minute-time.Second {
			t.Fatalf("a second eviction was %s after %v", e.State, time.Since(start))
		}
	})
}

func TestHubsAreReplacedWithoutDowntime(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b", "away")
		d[2].Stop()
		old := o.Ranked(d[0])[0]
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, []string{"hub3:7400"}))
		o.AddHub("hub3:7400")
		for range 200 {
			if o.Pass(50 * time.Millisecond); !d[0].Answered.Load() {
				t.Fatal("a was without a hub")
			}
		}
		if d[0].Status().Hub == old.Addr || d[0].SavedHubs().Serial != 2 {
			t.Fatalf("a is at %+v with list %d", d[0].Status(), d[0].SavedHubs().Serial)
		}
		o.Start(d[2])
		if o.Pass(time.Second); d[2].SavedHubs().Serial != 2 || !d[2].Connected() || o.Evict("ann", "b").State != admin.Accepted {
			t.Fatalf("a device that was away has %+v", d[2].Status())
		}
	})
}

func TestTheOnlyHubGetsANewKey(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a")[0]
		o.Hubs[0].Stop()
		if err := o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, []string{"hub1:7400"}); err != admin.ErrUnpublished { //nolint:errorlint // It is not wrapped.
			t.Fatal(err)
		}
		o.AddHub("hub1:7400")
		if o.Pass(4 * time.Second); !d.Connected() {
			t.Fatalf("the device has %+v", d.Status())
		}
	})
}

func get(o *hubtest.Org, url string) (int, string) {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return o.Host("monitor").Dial(ctx, addr) }
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	response, err := client.Get(url)
	o.Check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	o.Check(err)
	return response.StatusCode, string(body)
}

func TestHealthAndMetrics(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		h := o.Ranked(o.Circle("ann", "a", "b")[0])
		_, metrics := get(o, "http://"+h[0].Host+":9400/metrics")
		for _, line := range []string{"ready 1", "devices 2", "circles 1", "peers 1", "records_total 2"} {
			if !strings.Contains(metrics, "\nlockbox_hub_"+line+"\n") {
				t.Errorf("the metrics lack %q", line)
			}
		}
		h[0].Stop()
		h[1].Stop()
		h[0].Start()
		for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
			o.Pass(1500 * time.Millisecond)
			code, _ := get(o, "http://"+h[0].Host+":9400/healthz")
			if err := client.Probe(t.Context(), o.Host("monitor"), o.Admin.Hubs(), h[0].Addr); code != want || (err == nil) != (want == http.StatusOK) {
				t.Fatalf("got %d and %v, want %d", code, err, want)
			}
		}
	})
}

func TestRemovingAHubMovesOnlyItsCircles(t *testing.T) {
	five := &org.HubList{}
	for i, addr := range []string{"a:1", "b:1", "c:1", "d:1", "e:1"} {
		five.Hubs = append(five.Hubs, org.Hub{Addr: addr, Key: org.Key{byte(i)}})
	}
	four, load := &org.HubList{Hubs: five.Hubs[1:]}, map[string]int{}
	for i := range 5000 {
		id := circle.ID{byte(i), byte(i >> 8)}
		before := keepers.Rank(five, id)
		load[before[0].Addr]++
		if !slices.Equal(keepers.Rank(four, id), slices.DeleteFunc(before, func(h org.Hub) bool { return h == five.Hubs[0] })) {
			t.Fatalf("circle %d changed its order", i)
		}
	}
	for addr, n := range load {
		if n < 900 || n > 1100 {
			t.Errorf("%s has %d of 5000 circles", addr, n)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	key := org.NewKey()
	list, _ := org.HubList{Org: "Example", Hubs: []org.Hub{{Addr: "a:1", Key: org.KeyOf(key)}}}.Sign(key)
	f.Add(hub.MarshalFile(key, list))
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, hubs, err := hub.ParseFile(data); err == nil && !hubs.IsHub(org.KeyOf(key)) {
			t.Fatal("accepted a hub that is not listed")
		}
	})
}

func TestSilentConnectionsKeepNobodyOut(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		for range 600 {
			c, err := o.Host("idle").Dial(t.Context(), "hub1:7400")
			o.Check(err)
			defer c.Close()
		}
		if d := o.Circle("ann", "a")[0]; !d.Connected() {
			t.Fatalf("the device has %+v", d.Status())
		}
	})
}

func TestAMemberThatWillNotMergeShowsAsDisagreeing(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, list := o.Circle("ann", "a", "stuck")[1], o.Admin.Hubs()
		o.Circle("bob", "b")
		d.Stop()
		conn, _, err := wire.Open[wire.Log](t.Context(), o.Host("stuck"), d.Key, list.Hubs[0], nil, &wire.Attach{Hubs: list.Marshal(), Circle: d.Log().ID()}, nil)
		o.Check(err)
		defer wire.NewCaller(conn, func(wire.Message) error { return nil }).Stop()
		o.Pass(time.Minute)
		if v, err := o.Admin.Fleet.Overview(t.Context()); err != nil || len(v.Disagreeing) != 1 || v.Disagreeing[0].User != "ann" {
			t.Fatalf("got %+v, %v", v, err)
		}
	})
}

func TestAnEnrolmentOlderThanTheHubListWorksAtOnce(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		enrolment, err := o.Admin.Staff.Enrol("ann")
		o.Check(err)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		d, err := hubtest.Found("a", enrolment)
		o.Check(err)
		if o.Start(d); !d.Connected() || d.SavedHubs().Serial != 2 {
			t.Fatalf("the device has %+v", d.Status())
		}
	})
}

func TestPeersHearOfASilentDeviceAsSoonAsItHasGivenUp(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		if o.Pass(time.Hour); d[0].Absent(d[1].ID) {
			t.Fatal("an idle device was dropped")
		}
		o.Cut("b")
		if o.Pass(wire.Silence + time.Second); !d[0].Absent(d[1].ID) || d[1].Absent(d[0].ID) {
			t.Fatal("only a has a hub to say who is absent, and it should say so of b")
		}
	})
}

func TestAFrozenHubIsNotTheFirstToBeTriedAgain(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a")[0]
		hubs := o.Ranked(d)
		o.Freeze(hubs[0].Host)
		if o.Pass(wire.Silence + time.Second/2); d.Status().Hub != hubs[1].Addr {
			t.Fatalf("the device is at %+v", d.Status())
		}
	})
}

func TestNoDeviceIsMissedInAStorm(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		first := o.Ranked(d[0])[0]
		o.Cut("b", first.Host)
		o.Pass(time.Minute)
		for range 100 {
			d[0].Stop()
			o.Start(d[0])
		}
		if o.Pass(100 * time.Millisecond); d[1].Status().Hub == first.Addr || !d[1].Online(d[0].ID) {
			t.Fatalf("b, at %+v, has not heard that a is back", d[1].Status())
		}
		d[0].Stop()
		if o.Pass(100 * time.Millisecond); d[1].Online(d[0].ID) {
			t.Fatal("b has not heard that a has gone")
		}
	})
}
