package parcel_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

func slipOf(s *parcel.Sealed, m *parceltest.Member) parcel.Slip {
	return s.Slips[slices.IndexFunc(s.Slips, func(s parcel.Slip) bool { return s.To == m.ID })]
}

func TestOnlyRecipientsOpenAParcel(t *testing.T) {
	c := parceltest.NewCircle(3)
	a, b, other := c.Members[0], c.Members[1], c.Members[2]
	s := a.Seal(parcel.Contents{For: []circle.DeviceID{b.ID}, Label: []byte("the label"), Body: []byte("the whole body")})
	if len(s.Slips) != 2 || bytes.Contains(s.Data, []byte("the label")) || bytes.Contains(s.Data, []byte("the whole body")) {
		t.Fatalf("%d slips, and the bytes %q", len(s.Slips), s.Data)
	}
	whole, head := must.Get(parcel.Parse(s.Data)), must.Get(parcel.Parse(parcel.Head(s.Data)))
	if whole.ID != s.ID || head.ID != s.ID || !whole.Whole() || head.Whole() || head.IsNote() {
		t.Fatalf("parsed %+v and %+v", whole, head)
	}
	for _, m := range []*parceltest.Member{a, b} {
		if label, body, err := m.Open(whole, slipOf(s, m)); err != nil || string(label) != "the label" || string(body) != "the whole body" {
			t.Errorf("opened %q, %q, %v", label, body, err)
		}
		if label, body, err := m.Open(head, slipOf(s, m)); err != nil || string(label) != "the label" || body != nil {
			t.Errorf("the head opened to %q, %q, %v", label, body, err)
		}
	}
	c.Evict(b)
	for _, m := range []*parceltest.Member{a, other, c.Join(b.Key)} {
		if _, _, err := m.Open(whole, slipOf(s, b)); !errors.Is(err, parcel.ErrWrongSlip) {
			t.Errorf("another's slip gave %v", err)
		}
	}
}

func TestNoChangeGoesUnnoticed(t *testing.T) {
	a := parceltest.NewCircle(2).Members[0]
	s := a.Seal(parcel.Contents{Body: []byte("body"), Bases: []parcel.ID{{1}}}, parceltest.Chunks(2, 32)...)
	for i := range s.Data {
		changed := slices.Clone(s.Data)
		changed[i] ^= 1
		if _, err := parcel.Parse(changed); err == nil {
			t.Errorf("byte %d may be changed", i)
		}
	}
	p, slip := must.Get(parcel.Parse(s.Data)), slipOf(s, a)
	if !p.Lists(s.Chunks) || p.Lists(s.Chunks[1:]) || !p.Issued(slip) {
		t.Error("the head does not fix the list and the slips")
	}
	slip.Wrap[20] ^= 1
	if _, _, err := a.Open(p, slip); p.Issued(slip) || !errors.Is(err, parcel.ErrWrongSlip) {
		t.Errorf("a slip that a depot has changed gives %v", err)
	}
	r := parcel.NewRelease(a.Key, s.ID, parcel.Skimmed).Receipt
	if !r.Covers(s.ID) || r.Covers(parcel.ID{}) {
		t.Error("a receipt is not bound to its parcel")
	}
	if r.Verdict = parcel.Stored; r.Covers(s.ID) {
		t.Error("a receipt is not bound to its verdict")
	}
}

func TestSealRefuses(t *testing.T) {
	c := parceltest.NewCircle(2)
	c.Evict(c.Members[1])
	if _, err := parcel.NewSealer(c.Log, c.Members[1].Key); err == nil {
		t.Error("a removed device seals")
	}
	sealer := must.Get(parcel.NewSealer(c.Log, c.Members[0].Key))
	for name, contents := range map[string]parcel.Contents{
		"a removed recipient": {For: []circle.DeviceID{c.Members[1].ID}},
		"a long label":        {Label: make([]byte, parcel.MaxLabel+1)},
		"a long body":         {Body: make([]byte, parcel.MaxBody+1)},
		"many bases":          {Bases: make([]parcel.ID, parcel.MaxBases+1)},
	} {
		if _, err := sealer.Seal(contents, rand.Reader); err == nil {
			t.Errorf("sealed %s", name)
		}
	}
}

func TestTheLargestParcelFitsItsFrames(t *testing.T) {
	largest := parcel.Contents{Label: make([]byte, parcel.MaxLabel), Body: make([]byte, parcel.MaxBody), Bases: make([]parcel.ID, parcel.MaxBases)}
	s := parceltest.NewCircle(circle.MaxMembers).Members[0].Seal(largest, parceltest.Chunks(2*parcel.MaxIDs, 32)...)
	var codec parcel.Codec
	var list []content.ChunkID
	for _, f := range s.Frames() {
		switch f := must.Get(codec.Parse(codec.Append(nil, f))).(type) {
		case *parcel.List:
			list = append(list, f.Chunks...)
		case *parcel.Deposit:
			list = append(list, f.Chunks...)
		}
	}
	if !must.Get(parcel.Parse(s.Data)).Lists(list) {
		t.Error("the frames do not carry the list")
	}
}

