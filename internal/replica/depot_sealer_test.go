package replica

import "testing"

func TestOneSealerServesAnEpochAndNoOther(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, spare := n[0], n[2]
	w.visit(laptop, func() { laptop.put("first", random(100)) })
	first := laptop.lastSealer.Load()
	w.visit(laptop, func() { laptop.put("second", random(100)) })
	if first == nil || laptop.lastSealer.Load() != first {
		t.Fatal("a second session in the same epoch has done the public-key work again")
	}

	w.remove(laptop, spare)
	var save *Receipt
	w.visit(laptop, func() { save = laptop.put("third", random(100)) })
	if now := laptop.lastSealer.Load(); now == first || now.Epoch() != laptop.Log().Epoch() {
		t.Fatal("the sealer has outlasted its epoch")
	}
	laptop.wantLevel(save, Deposited, true)
}
