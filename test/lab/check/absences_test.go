package check

import (
	"testing"

	"lockbox/test/lab/record"
)

func TestAnAbsentSaveIsCountedUnderTheFirstStepThatItMissed(t *testing.T) {
	r := commuted(t)
	expect := func(want Reason) {
		t.Helper()
		if got := r.judge(t).Absences; len(got) != 1 || got[0].Reason != want {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
	expect(AuthorRemoved)
	r.Workload.Scenes = nil
	expect(AuthorNoDepot)
	for _, step := range []struct {
		at    float64
		slot  int
		event record.Event
		then  Reason
	}{
		{1, 0, record.Event{Kind: record.Served}, NotDeposited},
		{6, 0, record.Event{Kind: record.Deposited, Op: 1}, ReaderNoHub},
		{40.5, 1, record.Event{Kind: record.Attached}, ReaderNoDepot},
		{41, 1, record.Event{Kind: record.Served}, NotCollected},
		{42, 1, record.Event{Kind: record.Left}, ReaderNoDepot},
		{49, 1, record.Event{Kind: record.Served}, ReaderLateDepot},
		{49.5, 1, record.Event{Kind: record.Shown, Version: editVersion}, NotRead},
	} {
		r.add(step.at, step.slot, step.event)
		expect(step.then)
	}
	r.add(49.9, 1, record.Event{Kind: record.Looked, Content: edited})
	if got := r.judge(t).Absences; len(got) > 0 {
		t.Errorf("a save that was read has %+v", got)
	}
}
