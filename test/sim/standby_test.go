package sim

import "testing"

// The digest has the time and length of every frame, and the time of every write, so any count, wait or verdict would change it.
func TestAStandbyChangesNothingInItsTwinCircle(t *testing.T) {
	for _, scene := range []string{"", "working-apart", "two-shifts", "three-caches", "half-told", "returning", "waking"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				plain, twin := Run(Schedule{Seed: seed, Scene: scene, padded: true}, nil), Run(Schedule{Seed: seed, Scene: scene, standby: true}, nil)
				if twin.Failure != nil || twin.Digest != plain.Digest {
					t.Errorf("seed %d runs differently with a standby: %v", seed, twin.Failure)
				}
			}
		})
	}
}

func TestRescuesAmongOrdinarySchedules(t *testing.T) {
	report := sweep(t, Sweep{Scene: "rescues", First: 1001, Seeds: 30})
	for _, what := range []string{"rescue", "new standby", "folder accepted", "stolen", "deposited"} {
		if report.Counts[what] == 0 {
			t.Errorf("no schedule had a %q", what)
		}
	}
}

func TestSchedulesThatRescuesFound(t *testing.T) {
	for _, seed := range []uint64{5, 682, 2708} {
		sweep(t, Sweep{Scene: "rescues", First: seed, Seeds: 1})
	}
}

func TestARescuedMachineAndAMemberDoNotWaitForEachOthersWord(t *testing.T) {
	sweep(t, Sweep{Scene: "rescues", First: 26328012969, Seeds: 1})
}
