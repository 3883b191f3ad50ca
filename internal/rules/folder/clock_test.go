package folder

import (
	"testing"
	"time"
)

func TestHistoryOutlivesASlowClock(t *testing.T) {
	for name, c := range map[string]struct {
		skew, later time.Duration
		kept        bool
	}{
		"the clock is put right":       {60 * day, 60*day + time.Hour, true},
		"and a month passes":           {60 * day, 91 * day, false},
		"the stamp is still far ahead": {400 * day, 31 * day, false},
	} {
		slow, other := newDevice(t, "slow"), newDevice(t, "other")
		slow.put("f", "old")
		meet(slow, other)
		began := slow.clock
		other.wait(c.skew)
		other.remove("f")
		for _, v := range other.log {
			if !slow.has[v.ID] {
				slow.receive(v)
			}
		}
		slow.clock = began + int64(c.later)
		if slow.sweep(Retention{}); (slow.Past.Len() > 0) != c.kept {
			t.Errorf("%s: %d versions are kept", name, slow.Past.Len())
		}
	}
}
