package cli

import (
	"testing"
	"time"
)

func TestTimesAreReadInAPosixZone(t *testing.T) {
	for _, c := range [][3]string{
		{"EST5", "2027-01-05 14:30", "2027-01-05T19:30:00Z"},
		{"CET-1CEST,M3.5.0,M10.5.0/3", "2027-07-05 14:30", "2027-07-05T12:30:00Z"},
		{"CET-1CEST,M3.5.0,M10.5.0/3", "2026-10-25 02:30", "2026-10-25T00:30:00Z"}, // the first of two
	} {
		zone, err := zoneOf(c[0])
		if err != nil {
			t.Fatal(err)
		}
		if got, err := parseTime(c[1], time.Now().In(zone)); err != nil || got.UTC().Format(time.RFC3339) != c[2] {
			t.Errorf("%s in %s is %v, %v", c[1], c[0], got.UTC(), err)
		}
	}
}
