package news

import (
	"testing"
	"time"
)

func TestTheSameWorkIsToldOfAfterOneSleepOnly(t *testing.T) {
	var m Memory
	first, later := time.Unix(1000, 0), time.Unix(2000, 0)
	for i, c := range []struct {
		left Waiting
		told bool
	}{
		{Waiting{}, false},
		{Waiting{Changes: 1, Since: first}, true},
		{Waiting{Changes: 1, Since: first, CutOff: true}, false},
		{Waiting{Changes: 2, Since: first, CutOff: true}, true},
		{Waiting{Changes: 2, Since: later}, true},
		{Waiting{Changes: 3, CutOff: true}, false},
		{Waiting{Changes: 3}, true},
	} {
		events := m.See(Look{Now: later, Slept: &c.left})
		if told := len(events) == 1 && events[0].Kind == Unsent && events[0].Count == c.left.Changes; told != c.told {
			t.Errorf("sleep %d gives %+v", i, events)
		}
	}
}
