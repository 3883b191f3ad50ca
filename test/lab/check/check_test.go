package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// In this workload d0 evicts d2 at 10 s, while d1 is offline until 20 s. Then
// d0 overwrites the one setup file at 15 s, and the thief makes a file at 30 s.
const workload = `{"format":1,"name":"","about":"","seed":1,"hardware":{"machines":1,"cores":1,"disk_gb":1},
	"link":{"rtt_ms":0,"mbit_s":0},"duration_s":200,"settle_s":1,"outages":[],
	"groups":[{"name":"g","circles":1,"devices":[[3,3,1]],"files":[[1,1,1]],"file_bytes":[[16,16,1]],"edit_bytes":[[16,16,1]],
		"offline":0,"rate":[[0,0]],"circle_zipf":0,"file_zipf":0,"burst":[[1,1,1]],"gap_ms":[[1,1,1]],"roam":0,"mix":{}}],
	"scenes":[{"name":"s","group":"g","circles":1,"pick":"busiest","start_s":[0,0],"steps":[
		{"at_s":0,"do":"offline","on":["d1"],"for_s":20},
		{"at_s":10,"do":"evict","on":["d2"],"by":"d0"},
		{"at_s":15,"do":"files","on":["d0"],"op":"overwrite","count":1,"for_s":0},
		{"at_s":30,"do":"files","on":["d2"],"op":"create","count":1,"for_s":0}]}]}`

const (
	key0, key1, key2           record.Hash = 10, 11, 12
	original, edited, stolen   record.Hash = 20, 21, 22
	editVersion, stolenVersion record.Hash = 31, 32
	editKey, oldKey            record.Hash = 41, 42
)

var (
	before = &record.Log{Epoch: 1, Digest: 1, Members: map[record.Hash]int{key0: 0, key1: 1, key2: 2}}
	after  = &record.Log{Epoch: 2, Digest: 2, Members: map[record.Hash]int{key0: 0, key1: 1}, Evicted: map[record.Hash]int{key2: 2}}
)

type run struct{ *record.Shard }

func (r run) add(seconds float64, slot int, e record.Event) {
	e.At, e.Slot = plan.Seconds(seconds).Time(), slot
	i := slices.IndexFunc(r.Events, func(other *record.Event) bool { return other.At > e.At })
	if i < 0 {
		i = len(r.Events)
	}
	r.Events = slices.Insert(r.Events, i, &e)
}

// last returns a device's last event of some kind.
func (r run) last(slot int, kind record.Kind) *record.Event {
	for _, e := range slices.Backward(r.Events) {
		if e.Slot == slot && e.Kind == kind {
			return e
		}
	}
	panic("no such event")
}

// plans adds a step to the scene.
func (r run) plans(step plan.SceneStep) {
	steps := &r.Workload.Scenes[0].Steps
	*steps = append(*steps, step)
}

// restarts kills a device for a second.
func (r run) restarts(seconds float64, slot int, disk plan.Disk) {
	second := plan.Seconds(1)
	r.plans(plan.SceneStep{At: plan.Seconds(seconds), Do: plan.Kill, On: []string{fmt.Sprint("d", slot)}, For: &second, Disk: disk})
	r.add(seconds, slot, record.Event{Kind: record.Down, Disk: disk})
	r.add(seconds+1, slot, record.Event{Kind: record.Up})
}

// reads has d0 read the setup file's path, as the plan's last operation.
func (r run) reads(seconds float64, content record.Hash) {
	var none plan.Seconds
	r.plans(plan.SceneStep{At: plan.Seconds(seconds), Do: plan.Files, On: []string{"d0"}, Op: plan.Read, Count: new(1), For: &none})
	r.add(seconds, 0, record.Event{Kind: record.Read, Since: plan.Seconds(seconds).Time(), Op: 3, Content: content, Miss: content == 0})
	r.add(seconds, 0, record.Event{Kind: record.Done, Op: 3})
}

