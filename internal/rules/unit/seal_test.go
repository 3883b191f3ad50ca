package unit

import "testing"

func FuzzSeal(f *testing.F) {
	stamp := Stamp{Line: Line{}.Next([4]byte{1}, [6]byte{1})}
	later := Stamp{Line: stamp.Line.Next([4]byte{1}, [6]byte{1})}
	for _, seal := range []Seal{{}, {Lasts: true}, {true, true, Sum{7}}} {
		if f.Add(seal.Encode(&stamp)); ParseSeal(seal.Encode(&stamp), &stamp) != seal {
			f.Errorf("%v does not come back", seal)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if seal := ParseSeal(text, &stamp); seal.Lasts && (seal.Encode(&stamp) != text || ParseSeal(text, &later).Lasts) {
			t.Errorf("%q has another encoding, or seals a later state too", text)
		}
	})
}
