package parcel_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

func TestMarksAreListedAndTheirMembersGetSlips(t *testing.T) {
	c := parceltest.NewCircle(3)
	a, b, other := c.Members[0], c.Members[1], c.Members[2]
	marks := parcel.Marks{Yields: true, Has: []circle.DeviceID{b.ID}, KeptFor: []circle.DeviceID{other.ID}}
	s := a.Seal(parcel.Contents{For: []circle.DeviceID{other.ID}, Body: []byte("body"), Marks: &marks})
	read := parcel.Marks{Own: true, Has: []circle.DeviceID{other.ID}}
	for _, mark := range marks.Chunks() {
		if !read.Add(mark.Data) || !slices.Contains(s.Chunks, mark.ID) {
			t.Errorf("%q is no mark, or is not listed", mark.Data)
		}
	}
	if !reflect.DeepEqual(read, marks) || len(s.Slips) != 3 {
		t.Errorf("read %+v, with %d slips", read, len(s.Slips))
	}
}

func TestListingForProtocol4HasNoFields(t *testing.T) {
	plain := &parcel.Listing{Quota: 1, Entries: []parcel.Entry{{Size: 2}}}
	full := &parcel.Listing{Quota: 1, Entries: []parcel.Entry{{Size: 2, Marks: parcel.Marks{Own: true}}}, Rooms: &parcel.Rooms{}}
	b := new(parcel.Codec).Append(nil, plain)
	if got := (&parcel.Codec{Before5: true}).Append(nil, full); !bytes.Equal(got, b) {
		t.Errorf("sent %x, want %x", got, b)
	}
	if got, err := new(parcel.Codec).Parse(append(b, 99, 1, 0)); err != nil || !reflect.DeepEqual(got, plain) {
		t.Errorf("with an unknown field: %+v, %v", got, err)
	}
}

func TestKeyOpensItsParcelAlone(t *testing.T) {
	a := parceltest.NewCircle(2).Members[0]
	s := a.Seal(parcel.Contents{Label: []byte("label"), Body: []byte("body")})
	p := must.Get(parcel.Parse(s.Data))
	key := must.Get(a.Opener.Key(p, slipOf(s, a)))
	if label, body, err := p.Open(key); err != nil || string(label)+string(body) != "labelbody" {
		t.Errorf("opened %q, %q, %v", label, body, err)
	}
	if _, _, err := must.Get(parcel.Parse(a.Save().Data)).Open(key); !errors.Is(err, parcel.ErrGarbage) {
		t.Errorf("another parcel gives %v", err)
	}
}

func FuzzMark(f *testing.F) {
	for _, mark := range (parcel.Marks{Yields: true, Has: []circle.DeviceID{{1}}}).Chunks() {
		f.Add(mark.Data)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var m parcel.Marks
		if m.Add(b) != slices.ContainsFunc(m.Chunks(), func(c *parcel.Chunk) bool { return bytes.Equal(c.Data, b) }) {
			t.Fatalf("%q was read as %+v", b, m)
		}
	})
}
