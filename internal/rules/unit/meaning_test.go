package unit

import (
	"strings"
	"testing"
)

func FuzzMeaningOf(f *testing.F) {
	zeros := func(n int) string { return strings.Repeat("\x00", n) }
	for _, seed := range [][2]string{
		{"index", "DIRC\x00\x00\x00\x02\x00\x00\x00\x01" + zeros(60) + "\x00\x01f\x00" + zeros(20)},
		{"index", "DIRC\x00\x00\x00\x04\x00\x00\x00\x01" + zeros(72) + "\x00\x01\x00f\x00UNTR\x00\x00\x00\x01x" + zeros(32)},
		{"dirstate", zeros(40) + "n" + zeros(15) + "\x01f"},
	} {
		if MeaningOf(seed[0], []byte(seed[1])) == "" {
			f.Errorf("%q is refused", seed)
		}
		f.Add([]byte(seed[1]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, name := range []string{"index", "dirstate"} {
			if whole := MeaningOf(name, data); whole != "" && MeaningOf(name, data[:len(data)-1]) == whole {
				t.Errorf("a cut %s passes for the whole", name)
			}
		}
	})
}
