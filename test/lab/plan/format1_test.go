package plan

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Figures from different builds compare only while a file's plan stays the same.
func TestPlansOfFormat1NeverChange(t *testing.T) {
	for name, want := range map[string]string{
		"smoke":     "7d439ed08ff7885f",
		"corners":   "006a189b4dea24c6",
		"rough-day": "043a7071d5a804dd",
	} {
		sum := sha256.New()
		for _, c := range New(load(t, name)).Circles {
			fmt.Fprintln(sum, c.Founders, c.Devices, c.SetupSizes(), c.Steps, c.Faults)
			for _, op := range c.Ops() {
				fmt.Fprintln(sum, op.N, op.Due.Microseconds(), op.Slot, op.Verb, op.Path, op.To, op.Bytes, op.Offset, op.Load)
			}
		}
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != want {
			t.Errorf("the plan of %s has the digest %s, not %s", name, got, want)
		}
	}
}