func (r run) drop(kind record.Kind) {
	r.Events = slices.DeleteFunc(r.Events, func(e *record.Event) bool { return e.Kind == kind })
}

func (r run) rollBack() { r.endWith(map[string]record.Hash{"0/f0": original}) }

func (r run) endWith(files map[string]record.Hash) {
	r.last(0, record.Ended).Final.Files, r.last(1, record.Ended).Final.Files = files, files
}

// goodRun is the record of a system that keeps every promise.
func goodRun(t *testing.T) run {
	w, err := plan.Parse([]byte(workload))
	if err != nil {
		t.Fatal(err)
	}
	r := run{&record.Shard{Run: &record.Run{Workload: w, Shards: 1, Hubs: 3}, Whole: true}}
	survivors := []record.Hash{key0, key1}
	r.add(-1, 0, record.Event{Kind: record.Seeded, Contents: []record.Hash{original}})
	for slot := range 3 {
		r.add(-1, slot, record.Event{Kind: record.Up})
		r.add(-1, slot, record.Event{Kind: record.Logged, Log: before})
	}
	r.add(10, 0, record.Event{Kind: record.Stepped})
	for slot, at := range []float64{10.1, 20.5} {
		r.add(at, slot, record.Event{Kind: record.Logged, Log: after})
		r.add(at+2, slot, record.Event{Kind: record.Rewrapped, Log: after, Recipients: survivors})
		r.add(201, slot, record.Event{Kind: record.Ended, Final: &record.Final{Wraps: [][]record.Hash{survivors}, Envelopes: 2}})
	}
	r.endWith(map[string]record.Hash{"0/f0": edited})
	r.add(15, 0, record.Event{Kind: record.Read, Since: 15 * time.Second, Op: 1, Content: original})
	r.add(15, 0, record.Event{Kind: record.Began, Op: 1, Content: edited, Base: original})
	r.add(15, 0, record.Event{Kind: record.Wrapped, Way: "made", Recipients: survivors})
	r.add(15, 0, record.Event{Kind: record.Keyed, Op: 1, Keys: []record.Hash{editKey}})
	r.add(15, 0, record.Event{Kind: record.Done, Op: 1, Version: editVersion})
	r.add(21, 0, record.Event{Kind: record.Synced, Op: 1, Holders: []int{0, 1}})
	r.add(30, 2, record.Event{Kind: record.Began, Op: 2, Content: stolen})
	r.add(30, 2, record.Event{Kind: record.Done, Op: 2, Version: stolenVersion})
	r.add(201, 2, record.Event{Kind: record.Ended, Final: &record.Final{Loot: []record.Hash{oldKey}}})
	return r
}

