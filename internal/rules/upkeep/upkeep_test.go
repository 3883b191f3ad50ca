package upkeep

import (
	"testing"

	"lockbox/internal/rules/content"
)

func TestSpareContentStandsInForTheRoomOfOwnSaves(t *testing.T) {
	d := Disk{Free: 300, Total: 1000, CacheSize: 150}
	for cached, most := range map[int64]int64{0: 50, 100: 150, 400: 200} {
		if !d.Fits(most, cached) || d.Fits(most+1, cached) {
			t.Errorf("with %d bytes cached, %d is not the most that fits", cached, most)
		}
	}
}

func TestCollectionWaitsForEnoughUnlessTheDiskIsTight(t *testing.T) {
	g := Garbage{Kept: 1 << 30}
	if g.Due(true, true) {
		t.Error("it is due with nothing to free")
	}
	if g.Release(MinGarbage + 1); g.Due(false, false) || !g.Due(true, false) || !g.Due(false, true) {
		t.Errorf("%+v is misjudged", g)
	}
}

func TestFalseSizesDoNotOverflow(t *testing.T) {
	var g Garbage
	for range 1 << 16 {
		g.Claim(content.MaxSize)
	}
	if g.Claimed != content.MaxSize {
		t.Errorf("versions have claimed %d bytes", g.Claimed)
	}
}
