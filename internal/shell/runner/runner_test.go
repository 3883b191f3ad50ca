package runner

import (
	"reflect"
	"testing"
	"time"

	"lockbox/test/bubble"
)

type worker struct {
	start time.Time
	runs  [2][]time.Duration
}

// Do takes a second over job 0, and asks for job 1 to be done again in a minute.
func (w *worker) Do(job uint8) time.Time {
	if w.runs[job] = append(w.runs[job], time.Since(w.start)); job == 1 {
		return time.Now().Add(time.Minute)
	}
	time.Sleep(time.Second)
	return time.Time{}
}

func (*worker) Pause(uint8) time.Duration { return 2 * time.Second }
func (*worker) Now() time.Time            { return time.Now() }

func TestWakesDuringARunMakeOneMoreAfterAPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u, w := New(uint8(2)), &worker{start: time.Now()}
		u.Start(w)
		time.Sleep(time.Second / 2)
		u.Wake(0)
		u.Wake(0)
		time.Sleep(90 * time.Second)
		u.Stop()
		u.Wake(0)
		time.Sleep(time.Hour)
		if want := [2][]time.Duration{{0, 3 * time.Second}, {0, time.Minute}}; !reflect.DeepEqual(w.runs, want) {
			t.Errorf("the jobs ran at %v", w.runs)
		}
	})
}
