package plan

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// In this workload the laptop d0 is at the office from 0 to 30 s of each 100, and the desktop d1
// at home from 40 to 70 s. d2 never wakes.
const days = `{"format":2,"name":"","about":"","seed":1,"hardware":{"machines":1,"cores":1,"disk_gb":1},
	"duration_s":200,"settle_s":1,"day_s":100,"admin_region":"east","outages":[],"cuts":[],
	"regions":[{"name":"west","hubs":2,"day_offset_s":10,"rtt_ms":{"west":20,"east":100}},{"name":"east","hubs":3,"day_offset_s":0,"rtt_ms":{"east":10}}],
	"networks":[{"name":"office","rtt_ms":3,"up_mbit_s":300,"down_mbit_s":200,"loss":0,"jitter_ms":1,"nat":{"cone":1}},
		{"name":"home","rtt_ms":15,"up_mbit_s":25,"down_mbit_s":120,"loss":0.5,"jitter_ms":10,"nat":{"symmetric":1}}],
	"presence":[{"name":"laptop","away":0,"warning_s":2,"spans":[{"from_s":[10,10],"to_s":[40,40],"chance":1,"network":"office","use":true}]},
		{"name":"desktop","away":0,"warning_s":0,"spans":[{"from_s":[50,50],"to_s":[80,80],"chance":1,"network":"home","use":true}]},
		{"name":"server","away":1,"warning_s":1,"spans":[{"from_s":[0,0],"to_s":[100,100],"chance":1,"network":"home","use":false}]}],
	"groups":[{"name":"g","circles":1,"region":"west","files":[[3,3,1]],"file_bytes":[[16,16,1]],"edit_bytes":[[16,16,1]],
		"kit":[{"presence":"laptop","chance":1},{"presence":"desktop","chance":1},{"presence":"server","chance":1}],
		"rate":[[0,0]],"circle_zipf":0,"file_zipf":0,"burst":[[9,9,1]],"gap_ms":[[900,900,1]],"mix":{"create":1},
		"last_save_ms":[[500,500,1]],"sit_down_reads":2}],
	"scenes":[{"name":"s","group":"g","circles":1,"pick":"busiest","start_s":[0,0],"steps":[]}]}`

const second = time.Second

