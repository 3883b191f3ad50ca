package unit

import "testing"

func FuzzSeal(f *testing.F) {
	stamp := Stamp{Line: Line{}.Next([4]byte{1}, [6]byte{1})}
	later := Stamp{Line: stamp.Line.Next([4]byte{1}, [6]byte{1})}
	for _, seal := range []Seal{{}, {Lasts: true}, {Deleted: true}, {Lasts: true, Known: true, Sum: Sum{7}}} {
		if f.Add(seal.Encode(&stamp)); ParseSeal(seal.Encode(&stamp), &stamp) != seal {
			f.Errorf("%v does not come back", seal)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if seal := ParseSeal(text, &stamp); seal != (Seal{}) && (seal.Encode(&stamp) != text || ParseSeal(text, &later) != Seal{}) {
			t.Errorf("%q has another encoding, or seals a later state too", text)
		}
	})
}
