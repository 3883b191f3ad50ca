// Package text formats values for people at a terminal.
package text

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// Safe returns s with everything that a terminal might act on, or hide, spelt
// out as a Go escape: control characters, newlines, direction overrides and
// bytes that are not UTF-8. Invisible characters stay where a script or an emoji
// is written with them.
func Safe(s string) string {
	var b strings.Builder
	var before rune
	rightToLeft := strings.ContainsFunc(s, isRightToLeft)
	for len(s) > 0 {
		r, n := utf8.DecodeRuneInString(s)
		if r == utf8.RuneError && n == 1 {
			r = 0
		}
		if n = max(n, flagAt(s)); strconv.IsGraphic(r) || isEmoji(r) || spells(r, before, rightToLeft) {
			b.WriteString(s[:n])
		} else {
			quoted := strconv.Quote(s[:n])
			b.WriteString(quoted[1 : len(quoted)-1])
		}
		s, before = s[n:], r
	}
	return b.String()
}

// Bytes returns a size such as "4.1 kB".
func Bytes(n int64) string {
	if n < 1000 {
		return fmt.Sprintf("%d B", n)
	}
	size, units := float64(n)/1000, "kMGTPE"
	for size >= 999.95 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.1f %cB", size, units[0])
}

// Count returns "1 file" or "3 files".
func Count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// Time spells a moment with its zone, which is t's own.
func Time(t time.Time) string { return t.Format(time.DateTime + " -07:00") }

// Ago says roughly how long before now t was.
func Ago(t, now time.Time) string {
	const day = 24 * time.Hour
	switch d := now.Sub(t); {
	case t.IsZero():
		return "never"
	case d < time.Minute:
		return "just now"
	case d < time.Hour:
		return Count(int(d/time.Minute), "minute") + " ago"
	case d < 2*day:
		return Count(int(d/time.Hour), "hour") + " ago"
	default:
		return Count(int(d/day), "day") + " ago"
	}
}

// Distinct tells a device apart from others of its name. The time may be zero.
func Distinct(name, id string, joined time.Time) string {
	if joined.IsZero() {
		return fmt.Sprintf("%s (%s)", name, ShortID(id))
	}
	return fmt.Sprintf("%s (%s, joined %s)", name, ShortID(id), joined.Local().Format("2 Jan 2006"))
}

// ParseTime is time.ParseInLocation, but gives the first of the hours that come twice at the end of summer time.
func ParseTime(layout, value string, in *time.Location) (time.Time, error) {
	t, err := time.ParseInLocation(layout, value, in)
	if early := t.Add(-time.Hour); err == nil && early.Format(layout) == t.Format(layout) && layout != time.DateOnly {
		return early, nil
	}
	return t, err
}

// ShortID abbreviates an id. Commands take the abbreviation in its place.
func ShortID(id string) string { return id[:min(len(id), 12)] }
