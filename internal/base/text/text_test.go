package text

import (
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"
)

func TestFormats(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, c := range []struct{ got, want string }{
		{Safe("a b/é\"я"), "a b/é\"я"},
		{Safe("\x1b[2J\n\t"), `\x1b[2J\n\t`},
		{Safe("\u202egpj.exe\xff\u009b"), `\u202egpj.exe\xff\u009b`},
		{Bytes(999), "999 B"},
		{Bytes(4096), "4.1 kB"},
		{Bytes(999_999), "1.0 MB"},
		{Bytes(1<<63 - 1), "9.2 EB"},
		{Ago(time.Time{}, now), "never"},
		{Ago(now.Add(-61*time.Second), now), "1 minute ago"},
		{Ago(now.Add(-72*time.Hour), now), "3 days ago"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}

func FuzzSafe(f *testing.F) {
	f.Add("a\x1b\xff\ufffd")
	f.Fuzz(func(t *testing.T, s string) {
		safe := Safe(s)
		if !utf8.ValidString(safe) {
			t.Fatalf("%q is not UTF-8", safe)
		}
		for _, r := range safe {
			if unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) || r >= 0x202a && r <= 0x202e || r >= 0x2066 && r <= 0x2069 ||
				!strconv.IsGraphic(r) && !strings.ContainsFunc(safe, func(r rune) bool { return r >= 0x590 && (strconv.IsGraphic(r) || isEmoji(r) || isRightToLeft(r)) }) {
				t.Fatalf("%q holds %U", safe, r)
			}
		}
	})
}