func (r run) judge(t *testing.T) *Verdict {
	v, err := Judge([]*record.Shard{r.Shard}, Outside{})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestAGoodRunPasses(t *testing.T) {
	v := goodRun(t).judge(t)
	if len(v.Violations)+len(v.Errors) > 0 {
		t.Error(v.Violations, v.Errors)
	}
	// The offline member is timed from its return.
	if seen, rewrapped := v.Seen[0].Took, v.Rewrapped[0].Took; seen != 500*time.Millisecond || rewrapped != 2500*time.Millisecond {
		t.Errorf("seen after %v and rewrapped after %v", seen, rewrapped)
	}
	if len(v.Synced) != 0 || len(v.Other) != 2 || v.Other[1].Took != Never {
		t.Errorf("a scene's saves are not timed, and the thief's never syncs: %v, %v", v.Synced, v.Other)
	}
}

// The judge has a doctored record for each rule. These show that each kind of
// event, and each fault of the plan, gets through to it.
func TestEachCheckCanFail(t *testing.T) {
	for _, c := range []struct {
		check, name string
		spoil       func(run)
	}{
		{judge.Kept, "a synced save is rolled back", run.rollBack},
		{judge.Kept, "a save is lost, and its device killed 135 s later", func(r run) { r.drop(record.Synced); r.rollBack(); r.restarts(150, 0, plan.Kept) }},
		{judge.Kept, "a durable save is lost in a kill", func(r run) {
			r.last(0, record.Synced).Kind = record.Saved
			r.rollBack()
			r.restarts(16, 0, plan.Kept)
		}},
		{judge.Kept, "a synced save is lost, and its holders emptied 80 s apart", func(r run) {
			r.rollBack()
			r.restarts(40, 0, plan.Empty)
			r.restarts(120, 1, plan.Empty)
		}},
		{judge.Honest, "a stale read", func(r run) { r.reads(40, original) }},
		{judge.Honest, "a file is missing", func(r run) { r.reads(40, 0) }},
		{judge.Honest, "a read of another file's bytes, written 15 s later", func(r run) { r.last(0, record.Read).Content = stolen }},
		{judge.Honest, "a daemon crashes", func(r run) { r.add(50, 1, record.Event{Kind: record.Crashed, Err: "panic"}) }},
		{judge.Honest, "a save fails", func(r run) { r.last(0, record.Done).Err = "input/output error" }},
		{judge.Sealed, "a restored device sends a wrap for the evicted key", func(r run) {
			r.restarts(40, 1, plan.Old)
			r.add(41, 1, record.Event{Kind: record.Logged, Log: before})
			r.add(42, 1, record.Event{Kind: record.Wrapped, Way: "sent", Recipients: []record.Hash{key0, key1, key2}})
			r.add(43, 1, record.Event{Kind: record.Logged, Log: after})
		}},
		{judge.Sealed, "the thief's save gets in, and a device is emptied later", func(r run) {
			r.endWith(map[string]record.Hash{"0/f0": edited, "1/f1": stolen})
			r.restarts(100, 1, plan.Empty)
			r.add(102, 1, record.Event{Kind: record.Logged, Log: after})
		}},
		{judge.Kept, "a save replaces what its writer never opened", func(r run) { r.last(0, record.Began).Base = 0 }},
		{judge.Honest, "synced while cut off", func(r run) { r.last(0, record.Synced).At = 16 * time.Second }},
		{judge.Honest, "synced on one device", func(r run) { r.last(0, record.Synced).Holders = []int{0} }},
		{judge.Honest, "synced on a dead device", func(r run) { r.add(14, 1, record.Event{Kind: record.Down, Disk: plan.Kept}) }},
		{judge.Honest, "a torn read", func(r run) { r.last(0, record.Read).Content = 99 }},
		{judge.Same, "folders differ", func(r run) { r.last(1, record.Ended).Final.Files = nil }},
		{judge.Same, "a conflict with oneself", func(r run) {
			r.endWith(map[string]record.Hash{"0/f0": edited, "0/f0 (copy)": edited})
			for slot := range 2 {
				r.last(slot, record.Ended).Final.Copies = map[string]string{"0/f0 (copy)": "0/f0"}
			}
		}},
		{judge.Agreed, "agreement comes late", func(r run) { r.last(1, record.Logged).At = 81 * time.Second }},
		{judge.Agreed, "a thief's join counts", func(r run) {
			for slot := range 2 {
				r.add(100, slot, record.Event{Kind: record.Logged, Log: before})
			}
		}},
		{judge.Sealed, "plaintext", func(r run) { r.last(1, record.Ended).Final.Plaintext = "store/spill" }},
		{judge.Sealed, "wrapped for the evicted key", func(r run) { r.last(0, record.Wrapped).Recipients = []record.Hash{key0, key2} }},
		{judge.Sealed, "a restart forgets the eviction", func(r run) {
			r.add(40, 1, record.Event{Kind: record.Logged, Log: before})
			r.add(41, 1, record.Event{Kind: record.Wrapped, Way: "sent", Recipients: []record.Hash{key2}})
		}},
		{judge.Sealed, "an old key is used again", func(r run) { r.last(0, record.Keyed).Keys = []record.Hash{oldKey} }},
		{judge.Sealed, "the thief's save gets in", func(r run) { r.add(31, 1, record.Event{Kind: record.Shown, Version: stolenVersion}) }},
		{judge.Sealed, "plaintext on a hub", func(r run) {
			r.add(202, 0, record.Event{Kind: record.Searched, Final: &record.Final{Plaintext: "depot/1"}})
		}},
		{judge.Honest, "a hub's disk cannot be searched", func(r run) {
			r.add(202, 0, record.Event{Kind: record.Searched, Final: &record.Final{Err: "permission denied"}})
		}},
		{judge.Sealed, "a depot answers the thief", func(r run) { r.add(201, 2, record.Event{Kind: record.Tried, Since: 200 * time.Second}) }},
		{judge.Sealed, "the thief's header is taken", func(r run) { r.add(31, 1, record.Event{Kind: record.Admitted, Version: stolenVersion}) }},
		{judge.Rewrapped, "a hub keeps a slip for the thief", func(r run) {
			r.add(700, 0, record.Event{Kind: record.Searched, Final: new(record.Final), Recipients: []record.Hash{key2}})
		}},
		{judge.Kept, "a deposited save goes with its author's disk", func(r run) {
			r.last(0, record.Synced).Kind = record.Deposited
			r.rollBack()
			r.restarts(40, 0, plan.Empty)
		}},
		{judge.Rewrapped, "the claim is false", func(r run) { r.last(1, record.Rewrapped).Recipients = []record.Hash{key2} }},
		{judge.Rewrapped, "the claim comes true only later", func(r run) {
			r.add(r.last(1, record.Rewrapped).At.Seconds()-0.01, 1, record.Event{Kind: record.Rewrapped, Log: after, Recipients: []record.Hash{key2}})
		}},
		{judge.Rewrapped, "too slow", func(r run) { r.last(1, record.Rewrapped).At = 621 * time.Second }},
		{judge.Rewrapped, "a member is left out", func(r run) { r.last(0, record.Ended).Final.Wraps = [][]record.Hash{{key0}} }},
	} {
		r := goodRun(t)
		if c.spoil(r); r.judge(t).Holds(c.check) {
			t.Errorf("%s holds although %s", c.check, c.name)
		}
	}
}

func TestFaultsOfThePlanExcuse(t *testing.T) {
	for name, excuse := range map[string]func(run){
		"a kill before the save was durable": func(r run) { r.drop(record.Synced); r.restarts(16, 0, plan.Kept) },
		"holders emptied 10 s apart": func(r run) {
			r.restarts(40, 0, plan.Old)
			r.restarts(50, 1, plan.Empty)
		},
	} {
		r := goodRun(t)
		r.rollBack()
		if excuse(r); len(r.judge(t).Violations) > 0 {
			t.Errorf("%s: %v", name, r.judge(t).Violations)
		}
	}
}

func TestAShortRecordIsRefused(t *testing.T) {
	r := goodRun(t)
	r.Whole = false
	if _, err := Judge([]*record.Shard{r.Shard}, Outside{}); err == nil {
		t.Error("a record that stops short was judged as if its machine had been destroyed")
	}
}

func TestAnEvictionOutlivesItsDestroyedMachine(t *testing.T) {
	rest := goodRun(t)
	lost := &record.Shard{Run: rest.Run, Last: 9900 * time.Millisecond}
	rest.Events = slices.DeleteFunc(rest.Events, func(e *record.Event) bool {
		if e.Slot == 0 && e.At <= lost.Last {
			lost.Events = append(lost.Events, e)
		}
		return e.Slot == 0
	})
	rest.last(1, record.Ended).Final.Files = map[string]record.Hash{"0/f0": original}
	v, err := Judge([]*record.Shard{rest.Shard, lost}, Outside{Destroyed: 1})
	if err != nil || len(v.Violations) > 0 {
		t.Fatal(err, v)
	}
	rest.last(1, record.Ended).Final.Files = nil
	if v, err := Judge([]*record.Shard{rest.Shard, lost}, Outside{Destroyed: 1}); err != nil || v.Holds(judge.Kept) {
		t.Errorf("a file that the survivor held went missing unnoticed: %v", err)
	}
}

func TestClocksMayDifferALittle(t *testing.T) {
	for early, holds := range map[time.Duration]bool{35 * time.Millisecond: true, time.Second: false} {
		r := goodRun(t)
		r.Workload.Scenes[0].Steps = append(r.Workload.Scenes[0].Steps, plan.SceneStep{At: 150, Do: plan.Leave, On: []string{"d1"}})
		alone := &record.Log{Epoch: 3, Members: map[record.Hash]int{key0: 0}}
		r.add(150-early.Seconds(), 0, record.Event{Kind: record.Logged, Log: alone})
		if r.judge(t).Holds(judge.Agreed) != holds {
			t.Errorf("a step logged %v before it was due: agreed should be %t", early, holds)
		}
	}
}

func TestAThiefThatNobodyEvictedIsNoWitness(t *testing.T) {
	rest := goodRun(t)
	lost := &record.Shard{Run: rest.Run, Last: time.Second}
	rest.Events = slices.DeleteFunc(rest.Events, func(e *record.Event) bool {
		if e.Slot == 0 && e.At <= lost.Last {
			lost.Events = append(lost.Events, e)
		}
		return e.Slot == 0 || e.Log == after
	})
	rest.last(1, record.Ended).Final = &record.Final{Files: map[string]record.Hash{"0/f0": original}, Envelopes: 1}
	if v, err := Judge([]*record.Shard{rest.Shard, lost}, Outside{Destroyed: 1}); err != nil || len(v.Violations) > 0 {
		t.Fatal(err, v)
	}
}

func TestADestroyedDeviceMustStillBeEvicted(t *testing.T) {
	rest := goodRun(t)
	lost := &record.Shard{Run: rest.Run, Last: time.Second, Events: []*record.Event{{Kind: record.Up, Slot: 2}}}
	rest.Events = slices.DeleteFunc(rest.Events, func(e *record.Event) bool { return e.Slot == 2 })
	for slot := range 2 {
		rest.add(100, slot, record.Event{Kind: record.Logged, Log: before})
	}
	if v, err := Judge([]*record.Shard{rest.Shard, lost}, Outside{Destroyed: 1}); err != nil || v.Holds(judge.Agreed) {
		t.Errorf("an evicted device ended as a member unnoticed: %v", err)
	}
}

func TestASlowSaveIsSplitIntoStages(t *testing.T) {
	r := goodRun(t)
	r.add(20.5, 0, record.Event{Kind: record.Flowing, Peer: key1})
	r.add(20.6, 0, record.Event{Kind: record.Sent, Peer: key1, Version: stolenVersion})
	r.add(20.75, 0, record.Event{Kind: record.Sent, Peer: key1, Version: editVersion})
	r.add(20.875, 1, record.Event{Kind: record.Shown, Version: editVersion})
	r.add(25, 0, record.Event{Kind: record.Flowing, Peer: key1})
	s := newStory(plan.New(r.Workload).Circles[0], plan.Link{})
	if s.events = r.Events; s.index() != nil {
		t.Fatal("the record is not of this plan")
	}
	const ms = time.Millisecond
	slow := SlowSave{Spent: s.stages(s.ops[0])}
	if want := [Stages]time.Duration{Connecting: 5500 * ms, Queued: 250 * ms, Travelling: 125 * ms, Confirming: 125 * ms}; slow.Spent != want || slow.Cause() != Connecting {
		t.Errorf("spent %v, most of it in %v", slow.Spent, slow.Cause())
	}
}
