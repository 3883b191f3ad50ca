package deposit

import (
	"bytes"
	"reflect"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

func between(from, to int64) content.Ranges { return content.Ranges{{From: from, To: to}} }

func TestWhatOnlyThisDeviceHasGoesFirst(t *testing.T) {
	desktop, home, spare, cache := circle.DeviceID{1}, circle.DeviceID{2}, circle.DeviceID{3}, circle.DeviceID{4}
	shares := []Share{
		{ID: spare, Takes: true, Called: 1, Coming: between(0, 90)},
		{ID: home, Takes: true, Due: true, Called: 2, Has: between(0, 10), Coming: between(10, 20)},
		{ID: desktop, Takes: true, Due: true, Called: 3, Has: between(0, 40), Coming: between(40, 50)},
		{ID: cache, Due: true, Called: 4},
	}
	if got, want := Needs(100, shares), []Need{{desktop, between(50, 100), false}, {home, between(20, 40), true}}; !reflect.DeepEqual(got, want) {
		t.Errorf("needs %v, want %v", got, want)
	}
	if to, has := Address(between(20, 40), shares); !reflect.DeepEqual(to, []circle.DeviceID{spare, home}) || !reflect.DeepEqual(has, []circle.DeviceID{desktop}) {
		t.Errorf("it goes to %v, and names %v", to, has)
	}
	if Begun(100, shares) || !Begun(100, shares[:3]) || Begun(100, shares[:1]) {
		t.Error("the last caller does not decide whether a file ends in parts")
	}
}

func FuzzPartBody(f *testing.F) {
	f.Add(PartBody([]content.ChunkID{{1}, {2}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if ids, err := ParsePartBody(b); err == nil && !bytes.Equal(PartBody(ids), b) {
			t.Fatalf("%x encodes as %x", b, PartBody(ids))
		}
	})
}
