package catchup

import (
	"testing"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/contact"
)

var began = time.Unix(1e9, 0)

func TestHowLongMembersAreAwaited(t *testing.T) {
	one := []circle.DeviceID{{1}}
	for name, c := range map[string]struct {
		reach     Reach
		hub, want time.Duration // zero for never
	}{
		"a lone founder":             {Reach{HasLog: true}, 0, 0},
		"a lost log":                 {Reach{}, 0, contact.AskTime},
		"all are met":                {Reach{Online: 2, HasLog: true}, 0, 0},
		"one is not":                 {Reach{Absent: one, Online: 1, HasLog: true}, 0, contact.AskTime},
		"its dial has failed":        {Reach{Absent: one, Online: 1, HasLog: true, Settled: true}, 0, 0},
		"only a hub could help":      {Reach{Absent: one, HasLog: true, Enrolled: true, Settled: true}, 0, hubPatience},
		"a far hub may know of it":   {Reach{Absent: one, Online: 1, HasLog: true, Enrolled: true}, 0, hubPatience},
		"a hub may introduce it":     {Reach{Absent: one, Online: 1, HasLog: true, Settled: true}, time.Second, time.Second + dialTime},
		"the hub says it is offline": {Reach{Absent: one, Online: 1, HasLog: true, Listed: []circle.DeviceID{{2}}}, time.Millisecond, nearTime},
		"the hub lists nobody":       {Reach{Absent: one, HasLog: true, Listed: []circle.DeviceID{}}, time.Second, time.Second + dialTime},
		"the hub lists it":           {Reach{Absent: one, HasLog: true, Listed: one}, time.Second, time.Second + listedTime},
	} {
		s := Begin(began, true)
		if c.hub > 0 {
			s.HubAnswered(began.Add(c.hub))
		}
		if got := s.DialsUntil(c.reach); got.IsZero() != (c.want == 0) || c.want > 0 && got.Sub(began) != c.want {
			t.Errorf("%s: waits until %v, not for %v", name, got, c.want)
		}
	}
}

func TestOnlyEarlyNewsStartsADeviceAgain(t *testing.T) {
	s := Begin(began, true)
	if s.Starting = false; s.News(began.Add(LateContact)) || s.Starting {
		t.Error("late news restarts it")
	}
	if !s.News(began.Add(time.Second)) || !s.Starting {
		t.Error("early news does not")
	}
	if s.Starting, s.Met = false, true; s.News(began.Add(time.Second)) || !s.CallsUntil(false).IsZero() {
		t.Error("a device that has met a member still waits for one")
	}
}
