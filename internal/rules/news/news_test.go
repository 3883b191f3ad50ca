package news

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A scene is a device on a fake clock.
type scene struct {
	t *testing.T
	Look
	memory Memory
	told   []string
}

func newScene(t *testing.T) *scene {
	return &scene{t: t, Look: Look{Now: time.Unix(1e9, 0), Folder: new(Folder)}}
}

func (s *scene) pass(d time.Duration) {
	for end := s.Now.Add(d); s.Now.Before(end); s.Now = s.Now.Add(max(time.Second, d/1000)) {
		for _, e := range s.memory.See(s.Look) {
			s.told = append(s.told, fmt.Sprint(e.Kind, " ", e.Count))
		}
		s.Folder.Changes = nil
	}
}

func (s *scene) tells(within time.Duration, want string) {
	s.t.Helper()
	if s.pass(within); strings.Join(s.told, ", ") != want {
		s.t.Errorf("told %q, and not %q", s.told, want)
	}
	s.told = nil
}

func (s *scene) restart() {
	data, err := json.Marshal(&s.memory)
	if s.memory = (Memory{}); err != nil || json.Unmarshal(data, &s.memory) != nil {
		s.t.Fatalf("the memory does not load: %v, %s", err, data)
	}
}

func (s *scene) conflict(n int) {
	for range n {
		s.Folder.Conflicts = append(s.Folder.Conflicts, uint64(len(s.Folder.Conflicts)))
	}
}

// change has a device change the files from..to, of which the file 0 would be changed at a time.
func (s *scene) change(device byte, from, to int, at time.Time, every time.Duration) {
	for i := from; i < to; i++ {
		s.Folder.Changes = append(s.Folder.Changes, Change{circle.DeviceID{device}, at.Add(time.Duration(i) * every), uint64(i)})
	}
}

func dots(seqs ...uint32) (s causal.Set) {
	for _, seq := range seqs {
		s.Add(causal.Dot{Seq: seq})
	}
	return s
}

func TestConflictsAreToldTogetherAndOnce(t *testing.T) {
	s := newScene(t)
	for range 10 {
		s.conflict(30)
		s.tells(time.Second, "")
	}
	s.restart()
	s.tells(5*time.Second, "conflict 300")
	s.restart()
	s.tells(day, "")
	s.Folder.Conflicts[299] = 1000 // One is resolved as another comes.
	s.tells(5*time.Second, "conflict 1")
	s.Folder.Conflicts = []uint64{2000}
	s.pass(time.Second)
	s.Folder.Conflicts = nil
	s.tells(day, "")
}

func TestAnHourOfConflictsIsAFewEvents(t *testing.T) {
	s := newScene(t)
	for range 360 {
		s.conflict(1)
		s.pass(10 * time.Second)
	}
	s.pass(2 * time.Hour)
	sum := 0
	for _, e := range s.memory.Events {
		sum += e.Count
	}
	if len(s.told) > 10 || sum != 360 || len(Fresh(s.memory.Events, s.Now)) != 1 || Fresh(s.memory.Events, s.Now.Add(7*day)) != nil {
		t.Errorf("told %q", s.told)
	}
}

func TestAMassChangeIsToldOnceHoweverItArrives(t *testing.T) {
	s := newScene(t)
	began := s.Now.Add(-3 * day)
	s.change(1, 200, 300, began, time.Second)
	s.tells(time.Minute, "")
	s.change(1, 0, 100, began, time.Second)
	s.tells(day, "")
	s.restart()
	s.change(1, 100, 200, began, time.Second)
	s.pass(time.Second)
	s.restart()
	s.tells(5*time.Second, "mass-change 300")
	if e := s.memory.Events[0]; !e.Since.Equal(began) || e.Device != (circle.DeviceID{1}) {
		t.Errorf("the event is %+v", e)
	}
	s.restart()
	s.change(1, 300, 900, began, time.Second)
	s.tells(day, "")
	s.change(1, 0, 200, s.Now, 0)
	s.tells(5*time.Second, "mass-change 200")
}

