package sim

import "testing"

func TestMishapsGetIntoTrouble(t *testing.T) {
	report := sweep(t, Sweep{Scene: "mishap-two", First: 101, Seeds: 20})
	for _, what := range []string{"inventory taken", "inventory begun afresh", "check of a kept file", "stolen", "time too late", "old disk", "last rescue"} {
		if report.Counts[what] == 0 {
			t.Errorf("no schedule had a %q", what)
		}
	}
}

func TestNoCheckpointFromATripHidesTheDesktopsFiles(t *testing.T) {
	report := sweep(t, Sweep{Scene: "mishap-trip", First: 101, Seeds: 12})
	for _, what := range []string{"checkpoint", "inventory taken", "lagging keepers", "keepers' clocks ahead"} {
		if report.Counts[what] == 0 {
			t.Errorf("no schedule had a %q", what)
		}
	}
}

func TestALostFilesChangeOfModeWaitsWithIt(t *testing.T) {
	sweep(t, Sweep{Scene: "mishap-two", First: 7900000029, Seeds: 1})
}

func TestAKeeperThatLosesManyInventoriesTakesAnother(t *testing.T) {
	sweep(t, Sweep{Scene: "stocked", First: 1116, Seeds: 1})
}

func TestRescuesAreCutInsideAdditions(t *testing.T) {
	report := sweep(t, Sweep{Scene: "mishap-cut", First: 101, Seeds: 2})
	if report.Counts["cut inside an addition"] == 0 || report.Counts["cut that gives a folder"] == 0 {
		t.Errorf("the schedules have only %v", report.Counts)
	}
}

func TestAKilledRunsRescueWaitsForItsCommit(t *testing.T) {
	sweep(t, Sweep{Scene: "stocked", First: 9130000106, Seeds: 1})
}

func TestALoneMachineGivesUpALostSaveBeforeItShowsTheNext(t *testing.T) {
	sweep(t, Sweep{Scene: "mishap-three", First: 9130000013, Seeds: 1})
}

func TestMembersFillAMachineWhoseStandbyGoesAsItTakes(t *testing.T) {
	sweep(t, Sweep{Scene: "stocked", First: 9200001978, Seeds: 1})
}

func TestAMachineGivesUpALostFileThoughItsLastFetchWasUncommitted(t *testing.T) {
	sweep(t, Sweep{Scene: "mishap-three", First: 9200004107, Seeds: 1})
}

func TestAMachineIsFetchingUntilItsInventoryKeepsTheLastFile(t *testing.T) {
	sweep(t, Sweep{Scene: "mishap-three", First: 9200008992, Seeds: 1})
}

func TestAnInventoryKeepsAFileWhoseChunksGoTwice(t *testing.T) {
	sweep(t, Sweep{Scene: "stocked", First: 9200008943, Seeds: 1})
}

func TestUnreadableHistoryUnderACheckpointIsNotDepositedWithoutEnd(t *testing.T) {
	sweep(t, Sweep{Scene: "mishap-three", First: 9200008466, Seeds: 1})
}
