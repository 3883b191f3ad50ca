package sim

import (
	"io"
	"runtime"
	"testing"
)

func sweep(t *testing.T, s Sweep) Report {
	s.Workers = runtime.GOMAXPROCS(0)
	report := s.Run(t.Context())
	for _, f := range report.Failures {
		t.Errorf("%v\nreplay: go run ./cmd/lockbox-lab sim %s", f, f.Flags())
	}
	return report
}

func TestFixedSeeds(t *testing.T) {
	report := sweep(t, Sweep{First: 1, Seeds: 300})
	// Passing means little unless the schedules got into trouble.
	for _, what := range []string{
		"append", "patch", "link", "chmod", "restore", "undo", "conflict resolved", "edit of an absent file", "change to an absent file",
		"synced", "save owed", "check of a disk", "rename", "remove", "join", "rejoin", "evict", "admin evict", "leave",
		"stolen", "thief admits", "refuse push", "kill", "power cut", "failed fsync", "fill disk", "old disk",
		"empty disk", "partition", "drop frame", "duplicate frame", "reorder frames", "rot", "evict on full disks",
		"erased content", "several disks lost", "crash in a refill", "answer withheld", "kill in a failing fsync", "loss among stale peers",
		"deposited", "check of a deposit", "version collected", "devices never meet", "hub lies", "recover", "stall", "freeze", "pause", "metered",
	} {
		if report.Counts[what] == 0 {
			t.Errorf("no schedule had a %q", what)
		}
	}
}

func TestASweepAlsoPlaysTheScenesThatAimAtDeposits(t *testing.T) {
	digests := map[Schedule]uint64{}
	sweep(t, Sweep{First: 1, Seeds: 10, Each: func(s Schedule, r Result) { digests[s] = r.Digest }})
	for _, scene := range append([]string{""}, aimedAtDeposits...) {
		if s := (Schedule{Seed: 10, Scene: scene}); digests[s] != Run(s, nil).Digest {
			t.Errorf("the sweep has not given the digest of %s", s.Name())
		}
	}
}

func TestScenes(t *testing.T) {
	for _, name := range Scenes() {
		t.Run(name, func(t *testing.T) { sweep(t, Sweep{Scene: name, First: 1, Seeds: scenes[name].takes}) })
	}
}

func TestTwoLiarsTakeARestoredFile(t *testing.T) { sweep(t, Sweep{First: 9500005493, Seeds: 1}) }

func TestSchedulesInWhichAParcelStayed(t *testing.T) {
	for _, s := range []Schedule{{Seed: 9200021394}, {Seed: 9200022108}, {Seed: 9200016805}, {Seed: 9500003660}, {Seed: 165, Scene: "lossy-shifts"}} {
		sweep(t, Sweep{Scene: s.Scene, First: s.Seed, Seeds: 1})
	}
}

func TestPartsOfAFileThatWasSavedOverKeepOutNoOthers(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-spare", First: 8510002696, Seeds: 1})
}

// A save follows a version that two others have replaced, of which only the second has reached a member.
func TestASaveIsDepositedBehindAVersionThatItsSecondSuccessorHasRetired(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-late", First: 26328002664, Seeds: 1})
}

func TestNoMergeIsTriedThatWouldTakeRoomForItsBases(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-spare", First: 27100000156, Seeds: 1})
	sweep(t, Sweep{Scene: "tight-spare", First: 27100000286, Seeds: 1})
}

func TestNoSavePassesADepositedOneWhoseForerunnerNeverLeft(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-two", First: 27100000155, Seeds: 1})
	sweep(t, Sweep{Scene: "tight-spare", First: 27100000721, Seeds: 1})
}

func TestNoBaseIsSentForAnEditThatIsOnlyHistory(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-three", First: 8510003127, Seeds: 1})
	sweep(t, Sweep{Scene: "tight-late", First: 8510003163, Seeds: 1})
}

func TestAPartThatHasLostAChunkToAnotherSaveKeepsItsPlace(t *testing.T) {
	sweep(t, Sweep{Scene: "tight-spare", First: 8510010876, Seeds: 1})
}

func TestAnUnreadableHeaderUnderACheckpointIsNotSentWithoutEnd(t *testing.T) {
	sweep(t, Sweep{First: 8600108292, Seeds: 1})
}

func TestARehearsalTakesACheckpointWhileACommitIsDue(t *testing.T) {
	sweep(t, Sweep{First: 8200004231, Seeds: 1})
}

func TestReplayIsExact(t *testing.T) {
	for seed := range uint64(12) {
		first, again := Run(Schedule{Seed: seed}, nil), Run(Schedule{Seed: seed}, io.Discard)
		if first.Digest != again.Digest {
			t.Errorf("seed %d ran two ways", seed)
		}
		if crashed := Run(Schedule{Seed: seed, CrashAt: first.DiskChanges / 2}, nil); crashed.Digest == first.Digest {
			t.Errorf("seed %d: a power cut left the digest as it was", seed)
		}
	}
}

// A put follows a save that passes only with its successor, which a waiver has just freed on the author alone.
func TestADepositWaitsForTheWaiverThatFreesItsPast(t *testing.T) {
	sweep(t, Sweep{First: 7400110763, Seeds: 1})
}
