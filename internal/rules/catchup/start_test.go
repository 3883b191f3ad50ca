package catchup

import (
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

func TestAStartWithNoHubOutwaitsASlowRoundTrip(t *testing.T) {
	const trip = 1500 * time.Millisecond
	began, far := time.Unix(1e9, 0), circle.DeviceID{1}
	s, reach := Begin(began, true), Reach{Absent: []circle.DeviceID{far}, Online: 1, HasLog: true}
	if until := s.DialsUntil(reach); !until.After(began.Add(trip)) {
		t.Fatalf("it gives up after %v", until.Sub(began))
	}
	if s.DialAnswered(far, trip, began.Add(trip)); !s.DialsUntil(reach).After(began.Add(4 * trip)) {
		t.Error("it leaves no time for the handshake")
	}
}

func TestAMemberThatSleptOnAPingIsNotWaitedForInProportion(t *testing.T) {
	const slept = 14 * time.Second
	began, far := time.Unix(1e9, 0), circle.DeviceID{1}
	s, reach := Begin(began, true), Reach{Absent: []circle.DeviceID{far}, HasLog: true}
	s.DialAnswered(far, slept, began.Add(slept))
	if wait := s.DialsUntil(reach).Sub(began) - slept; wait < shakeTime || wait > 20*time.Second {
		t.Errorf("it waits for %v", wait)
	}
}
