package reorder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

func TestEachChainGoesOnInOrderUntilItsFirstGap(t *testing.T) {
	var b Buffer[string]
	for _, name := range []string{"a3", "b2", "a1", "b3", "a2"} {
		b.Add(causal.Dot{Chain: causal.ChainID{name[0]}, Seq: uint32(name[1])}, 1, name)
	}
	var offered []string
	moved := b.Release(func(name string) bool { offered = append(offered, name); return name != "b2" })
	if want := []string{"a1", "a2", "a3", "b2"}; !moved || !slices.Equal(offered, want) {
		t.Errorf("offered %v", offered)
	} else if b.Release(func(string) bool { return false }) {
		t.Error("it has moved though nothing was taken")
	}
}

func TestWhatIsReleasedMakesRoom(t *testing.T) {
	var b Buffer[int]
	if !b.Add(causal.Dot{Seq: 1}, MaxBytes, 1) || b.Add(causal.Dot{Seq: 2}, 1, 2) {
		t.Fatal("it does not hold exactly MaxBytes")
	}
	if b.Release(func(int) bool { return true }); !b.Add(causal.Dot{Seq: 2}, MaxBytes, 2) {
		t.Error("an emptied buffer has no room")
	}
}
