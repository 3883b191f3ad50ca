package store

import (
	"testing"

	"lockbox/internal/disk"
	"lockbox/internal/lane"
	"lockbox/internal/must"
)

func TestFailedCommitLeavesNothingForTheNextRun(t *testing.T) {
	home := t.TempDir()
	flaky := &flakyDisk{FS: disk.Dir(home)}
	s := must.Get(Open(config(flaky)))
	defer s.Close()
	committed, failed := []byte("committed"), []byte("failed")
	put(s, lane.Urgent, committed, nil)
	must.Get(0, s.Commit(lane.Urgent))
	put(s, lane.Urgent, failed, nil)
	flaky.fail = true
	if s.Commit(lane.Urgent) == nil {
		t.Fatal("the commit did not meet the failure")
	}
	next := open(t, home)
	if readable(next, [][]byte{committed}) != 1 || readable(next, [][]byte{failed}) != 0 {
		t.Fatal("the next run does not hold exactly what was committed")
	}
}
