package progress

import (
	"testing"
	"time"
)

// A link carries a transfer, and is looked at each second.
type link struct {
	Meter
	Look
	shown Reading
}

func (l *link) carry(seconds int, rate int64) {
	for range seconds {
		l.Now, l.Traffic = l.Now.Add(time.Second), l.Traffic+rate
		l.shown = l.Read(l.Look)
	}
}

func newLink(bytes int64) *link {
	l := &link{Look: Look{Now: time.Unix(1e9, 0), Bytes: bytes, Traffic: 5}}
	l.carry(1, 0)
	return l
}

func TestOneLargeFileShowsItsShareAndTheTimeLeft(t *testing.T) {
	l := newLink(1000e6)
	if l.carry(100, 1e6); l.shown != (Reading{Bytes: 1000e6, Done: 100e6, Left: 900 * time.Second}) {
		t.Errorf("after a tenth: %+v", l.shown)
	}
	if l.carry(50, 10e6); l.shown != (Reading{Bytes: 1000e6, Done: 600e6, Left: 40 * time.Second}) {
		t.Errorf("on a faster link: %+v", l.shown)
	}
	if l.carry(40, 0); l.shown != (Reading{Bytes: 1000e6, Done: 600e6, Left: 0}) {
		t.Errorf("with no link: %+v", l.shown)
	}
	if l.carry(100, 10e6); l.shown.Done >= l.Bytes {
		t.Errorf("traffic alone has finished it: %+v", l.shown)
	}
}

func TestAFileThatEndsIsNotCountedTwice(t *testing.T) {
	l := newLink(300e6)
	l.carry(110, 1e6)
	l.Done = 100e6
	if l.carry(11, 1e6); l.shown.Done != 120e6 {
		t.Errorf("%+v", l.shown)
	}
}

func TestASleepIsNoPartOfTheRate(t *testing.T) {
	l := newLink(1000e6)
	l.carry(100, 1e6)
	l.Now = l.Now.Add(8 * time.Hour)
	if l.carry(10, 1e6); l.shown.Left != 890*time.Second {
		t.Errorf("%+v", l.shown)
	}
}

func TestSittings(t *testing.T) {
	for _, c := range []struct {
		left, used, quota int64
		want              int
	}{{10, 0, 160, 1}, {10, 160, 160, 2}, {480, 0, 160, 4}, {330, 150, 160, 4}, {10, 0, 0, 0}} {
		if got := Sittings(c.left, c.used, c.quota); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
