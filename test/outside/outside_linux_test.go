package outside

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/judge"
	"lockbox/test/proctest"
	"lockbox/test/trace"
)

func TestMain(m *testing.M) { proctest.Main(m) }

func TestADamagedBackupIsMended(t *testing.T) {
	record := Run(t.Context(), Options{
		Binary: os.Getenv(proctest.BinaryVar), Seed: 1, Step: 100 * time.Millisecond, Events: []string{"rot", "rollback-rot"},
	})
	for _, v := range judge.Judge(record) {
		t.Error(v)
	}
	if !slices.ContainsFunc(record.Losses, func(l trace.Loss) bool { return l.Old && l.Rot }) {
		t.Error("no damaged backup was restored")
	}
}

func TestADeviceThatIsKilledWhileFrozenIsNamedAndLeavesItsLog(t *testing.T) {
	events["stray-kill"] = event{first: true, do: func(r *run) {
		frozen := r.pause(r.members[1])
		frozen.machine.Kill()
		r.end(frozen)
	}}
	defer delete(events, "stray-kill")
	o := Options{Binary: os.Getenv(proctest.BinaryVar), Events: []string{"stray-kill"}, Logs: t.TempDir()}
	if stuck := Run(t.Context(), o).Stuck; !strings.HasPrefix(stuck, "d1 had already ended (signal: killed)") {
		t.Errorf("the run ends with %q", stuck)
	}
	if log, err := os.ReadFile(filepath.Join(o.Logs, "d1.log")); !strings.Contains(string(log), "msg=listening") {
		t.Errorf("the log has %q: %v", log, err)
	}
}

func TestAnInterruptedRunMakesNoMoreFaults(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	record := Run(ctx, Options{Binary: os.Getenv(proctest.BinaryVar), Step: time.Millisecond, Events: []string{"empty"}})
	if !strings.HasPrefix(record.Stuck, ctx.Err().Error()) || len(record.Outages) > 0 {
		t.Errorf("the run ends with %q after %d faults", record.Stuck, len(record.Outages))
	}
}

// The events are those whose verdict cannot turn on how quickly a dial succeeds.
func TestPromisesHoldFromOutside(t *testing.T) {
	record := Run(t.Context(), Options{
		Binary: os.Getenv(proctest.BinaryVar), Seed: 1, Hubs: 3, Step: 100 * time.Millisecond,
		Events: []string{"empty-two", "admin-evict", "rejoin"}, Mount: os.Geteuid() == 0,
	})
	for _, v := range judge.Judge(record) {
		t.Error(v)
	}
	if t.Failed() {
		return
	}

	// The same record must fail if its files end empty.
	for _, v := range record.Audits[len(record.Audits)-1].Views {
		for i := range v.Files {
			v.Files[i].Item = trace.Item{Path: v.Files[i].Path, Sum: sum(nil)}
		}
	}
	if !slices.ContainsFunc(judge.Judge(record), func(v judge.Violation) bool { return v.Rule.Check() == judge.Kept }) {
		t.Error("the judge passed a record in which every file was lost")
	}
}

// With one hub, no verdict turns on how quickly keepers pass a parcel on.
func TestDepositsHoldFromOutside(t *testing.T) {
	record := Run(t.Context(), Options{Binary: os.Getenv(proctest.BinaryVar), Seed: 1, Hubs: 1, Step: 100 * time.Millisecond, Events: []string{"depot"}})
	for _, v := range judge.Judge(record) {
		t.Error(v)
	}
	if t.Failed() {
		return
	}

	// The same record must fail if it is falsified.
	recovery, end := record.Recoveries[0], record.Audits[1].End
	evicted := record.Memberships[len(record.Memberships)-1]
	work := record.Changes[slices.IndexFunc(record.Changes, func(c trace.Change) bool {
		return c.DepositedAt != 0 && strings.HasPrefix(c.New.Path, lastWork)
	})].New
	late := trace.Span{Round: 1, Start: end + time.Hour, End: end + time.Hour}
	for rule, falsify := range map[judge.Rule]func(*trace.Trace){
		"a deposited write is lost": func(f *trace.Trace) {
			view := &f.Audits[1].Views[0]
			view.Files = slices.DeleteFunc(view.Files, func(file trace.File) bool { return file.Item == work })
		},
		"an answer older than the device knew": func(f *trace.Trace) {
			f.Collections = append(f.Collections, trace.Collection{Call: recovery.Call, Hubs: f.Hubs})
			f.Reads = append(f.Reads, trace.Read{Call: trace.Call{Span: late, Node: recovery.Node, Outcome: trace.Missing}, Item: trace.Item{Path: work.Path}})
		},
		"a depot keeps a slip for an evicted device": func(f *trace.Trace) {
			f.Slips = append(f.Slips, trace.Slip{Span: late, Hub: f.Hubs[0], Key: evicted.Device})
		},
		"a depot answers an evicted device": func(f *trace.Trace) {
			f.Handouts = append(f.Handouts, trace.Handout{Span: late, Hub: f.Hubs[0], Node: evicted.Node})
		},
	} {
		var falsified trace.Trace
		if err := json.Unmarshal(must.Get(json.Marshal(record)), &falsified); err != nil {
			t.Fatal(err)
		}
		falsify(&falsified)
		if found := judge.Judge(&falsified); !slices.ContainsFunc(found, func(v judge.Violation) bool { return v.Rule == rule }) {
			t.Errorf("the judge finds %v, and not that %s", found, rule)
		}
	}
}
