package share

import (
	"testing"

	"lockbox/internal/rules/org"
)

func TestTwoPartsMakeTheThirdPieceAndEachHidesItsOwn(t *testing.T) {
	a, b, c := org.Key{1}, org.Key{2}, org.Key{3}
	s, list := Derive([]byte("home")), &org.HubList{Hubs: make([]org.Hub, 3)}
	parts := func(secret string) (fromA, fromB [32]byte) {
		return s.Piece(list, a).Part(a, b, c, []byte(secret)), s.Piece(list, b).Part(b, a, c, []byte(secret))
	}
	a1, b1 := parts("one")
	a2, b2 := parts("two")
	if want := s.Piece(list, c); Sum(a1, b1) != want || Sum(a2, b2) != want || a1 == a2 || b1 == b2 {
		t.Fatal("the parts do not make the piece, or are not masked")
	}
}
