package check

import (
	"testing"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// In this workload the laptop d0 overwrites the one setup file at 5 s, sleeps at 30 s, and is
// evicted at 35 s. Its owner sits down at d1 at 40 s.
const commute = `{"format":2,"name":"","about":"","seed":1,"hardware":{"machines":1,"cores":1,"disk_gb":1},
	"duration_s":100,"settle_s":1,"day_s":100,"admin_region":"r","outages":[],"cuts":[],
	"regions":[{"name":"r","hubs":1,"day_offset_s":0,"rtt_ms":{"r":20}}],
	"networks":[{"name":"n","rtt_ms":3,"up_mbit_s":0.128,"down_mbit_s":0,"loss":0,"jitter_ms":2,"nat":{"cone":1}}],
	"presence":[{"name":"laptop","away":0,"warning_s":0,"spans":[{"from_s":[0,0],"to_s":[30,30],"chance":1,"network":"n","use":true}]},
		{"name":"desktop","away":0,"warning_s":0,"spans":[{"from_s":[40,40],"to_s":[80,80],"chance":1,"network":"n","use":true}]}],
	"groups":[{"name":"g","circles":1,"region":"r","files":[[1,1,1]],"file_bytes":[[16,16,1]],"edit_bytes":[[16,16,1]],
		"kit":[{"presence":"laptop","chance":1},{"presence":"desktop","chance":1}],"last_save_ms":[[25000,25000,1]],"sit_down_reads":0,
		"rate":[[0,0]],"circle_zipf":0,"file_zipf":0,"burst":[[1,1,1]],"gap_ms":[[1,1,1]],"mix":{}}],
	"scenes":[{"name":"s","group":"g","circles":1,"pick":"busiest","start_s":[0,0],"steps":[{"at_s":35,"do":"evict","on":["d0"],"by":"admin"}]}]}`

// commuted is the record up to the laptop's save.
func commuted(t *testing.T) run {
	w, err := plan.Parse([]byte(commute))
	if err != nil {
		t.Fatal(err)
	}
	r := run{&record.Shard{Run: &record.Run{Workload: w, Shards: 1, Hubs: 1, Fsync: 4 * time.Millisecond}, Whole: true}}
	r.add(-1, 0, record.Event{Kind: record.Seeded, Contents: []record.Hash{original}})
	r.add(5, 0, record.Event{Kind: record.Began, Op: 1, Content: edited, Base: original})
	r.add(5, 0, record.Event{Kind: record.Done, Op: 1, Version: editVersion})
	return r
}

func TestOnlyAReadShowsThatASaveIsThere(t *testing.T) {
	for name, x := range map[string]struct {
		at    float64
		event record.Event
		got   int
		took  time.Duration
	}{
		"it is read":            {41, record.Event{Kind: record.Looked, Content: edited}, 1, time.Second},
		"it is a conflict copy": {42, record.Event{Kind: record.Looked, Content: edited, Copy: true}, 1, 2 * time.Second},
		"it is read too late":   {50.5, record.Event{Kind: record.Looked, Content: edited}, 0, Never},
		"the old file is read":  {41, record.Event{Kind: record.Looked, Content: original}, 0, Never},
		"the file is missing":   {41, record.Event{Kind: record.Looked, Miss: true}, 0, Never},
		"the device says so":    {41, record.Event{Kind: record.Shown, Version: editVersion}, 0, Never},
	} {
		r := commuted(t)
		r.add(x.at, 1, x.event)
		if v := r.judge(t); len(v.There) > 0 {
			t.Errorf("%s: a save that awaits its recovery was timed", name)
		}
		r.Workload.Scenes = nil
		if v := r.judge(t); v.ThereShare != (Share{Of: 1, Got: x.got, Best: 1}) || v.There[0].Took != x.took {
			t.Errorf("%s: %+v, after %v", name, v.ThereShare, v.There)
		}
	}
}

func TestALaptopTakesTheWorkThatNoOtherDeviceGot(t *testing.T) {
	r := commuted(t)
	r.add(5.05, 0, record.Event{Kind: record.Deposited, Op: 1})
	v := r.judge(t)
	if v.TookWork != (Share{Of: 1, Got: 1, BestNoDepot: 1}) || v.SyncedShare != (Share{Of: 2}) {
		t.Errorf("only deposited: took %+v, synced %+v", v.TookWork, v.SyncedShare)
	}
	if took, floor := v.Deposited[0].Took, v.DepositFloor[0].Took; took != 50*time.Millisecond || floor != (20+3+2+1+4)*time.Millisecond {
		t.Errorf("deposited after %v, with a floor of %v", took, floor)
	}
	r.add(101, 1, record.Event{Kind: record.Shown, Version: editVersion})
	if v := r.judge(t); v.TookWork.Got != 0 {
		t.Errorf("recovered: took %+v", v.TookWork)
	}
}