func TestAMassChangeThatGoesOnIsToldMeanwhile(t *testing.T) {
	s := newScene(t)
	for i := range 40 {
		s.change(1, 100*i, 100*i+100, s.Now, 0)
		s.pass(time.Second)
	}
	s.tells(0, "mass-change 3200")
}

func TestWhatIsNoMassChange(t *testing.T) {
	for name, play := range map[string]func(*scene){
		"a month's work":   func(s *scene) { s.change(1, 0, 720, s.Now, -time.Hour) },
		"two devices":      func(s *scene) { s.change(1, 0, 150, s.Now, 0); s.change(2, 150, 300, s.Now, 0) },
		"before it joined": func(s *scene) { s.Folder.Joined = s.Now; s.change(1, 0, 300, s.Now.Add(-day), 0) },
		"one file": func(s *scene) {
			for range 300 {
				s.change(1, 0, 1, s.Now, 0)
				s.pass(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			play(s)
			s.tells(day, "")
		})
	}
}

func TestWorkWithOneCopyIsToldAfterADay(t *testing.T) {
	s := newScene(t)
	s.Folder.Shown, s.Folder.Lone = dots(1), dots(1)
	s.tells(20*time.Hour, "")
	s.Folder.Shown, s.Folder.Lone = dots(1, 2), dots(2) // The first is synced.
	s.tells(20*time.Hour, "")
	s.restart()
	s.Folder.Shown, s.Folder.Lone = dots(1, 3), dots(3) // The second is saved again.
	s.tells(5*time.Hour, "one-copy 1")
	s.restart()
	s.tells(7*day, "")

	s.Folder.Shown, s.Folder.Lone = dots(1, 3, 4), dots(4)
	s.pass(time.Second)
	s.Now = s.Now.Add(3 * day) // It sleeps, and syncs soon after waking.
	s.pass(10 * time.Second)
	s.Folder.Lone = nil
	s.tells(day, "")
}

func TestWorkAtRiskIsToldAfterTenMinutes(t *testing.T) {
	s := newScene(t)
	for range 10 { // A long import, of which no file waits for long.
		s.Folder.Waiting = Waiting{Changes: 5, Since: s.Now}
		s.tells(8*time.Minute, "")
	}
	s.tells(3*time.Minute, "at-risk 5")
	s.restart()
	s.tells(time.Hour, "")

	s.Folder.Waiting = Waiting{}
	s.pass(time.Second)
	s.Folder.Waiting = Waiting{Changes: 1, Since: s.Now, CutOff: true}
	s.tells(8*time.Minute, "")
	s.Folder.Waiting.Since = s.Now // It is saved again.
	s.tells(3*time.Minute, "at-risk 1")

	s.Folder.Waiting = Waiting{}
	s.pass(time.Second)
	s.Folder.Waiting = Waiting{Changes: 1, Since: s.Now}
	s.pass(10 * time.Second)
	s.Now = s.Now.Add(day) // It sleeps, and deposits soon after waking.
	s.pass(20 * time.Second)
	s.Folder.Waiting = Waiting{}
	s.tells(time.Hour, "")
}

func TestAnEvictionIsToldAtOnceEvenWhileCatchingUp(t *testing.T) {
	var m Memory
	for i := range 2 * Kept {
		look := Look{Evicted: []circle.DeviceID{{byte(i)}}}
		if events := m.See(look); len(events) != 1 || events[0].ID != uint64(i+1) || m.See(look) != nil || len(m.Events) > Kept {
			t.Fatalf("eviction %d gave %+v, and %d are kept", i, events, len(m.Events))
		}
	}
}

func FuzzMemory(f *testing.F) {
	f.Add([]byte(`{"Conflicts":{"Told":[1,1,1]},"Bursts":[{"Files":300}],"Lone":{"Work":"AA=="}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := newScene(t); json.Unmarshal(data, &s.memory) == nil {
			s.conflict(2)
			s.change(0, 0, 2, s.Now, 0)
			s.Folder.Lone = dots(1)
			s.pass(5 * time.Second)
		}
	})
}