// edited returns days with some of its text replaced.
func edited(t *testing.T, pairs ...string) []byte {
	t.Helper()
	text := days
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(text, pair[0]) {
			t.Fatalf("the workload has no %s", pair[0])
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	return []byte(text)
}

func lived(t *testing.T, pairs ...string) *Circle {
	t.Helper()
	w, err := Parse(edited(t, pairs...))
	if err != nil {
		t.Fatal(err)
	}
	return New(w).Circles[0]
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

// seconds lists the start and end of each of a device's faults of one kind.
func seconds(c *Circle, kind Action, slot int) (edges []float64) {
	for _, f := range c.Stops(kind, slot) {
		edges = append(edges, max(f.From, 0).Seconds(), f.To.Seconds())
	}
	return edges
}

func TestDevicesSleepOutsideTheirSpans(t *testing.T) {
	c := lived(t)
	equal(t, "the laptop's sleep", seconds(c, Pause, 0), []float64{30, 100, 130, 200})
	equal(t, "the desktop's time offline", seconds(c, Offline, 1), []float64{0, 40, 70, 140, 170, 200})
	equal(t, "asleep before the load, but not in setup", []bool{c.Running(1, -30*second), c.Running(1, Setup)}, []bool{false, true})
	equal(t, "dormant", []bool{c.Dormant(0), c.Dormant(1), c.Dormant(2)}, []bool{false, false, true})
	equal(t, "notices", c.Notices(0), []Notice{
		{At: 28 * second, Sleep: 30 * second}, {At: 100 * second, Woke: true}, {At: 128 * second, Sleep: 130 * second}, {At: 200 * second, Woke: true},
	})
	equal(t, "with no warning", c.Notices(1), []Notice{{At: 40 * second, Woke: true}, {At: 140 * second, Woke: true}, {At: 200 * second, Woke: true}})

	c = lived(t, `"away":1`, `"away":0`)
	equal(t, "a server's sleep at midnight", len(seconds(c, Pause, 2))+len(c.Notices(2)), 0)
	for _, end := range []string{"[20,20]", "[120,120]"} {
		c = lived(t, "[80,80]", end)
		equal(t, "the sleep between nights", seconds(c, Pause, 1), []float64{10, 40, 110, 140})
	}
	c = lived(t, `"use":true}`, `"use":true},{"from_s":[30,30],"to_s":[45,45],"chance":1,"network":"none","use":true}`)
	equal(t, "offline on the train", seconds(c, Offline, 0)[0], 20)
	equal(t, "asleep after it", seconds(c, Pause, 0)[0], 35)
}

func TestTheLoadFollowsThePerson(t *testing.T) {
	c := lived(t, `"rate":[[0,0]]`, `"rate":[[0,5]]`, "[40,40]", "[90,90]")
	uses := c.Uses()
	equal(t, "uses", uses[:4], []Use{{0, 0, 40 * second, false}, {1, 40 * second, 70 * second, true}, {0, 70 * second, 80 * second, true}, {0, 100 * second, 140 * second, false}})
	var lastSaves, reads []float64
	var newest []int
	for _, op := range c.Ops() {
		if !slices.ContainsFunc(uses, func(u Use) bool { return u.Slot == op.Slot && u.From <= op.Due && op.Due < u.To }) {
			t.Fatalf("%+v is not on the device in use", op)
		}
		if op.Due < 40*second {
			newest = append([]int{op.Path}, slices.DeleteFunc(newest, func(path int) bool { return path == op.Path })...)
		}
		if op.Verb == Overwrite {
			lastSaves = append(lastSaves, op.Due.Seconds())
		}
		if op.Verb != Read {
			continue
		}
		if reads = append(reads, op.Due.Seconds()); len(reads) <= 2 {
			equal(t, "the path read", op.Path, newest[len(reads)-1])
		}
	}
	equal(t, "last saves", lastSaves, []float64{39.5, 69.5, 79.5, 139.5, 169.5, 179.5})
	equal(t, "reads", reads, []float64{42, 42, 72, 72, 142, 142, 172, 172})
}

func TestPathsAddUpTheirParts(t *testing.T) {
	c := lived(t)
	equal(t, "office to home", c.Link(0, 1, 0), Link{38, 120, 0.5, 11})
	equal(t, "within the home", c.Link(1, 2, 0), Link{30, 25, 0.75, 20})
	equal(t, "home to a hub", c.HubLink(1, 40*second), Link{35, 25, 0.5, 10})
	c = lived(t, `"network":"office"`, `"network":"home","region":"east"`)
	equal(t, "between symmetric NATs, by the better hub", c.Link(0, 1, 0).RTTMillis, 15+10+100+15)

	c = lived(t, `{"cone":1}`, `{"tcp_only":1}`, `"away":1`, `"away":0`,
		`"outages":[]`, `"outages":[{"at_s":5,"for_s":20,"share":1,"disk":"kept","region":"west"}]`, `"cuts":[]`, `"cuts":[{"at_s":10,"for_s":5,"region":"east"}]`)
	equal(t, "relayed nearby, and abroad", []float64{c.Link(0, 2, 0).RTTMillis, c.Link(0, 2, 5*second).RTTMillis}, []float64{58, 218})
	equal(t, "with no hub in reach, they meet", c.Meet(0, 2, 10*second), 15*second)
	equal(t, "cut from the admin", []bool{c.Cut(0, Admin, 9*second), c.Cut(0, Admin, 10*second)}, []bool{false, true})
}

func TestAnOutageKeepsToItsRegion(t *testing.T) {
	c := lived(t, `"outages":[]`, `"outages":[{"at_s":0,"for_s":1,"share":0.5,"disk":"kept","region":"east"}]`)
	for hub, want := range []bool{true, true, false, false, true} {
		equal(t, "a hub serves", c.Serves(hub, 0, 0), want)
	}
}

func TestAJoinWaitsForItsSponsor(t *testing.T) {
	c := lived(t, `"steps":[]`, `"steps":[{"at_s":68,"do":"join","on":["n0"],"by":"d1","presence":"laptop"},{"at_s":69,"do":"join","on":["n1"],"by":"d0"}]`)
	equal(t, "with a presence", seconds(c, Pause, 3), []float64{0, 140, 145, 200})
	equal(t, "with none", seconds(c, Pause, 4), []float64{0, 100})
	equal(t, "roles", []Role{c.Role(3, 139*second), c.Role(3, 140*second)}, []Role{Absent, Member})
	equal(t, "its place", c.Place(3, 140*second), c.Place(1, 140*second))
}

func TestTheBestThatAPlanAllows(t *testing.T) {
	const (
		west = `"outages":[{"at_s":32,"for_s":2,"share":1,"disk":"empty","region":"west"}]`
		all  = `"outages":[{"at_s":32,"for_s":2,"share":1,"disk":"empty"}]`
		cut  = `"cuts":[{"at_s":35,"for_s":20,"region":"east"}]`
	)
	for name, x := range map[string]struct {
		edits         []string
		with, without time.Duration
	}{
		"never on together":        {nil, 40 * second, 200 * second},
		"a server passes it on":    {[]string{`"away":1`, `"away":0`}, 40 * second, 40 * second},
		"one site is emptied":      {[]string{`"outages":[]`, west}, 40 * second, 200 * second},
		"and the other is cut off": {[]string{`"outages":[]`, west, `"cuts":[]`, strings.Replace(cut, "35", "33", 1)}, 53 * second, 200 * second},
		"after refilling it":       {[]string{`"outages":[]`, west, `"cuts":[]`, cut}, 40 * second, 200 * second},
		"every site is emptied":    {[]string{`"outages":[]`, all}, 140 * second, 200 * second},
		"the laptop is lost":       {[]string{`"steps":[]`, `"steps":[{"at_s":35,"do":"evict","on":["d0"],"by":"admin"}]`}, 40 * second, Never},
	} {
		c := lived(t, x.edits...)
		equal(t, name+", with a depot", c.Ideal(true).Arrival(0, 1, 20*second), x.with)
		equal(t, name+", without", c.Ideal(false).Arrival(0, 1, 20*second), x.without)
	}
	copied, known := lived(t).Ideal(true).Copied(0, 20*second)
	equal(t, "copied, and known to be", []time.Duration{copied, known}, []time.Duration{40 * second, 100 * second})
}

func TestDaysDependOnTheFileAlone(t *testing.T) {
	a, b := New(load(t, "two-shores")), New(load(t, "two-shores"))
	for i, c := range slices.Backward(a.Circles) {
		if !reflect.DeepEqual(c.Ops(), b.Circles[i].Ops()) || !reflect.DeepEqual(c.diaries, b.Circles[i].diaries) {
			t.Errorf("circle %d differs between two expansions", i)
		}
	}
}

func TestBadDaysAreExplained(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"day_s":100,`, ``, `lacks the field "day_s"`},
		{`"day_s":100`, `"day_s":0`, "day_s must be"},
		{`"day_s":100`, `"day_s":100,"link":{}`, `"link", which only format 1 has`},
		{`"region":"west"`, `"region":"west","roam":0`, `"roam", which only format 1 has`},
		{`"use":true`, `"use":true,"lid":1`, `spans[0] has the unknown field "lid"`},
		{`"admin_region":"east"`, `"admin_region":"north"`, `admin_region: no region is named "north"`},
		{`,"east":100`, ``, `rtt_ms lacks "east"`},
		{`"east":100`, `"east":null`, "is null"},
		{`{"east":10}`, `{"east":10,"west":5}`, "neither this region nor a later one"},
		{`"hubs":2`, `"hubs":-3`, "some region needs a hub"},
		{`{"cone":1}`, `{"full":1}`, `nat has "full"`},
		{`{"cone":1}`, `{}`, "nat needs a kind"},
		{`"loss":0.5`, `"loss":1`, "loss is a share"},
		{`"network":"office"`, `"network":"cafe"`, `no network is named "cafe"`},
		{`[10,10]`, `[10,101]`, "from_s needs"},
		{`"presence":"server"`, `"presence":"phone"`, `no presence is named "phone"`},
		{`"cuts":[]`, `"cuts":[{"at_s":201,"for_s":1,"region":"east"}]`, "at_s within the load"},
		{`"steps":[]`, `"steps":[{"at_s":1,"do":"leave","on":["d0"],"presence":"laptop"}]`, `leave takes no "presence"`},
	} {
		if _, err := Parse(edited(t, c.old, c.new)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestThreeRegionsHasItsStatedSize(t *testing.T) {
	const part = 0.1
	w := load(t, "three-regions")
	w.ScaleFleet(part)
	var devices, dormant, awake, crashed, evictions, pairs, relayed, saves float64
	one := map[bool]float64{true: 1}
	for _, c := range New(w).Circles {
		for slot := range c.Devices {
			devices, dormant = devices+1, dormant+one[c.Dormant(slot)]
			if at := 390 * second; !c.has(Pause, slot, at) {
				awake, crashed = awake+1, crashed+one[c.has(Kill, slot, at)]
			}
		}
		if !c.Dormant(0) {
			pairs, relayed = pairs+1, relayed+one[c.Relayed(0, 1, 0)]
		}
		evictions += one[c.Evicts()]
		for _, op := range c.Ops() {
			saves += one[op.Verb != Read && op.Due >= 60*second]
		}
	}
	for name, x := range map[string][2]float64{
		"devices": {devices / part, 380000}, "share awake": {awake / devices, 0.27}, "share that never wake": {dormant / devices, 0.58},
		"share of the awake that crash": {crashed / awake, 0.7}, "evictions": {evictions / part, 10000},
		"share relayed between office and home": {relayed / pairs, 0.25}, "saves a second at the peak": {saves / part / 420, 2400},
	} {
		if got, want := x[0], x[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: %v, want about %v", name, got, want)
		}
	}
}
