package young

import (
	"testing"
	"time"

	"lockbox/internal/rules/order"
)

// A scene is a program that has made a directory. Its steps come a tick apart.
type scene struct {
	Tracker
	now  time.Time
	tick int
}

const tick = 50 * time.Millisecond

var made = order.Dir{1}

func (s *scene) file(by order.Program) { s.Begin(Entry{Place: order.Place{Dir: made}, By: by}, s.now) }

func (s *scene) save(by order.Program) {
	s.file(by)
	s.See(by, State{}, s.now)
}

func (s *scene) at(tick int, steps ...func(order.Program)) {
	for _, step := range steps {
		if s.tick == tick {
			step(1)
		}
	}
}

func TestHowLongFilesWait(t *testing.T) {
	for name, c := range map[string]struct {
		want time.Duration
		step func(*scene)
	}{
		"a lone save": {LoneTime, func(s *scene) { s.at(0, s.save) }},
		"two saves":   {RestTime, func(s *scene) { s.at(0, s.save, s.save) }},
		"a program that ends": {0, func(s *scene) {
			s.at(0, s.save, s.save)
			s.See(1, State{Ended: true}, s.now)
		}},
		"a script with a program for each file": {time.Minute + LingerTime, func(s *scene) {
			s.See(1, State{Ended: true, Scripted: true}, s.now)
			if by := order.Program(2 + s.tick); s.tick%4 == 0 && s.tick <= 1200 {
				s.file(by)
				s.See(by, State{Ended: true}, s.now)
			}
		}},
		"a large first file": {time.Hour + LoneTime, func(s *scene) {
			s.at(0, s.file)
			s.See(1, State{Open: true, Size: int64(min(s.tick, 72_000)) << 20}, s.now)
		}},
		"a log that stays open": {LoneTime, func(s *scene) {
			s.at(0, s.file)
			s.See(1, State{Open: true, Size: int64(s.tick) * 100}, s.now)
		}},
		"a journal that comes and goes": {RestTime, func(s *scene) {
			s.at(0, s.save, s.save)
			s.save(1)
			s.Removed(made, false)
		}},
		"a save by way of a temporary directory": {0, func(s *scene) {
			s.at(0, s.save)
			s.RemovedDir(made)
		}},
		"a copy into a directory whose maker stays": {LoneTime, func(s *scene) {
			if s.tick == 0 {
				s.save(2)
				s.save(2)
			}
			s.See(2, State{Ended: true}, s.now)
		}},
		"a recorder": {IdleTime + 61*tick, func(s *scene) {
			s.at(0, s.save)
			s.at(s.tick/100*100, s.save)
		}},
		"saves in an old directory": {RestTime, func(s *scene) {
			s.at(0, s.save, s.save)
			if s.Begin(Entry{By: 1}, s.now) != 0 {
				t.Error("such a save waits")
			}
		}},
	} {
		s := &scene{now: time.Unix(0, 0)}
		batch := s.Begin(Entry{By: 1, IsDir: true}, s.now)
		for s.MadeDir(batch, made); s.tick < 100_000; s.tick++ {
			c.step(s)
			if s.Review(s.now); !s.Busy(batch) {
				break
			}
			s.now = s.now.Add(tick)
		}
		if got := time.Duration(s.tick) * tick; (got - c.want).Abs() > tick {
			t.Errorf("%s: they wait for %v, not %v", name, got, c.want)
		}
	}
}

func TestCopyWhoseFirstFileStallsGoesOn(t *testing.T) {
	s := &scene{now: time.Unix(0, 0)}
	batch := s.Begin(Entry{By: 1, IsDir: true}, s.now)
	s.MadeDir(batch, made)
	s.file(1)
	s.now = s.now.Add(2 * LoneTime)
	s.Review(s.now)
	if s.file(1); !s.Busy(batch) {
		t.Error("its second file does not wait")
	}
}
