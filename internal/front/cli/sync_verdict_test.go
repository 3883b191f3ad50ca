package cli

import (
	"testing"

	"lockbox/internal/front/api"
)

func TestSyncSpeaksOfEverythingOnlyIfItAskedEveryone(t *testing.T) {
	const own, unknown = "This device's changes are synced. ", " Any changes made there are unknown."
	b, c := []string{"b"}, []string{"c"}
	for want, given := range map[string]struct {
		poll        api.Poll
		reservation string
	}{
		"Everything is synced. Asked b.":                              {poll: api.Poll{Asked: b}},
		own + "Asked b. Out of reach: c." + unknown:                   {poll: api.Poll{Asked: b, NotAsked: c}},
		own + "No other member was asked. Out of reach: c." + unknown: {poll: api.Poll{NotAsked: c}},
		own + "No other member was asked.":                            {},
		own + "Catching up. Asked b.":                                 {api.Poll{Asked: b}, "Catching up."},
	} {
		change := api.Change{Level: api.Synced, Poll: &given.poll}
		if got := syncVerdict(change, func() string { return given.reservation }); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestSyncTellsOfChangesThatItCannotName(t *testing.T) {
	change := api.Change{Level: api.Synced, Lost: 3, Poll: &api.Poll{Asked: []string{"b"}}}
	const want = "Lost from this device's store, names and all: 3 changes. Its other changes are synced. Asked b."
	if got := syncVerdict(change, func() string { return "" }); got != want {
		t.Errorf("got %q", got)
	}
}
