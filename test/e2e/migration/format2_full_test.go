//go:build linux

package migration

import (
	"fmt"
	"testing"
)

// The homes of the archive have no reserve, as on a disk that has been full before.
func TestAHomeOfFormat2UpgradesOnAFullDisk(t *testing.T) {
	for _, name := range []string{"half-holder", "half-author", "given-a", "patch-a"} {
		t.Run(name, func(t *testing.T) {
			s := simulate(t, unsettled, name)
			s.want.History = map[string][]string{"gone": nil}
			want := s.describe(s.disk(0))
			if want["f"] == "" {
				t.Fatalf("with room, the home has %v", want)
			}
			for _, room := range []int64{0, 100, 4 << 10, 16 << 10, 64 << 10} {
				d, where := s.disk(0), fmt.Sprint("with ", room, " bytes free")
				d.Full = d.Used() + room
				wantSame(t, where, s.describeAsItIs(d), want)
				d.CutPower()
				wantSame(t, where+", again", s.describeAsItIs(d), want)
				wantSame(t, where+", and then with room", s.describe(d), want)
			}
		})
	}
}
