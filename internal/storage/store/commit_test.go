package store

import (
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
)

// countingDisk notes how many files each Sync is given.
type countingDisk struct {
	disk.FS
	synced []int
}

func (d *countingDisk) Sync(files ...disk.File) error {
	d.synced = append(d.synced, len(files))
	return d.FS.Sync(files...)
}

func TestOpenSyncsEverySegmentAndManyAtOnce(t *testing.T) {
	home := t.TempDir()
	s := open(t, home)
	for range 20 {
		must.Get(s.Index.Start())
		must.Get(s.Index.Append([]byte("left by a killed run")))
	}
	counting := &countingDisk{FS: disk.Dir(home)}
	must.Get(Open(config(counting))).Close()
	if !slices.Equal(counting.synced, []int{16, 4}) {
		t.Errorf("synced %v files at a time", counting.synced)
	}
}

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
