package tempo

import (
	"testing"
	"time"

	"lockbox/internal/rules/causal"
)

var start = time.Unix(1e9, 0)

func TestStepsAreShortForASecondAfterASave(t *testing.T) {
	var s Stride
	s.NoteSave(start)
	for after, short := range map[time.Duration]bool{0: true, time.Second - 1: true, time.Second: false, -time.Hour: false} {
		if now := start.Add(after); (s.Versions(now, 128) == ShortStep) != short || (s.Pause(now) == LongPause) != short {
			t.Errorf("%v after a save: steps of %d, %v apart", after, s.Versions(now, 128), s.Pause(now))
		}
	}
}

func TestABurstPutsOffWakeUpsForABoundedTime(t *testing.T) {
	var b Burst
	now := start
	change := func() (muted bool) {
		now = now.Add(time.Millisecond)
		b.Begin(now)
		defer b.End()
		return b.Muted()
	}
	for i := range BurstLength {
		if change() {
			t.Fatalf("change %d is muted", i)
		}
	}
	if _, owed := b.Release(); owed || !change() || b.Muted() {
		t.Fatal("only the change after those is muted, and only while it is made")
	}
	b.Hold(causal.Dot{Seq: 1})
	want := now.Add(BurstDelay)
	change()
	if at, any := b.Due(); !any || at != want {
		t.Errorf("a further change has moved the wake-ups to %v", at)
	}
	if held, owed := b.Release(); !owed || len(held) != 1 || !b.Mutes(now) || b.Mutes(now.Add(burstGap+1)) {
		t.Errorf("released %v, %t, and the burst must go on until a gap", held, owed)
	}
	if b.Stop(); change() {
		t.Error("a change is muted after someone has waited")
	}
}