func examples() []parcel.Frame {
	a := parceltest.NewCircle(2).Members[0]
	chunks := parceltest.Chunks(2, 32)
	s := a.Save(chunks...)
	release, ids := parcel.NewRelease(a.Key, s.ID, parcel.Stored), []parcel.ID{s.ID}
	entry := parcel.Entry{ID: s.ID, Depositor: a.ID, Time: 5, Size: 6, Left: true, Base: true, Slips: []circle.DeviceID{a.ID}, Receipts: []parcel.Receipt{release.Receipt}}
	marked := parcel.Entry{Marks: parcel.Marks{Own: true, Has: []circle.DeviceID{{1}, {2}}, KeptFor: []circle.DeviceID{{3}}}}
	rooms := &parcel.Rooms{Own: 1, OwnYielding: 2, Sealed: 3, Yielding: 4, Cramped: true, For: []parcel.CopyRoom{{Device: a.ID, Bytes: 5, Own: 6, Called: 7}}}
	return []parcel.Frame{
		&parcel.Hello{Epoch: circle.Epoch{1}, Bulk: true, Cursor: parcel.Cursor{Run: 1, Seq: 2}},
		&parcel.Listing{More: true, Quota: 3, Used: 4, Entries: []parcel.Entry{entry}},
		&parcel.Listing{Entries: []parcel.Entry{entry, marked}, Rooms: rooms},
		&parcel.Ask{Chunks: s.Chunks}, &parcel.Lacks{Chunks: s.Chunks}, chunks[0], &parcel.List{Chunks: s.Chunks},
		s.Frames()[0], &parcel.Held{ID: s.ID}, &parcel.Get{Parcels: ids, Chunks: s.Chunks},
		&parcel.Delivery{ID: s.ID, Data: s.Data, Slip: s.Slips[0]}, &parcel.Delivery{ID: s.ID, Data: []byte{}}, release,
		&parcel.Refusal{Code: parcel.Missing, ID: s.ID, Chunks: s.Chunks, Bases: ids},
		&parcel.Visit{Circle: circle.ID{1}, Epoch: circle.Epoch{2}, Pull: true}, &parcel.Done{Code: parcel.Full},
		&parcel.Hello{Eager: true}, &parcel.Coming{Parcels: []parcel.ID{{1}, {2}}, Chunks: 300},
		&parcel.Poll{Number: 300}, &parcel.Polled{Number: 300, Short: true},
		&parcel.Take{Standby: a.ID}, &parcel.Stocked{Parcels: []parcel.Stock{{ID: s.ID, Depositor: a.ID, Time: 5}}, More: true},
		&parcel.Listing{
			Entries:     []parcel.Entry{{Marks: parcel.Marks{Inventory: true}}},
			Inventories: &parcel.Inventories{Quota: 1, Room: 2, Series: []parcel.Series{{First: s.ID, Last: parcel.ID{1}, Parcels: 3, Usable: true}}},
		},
	}
}

func TestFramesComeThrough(t *testing.T) {
	var sender, receiver parcel.Codec
	for range parcel.MaxRecipients { // Enough capsules to start the tables again.
		for _, f := range examples() {
			b := sender.Append(nil, f)
			if got, err := receiver.Parse(b); err != nil || !reflect.DeepEqual(got, f) {
				t.Fatalf("%T came through as %+v, %v", f, got, err)
			}
			if _, repeats := f.(*parcel.Delivery); repeats && len(b) > parcel.CapsuleSize {
				t.Fatalf("a capsule was sent twice, in %d bytes", len(b))
			}
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, frame := range examples() {
		f.Add(new(parcel.Codec).Append(nil, frame))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := new(parcel.Codec).Parse(b)
		if err != nil {
			return
		}
		var codec parcel.Codec
		if again, err := codec.Parse(codec.Append(nil, frame)); err != nil || !reflect.DeepEqual(frame, again) {
			t.Fatalf("%+v became %+v, %v", frame, again, err)
		}
	})
}

func FuzzParcel(f *testing.F) {
	a := parceltest.NewCircle(2).Members[0]
	s := a.Save()
	f.Add(s.Data)
	f.Fuzz(func(t *testing.T, b []byte) {
		head := parcel.Head(b)
		p, err := parcel.Parse(b)
		if err != nil {
			return
		}
		if h, err := parcel.Parse(head); err != nil || h.ID != p.ID {
			t.Fatalf("its head gives %v", err)
		}
		if _, _, err := a.Open(p, slipOf(s, a)); (err == nil) != (p.ID == s.ID) {
			t.Fatalf("opening gives %v", err)
		}
	})
}
