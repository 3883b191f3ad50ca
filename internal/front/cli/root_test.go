package cli

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"
)

func TestEveryCommandIsInTheManual(t *testing.T) {
	page, err := os.ReadFile("../../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range newParser(new(root)).Model.Children {
		if !command.Hidden && !strings.Contains(string(page), "`"+command.Name) {
			t.Errorf("docs/commands.md does not mention %s", command.Name)
		}
	}
}

func TestParseTime(t *testing.T) {
	zone := time.FixedZone("", 3600)
	now := time.Date(2027, 1, 5, 12, 0, 0, 0, zone)
	for text, want := range map[string]time.Time{
		"90m":                    now.Add(-90 * time.Minute),
		"2d":                     now.Add(-48 * time.Hour),
		"2027-01-04":             now.Add(-36 * time.Hour),
		"2027-01-05 11:30":       now.Add(-30 * time.Minute),
		"2027-01-05 11:59:59":    now.Add(-time.Second),
		"2027-01-05T11:00:00.5Z": now.Add(time.Second / 2),
		"-1h":                    {},
		"d":                      {},
		"":                       {},
	} {
		if got, err := parseTime(text, now); !got.Equal(want) || (err != nil) != want.IsZero() {
			t.Errorf("%q is %v (%v), want %v", text, got, err, want)
		}
	}
}

// Every command pays this before it starts.
func BenchmarkStartUp(b *testing.B) {
	for b.Loop() {
		Main([]string{"version"}, nil, io.Discard, io.Discard)
	}
}
