package plan

import (
	"bytes"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func source(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile("../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func load(t *testing.T, name string) *Workload {
	t.Helper()
	w, err := Parse(source(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// scripted returns a circle of four founders and three files that plays the
// steps from time 0, with no other load.
func scripted(t *testing.T, steps string) *Circle {
	t.Helper()
	w, err := Parse([]byte(`{"format":1,"name":"","about":"","seed":1,"hardware":{"machines":1,"cores":1,"disk_gb":1},
		"link":{"rtt_ms":0,"mbit_s":0},"duration_s":100,"settle_s":1,"outages":[],
		"groups":[{"name":"g","circles":1,"devices":[[4,4,1]],"files":[[3,3,1]],"file_bytes":[[16,16,1]],"edit_bytes":[[16,16,1]],
			"offline":0,"rate":[[0,0]],"circle_zipf":0,"file_zipf":0,"burst":[[1,1,1]],"gap_ms":[[1,1,1]],"roam":0,"mix":{}}],
		"scenes":[{"name":"s","group":"g","circles":1,"pick":"busiest","start_s":[0,0],"steps":[` + steps + `]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return New(w).Circles[0]
}

func TestPlanDependsOnTheFileAlone(t *testing.T) {
	a, b, reseeded := New(load(t, "smoke")), New(load(t, "smoke")), load(t, "smoke")
	reseeded.Seed++
	for i, c := range slices.Backward(a.Circles) {
		if !reflect.DeepEqual(c.Ops(), b.Circles[i].Ops()) || !reflect.DeepEqual(c.Faults, b.Circles[i].Faults) {
			t.Errorf("circle %d differs between two expansions", i)
		}
	}
	if reflect.DeepEqual(a.Circles[0].Ops(), New(reseeded).Circles[0].Ops()) {
		t.Error("another seed gave the same operations")
	}
	if bytes.Equal(a.Circles[0].Bytes(0, 16), a.Circles[1].Bytes(0, 16)) || bytes.Equal(a.Circles[0].Bytes(0, 16), a.Circles[0].Bytes(1, 16)) {
		t.Error("two blobs are the same")
	}
}

func TestHarrowgateHasItsStatedSize(t *testing.T) {
	var devices, offline, evictions, peak, deletes, ops float64
	for _, c := range New(load(t, "harrowgate")).Circles {
		devices += float64(c.Founders)
		for _, f := range c.Faults {
			if f.From == 0 && f.To == c.End {
				offline++
			}
		}
		if c.Evicts() {
			evictions++
		}
		for _, op := range c.Ops() {
			if !op.Load {
				continue
			}
			if c.Role(op.Slot, op.Due) != Member || !c.Running(op.Slot, op.Due) || op.Due >= c.End {
				t.Fatalf("circle %d: %+v is on a device that is not usable", c.Index, op)
			}
			ops++
			if op.Verb == Delete {
				deletes++
			}
			if op.Verb != Read && op.Due >= 120*time.Second && op.Due < 180*time.Second {
				peak++
			}
		}
	}
	for _, x := range []struct {
		name      string
		got, want float64
	}{
		{"devices", devices, 180000}, {"share offline", offline / devices, 0.3}, {"evictions", evictions, 1250},
		{"saves a second at the peak", peak / 60, 1000}, {"share of deletes", deletes / ops, 0.15},
	} {
		if math.Abs(x.got/x.want-1) > 0.06 {
			t.Errorf("%s: %v, want about %v", x.name, x.got, x.want)
		}
	}
}

func TestBadWorkloadsAreExplained(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"format": 1`, `"format": 3`, "reads formats 1 and 2"},
		{`"seed"`, `"day_s": 1, "seed"`, "only format 2"},
		{`"seed"`, `"Seed"`, `lacks the field "seed"`},
		{`"seed"`, `"colour": 1, "seed"`, `unknown field "colour"`},
		{`[10, 30, 1]`, `[10, 30]`, "needs 3 numbers"},
		{`[16, 512, 70]`, `[15, 512, 70]`, "16 <= low"},
		{`"duration_s": 16`, `"duration_s": 5`, "within duration_s"},
		{`"circles": 10`, `"circles": 3`, "has 0 free"},
		{`"by": "admin"`, `"by": "n4"`, "no device at that time"},
		{`"do": "leave"`, `"do": "leave", "for_s": 1`, `leave takes no "for_s"`},
		{`"conflict"`, `"quarrel"`, "mix has"},
	} {
		_, err := Parse(bytes.Replace(source(t, "smoke"), []byte(c.old), []byte(c.new), 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestSceneOperationsHitTheListAsFound(t *testing.T) {
	c := scripted(t, `{"at_s":0,"do":"files","on":["d0"],"op":"rename","count":3,"span":2,"for_s":3},
		{"at_s":5,"do":"files","on":["d1"],"op":"patch","count":4,"for_s":0,"bytes":[[99,99,1]]}`)
	var got [][4]int
	for _, op := range c.Ops() {
		got = append(got, [4]int{int(op.Due / time.Second), op.Path, op.To, op.Bytes})
	}
	want := [][4]int{{0, 2, 3, 0}, {1, 1, 4, 0}, {2, 2, 5, 0}, {5, 2, 0, 99}, {5, 1, 0, 99}, {5, 0, 0, 99}, {5, 2, 0, 99}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWhoEndsAsAMember(t *testing.T) {
	const (
		apart = `{"at_s":0,"do":"partition","on":["d1"],"for_s":50},`
		join  = `{"at_s":10,"do":"join","on":["n0"],"by":"d1"}`
	)
	evict := func(at string) string { return `{"at_s":` + at + `,"do":"evict","on":["d1"],"by":"d0"}` }
	for _, x := range []struct {
		name, steps string
		in, out     bool
	}{
		{"a thief's join", apart + evict("5") + "," + join, false, true},
		{"sponsor evicted unawares", apart + join + "," + evict("20"), true, true},
		{"sponsor evicted after the heal", apart + join + "," + evict("70"), true, false},
	} {
		c := scripted(t, x.steps)
		if in, out := c.Expects([]int{0, 2, 3, 4}), c.Expects([]int{0, 2, 3}); in != x.in || out != x.out {
			t.Errorf("%s: the newcomer may be in: %t, out: %t", x.name, in, out)
		}
		if at := 11 * time.Second; !c.Reach(4, 1, at) || c.Reach(4, 0, at) || c.Reach(4, Admin, at) {
			t.Errorf("%s: the newcomer is not on its sponsor's side", x.name)
		}
	}
}

func TestOutagesRoundUp(t *testing.T) {
	p := New(load(t, "harrowgate"))
	if len(p.HubFaults(2, 5, 0)) != 1 || len(p.HubFaults(3, 5, 0)) != 0 {
		t.Error("half of five hubs should be three")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(source(f, "smoke"))
	f.Add([]byte(days))
	f.Add(source(f, "travellers"))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		for i := range w.Groups {
			if w.Groups[i].Circles > 100 {
				return
			}
		}
		for _, c := range New(w).Circles {
			for slot := range c.Devices {
				if c.Slot(c.Name(slot)) != slot || c.Doubtful(slot, c.End) && c.Role(slot, c.End) != Member {
					t.Errorf("slot %d is inconsistent", slot)
				}
				if !c.Reach(slot, Admin, c.End) || c.Link(slot, 0, c.End).RTT() < 0 {
					t.Errorf("slot %d has no way out when the load is over", slot)
				}
			}
			for _, u := range c.Uses() {
				if u.From >= u.To || !c.Running(u.Slot, u.From) || c.Ideal(true).Arrival(u.Slot, 0, u.From) > c.Ideal(false).Arrival(u.Slot, 0, u.From) {
					t.Errorf("%+v is inconsistent", u)
				}
			}
		}
	})
}
