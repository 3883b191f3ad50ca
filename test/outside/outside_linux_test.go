package outside

import (
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/test/judge"
	"lockbox/test/proctest"
	"lockbox/test/trace"
)

func TestMain(m *testing.M) { proctest.Main(m) }

func TestADamagedBackupIsMended(t *testing.T) {
	record := Run(Options{
		Binary: os.Getenv(proctest.BinaryVar), Seed: 1, Step: 100 * time.Millisecond, Events: []string{"rot", "rollback-rot"},
	})
	for _, v := range judge.Judge(record) {
		t.Error(v)
	}
	if !slices.ContainsFunc(record.Losses, func(l trace.Loss) bool { return l.Old && l.Rot }) {
		t.Error("no damaged backup was restored")
	}
}

// The events are those whose verdict cannot turn on how quickly a dial succeeds.
func TestPromisesHoldFromOutside(t *testing.T) {
	record := Run(Options{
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
