package contact

import (
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

var now = time.Unix(1e9, 0)

func TestWhatClearsANewSession(t *testing.T) {
	oneOfTwo := Reach{Members: 2, Online: 1, Told: 1, Unmanaged: true}
	for name, c := range map[string]struct {
		before func(*State)
		reach  Reach
		want   bool
	}{
		"the first to answer":        {func(*State) {}, oneOfTwo, false},
		"every member":               {func(*State) {}, Reach{Members: 1, Online: 1, Told: 1, Unmanaged: true}, true},
		"every member, but no hub":   {func(*State) {}, Reach{Members: 1, Online: 1, Told: 1}, false},
		"all that could be dialled":  {func(s *State) { s.SettledAt = now }, oneOfTwo, true},
		"an earlier round of dials":  {func(s *State) { s.SettledAt = now.Add(-1) }, oneOfTwo, false},
		"a hub":                      {func(s *State) { s.Hub = true }, oneOfTwo, true},
		"a hub's recent word":        {func(s *State) { s.VouchedAt = now.Add(1 - vouchTime) }, oneOfTwo, true},
		"a hub's old word":           {func(s *State) { s.VouchedAt = now.Add(-vouchTime) }, oneOfTwo, false},
		"a link that has just reset": {func(s *State) { s.Heard(now.Add(1 - JustNow)) }, oneOfTwo, true},
		"one from before a sleep":    {func(s *State) { s.Heard(now); s.VouchedAt = now; s.Forget(1) }, oneOfTwo, false},
		"a flow":                     {func(*State) {}, Reach{Members: 2, Online: 2, Flowing: true}, true},
	} {
		var s State
		s.Connected(false, now)
		c.before(&s)
		if ok, at := s.Clear(c.reach, now); ok != c.want || !ok && at != now.Add(AskTime) {
			t.Errorf("%s: %t, until %v", name, ok, at)
		} else if ok, _ := s.Clear(c.reach, now.Add(AskTime)); !ok {
			t.Errorf("%s: it waits for longer than AskTime", name)
		}
	}
}

func TestAMemberThatIsThereIsAwaitedForLonger(t *testing.T) {
	member := circle.DeviceID{1}
	for name, c := range map[string]struct {
		before func(*State)
		reach  Reach
		want   time.Duration
	}{
		"it has yet to tell":       {func(s *State) { s.SettledAt = now }, Reach{Members: 2, Online: 2, Told: 1}, AnswerTime},
		"its address has answered": {func(s *State) { s.Answered(member, now) }, Reach{Members: 2, Online: 1, Told: 1, Absent: []circle.DeviceID{member}}, AnswerTime},
		"its session has ended":    {func(s *State) { s.Answered(member, now); s.SettledAt = now }, Reach{Members: 2, Online: 1, Told: 1, Absent: []circle.DeviceID{member}}, AnswerTime},
		"it has told":              {func(s *State) { s.Answered(member, now); s.Told(member) }, Reach{Members: 2, Online: 1, Told: 1, Absent: []circle.DeviceID{member}}, AskTime},
		"that was long ago":        {func(s *State) { s.Answered(member, now.Add(-time.Minute)) }, Reach{Members: 2, Online: 1, Told: 1, Absent: []circle.DeviceID{member}}, AskTime},
	} {
		var s State
		s.Connected(false, now)
		c.before(&s)
		s.Connected(true, now.Add(time.Second))
		if ok, at := s.Clear(c.reach, now.Add(c.want-1)); ok || at != now.Add(c.want) {
			t.Errorf("%s: %t, until %v", name, ok, at)
		} else if ok, _ := s.Clear(c.reach, at); !ok {
			t.Errorf("%s: it waits for longer", name)
		}
	}
}

func TestLeaveRunsOutByItself(t *testing.T) {
	s, member, later := State{Hub: true}, circle.DeviceID{1}, now.Add(time.Second)
	s.TalkFor(time.Second, now)
	s.TalkTo(member, time.Minute, now)
	if ok, at := s.Clear(Reach{}, later); ok || !at.IsZero() || !s.MayTalk(later.Add(-1)) {
		t.Error("leave is not for exactly as long as was given")
	} else if !s.Exempt(member, later) || s.Exempt(circle.DeviceID{2}, later) || s.Exempt(member, now.Add(time.Minute)) {
		t.Error("the exemption is not for exactly that member and time")
	}
}
