package serial

import (
	"strings"
	"testing"
)

const table = "\x00\x04\x00\x00\x00\x00" + "\x02\x08\x01\x00\x00\x00\x00\x01BOARD\x00\x00" + "\x01\x08\x02\x00\x01\x00\x00\x02Maker\x00PF3ABC12\x00\x00"

func TestTheSystemsNumberIsFoundOnlyInAWholeTable(t *testing.T) {
	if got := InSMBIOS([]byte(table)); got != "PF3ABC12" {
		t.Errorf("got %q", got)
	}
	for n := range len(table) {
		if got := InSMBIOS([]byte(table[:n])); got != "" {
			t.Errorf("%d bytes gave %q", n, got)
		}
	}
}

func FuzzInSMBIOS(f *testing.F) {
	f.Add(table)
	f.Fuzz(func(t *testing.T, table string) {
		if got := InSMBIOS([]byte(table)); got != "" && !strings.Contains(table, got+"\x00") {
			t.Errorf("made up %q", got)
		}
	})
}
