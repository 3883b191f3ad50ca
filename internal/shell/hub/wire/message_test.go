package wire

import (
	"bytes"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
)

func TestExactBytes(t *testing.T) {
	got := Encode(300, &Invite{Ticket: Token{15: 7}, Seconds: 600})
	want := "\x13\xac\x02\x82\x50" + string(make([]byte, 15)) + "\x07\x19\x02\x58"
	if string(got) != want {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range kinds {
		f.Add(Encode(1, m))
	}
	f.Add(Encode(0, &Push{Update: dossier.Update{Circle: circle.ID{1}, Records: [][]byte{{1}}, Confirmations: []dossier.Confirmation{{Stage: 1}}}}))
	deposit := share.Deposit{Ticket: []byte{1}, Piece: share.Piece{Whole: true}}
	f.Add(Encode(1, &Holders{Groups: [][]org.Key{{{1}, {2}}, nil}}))
	f.Add(Encode(1, &Mend{Generation: 1, Whole: []share.Deposit{deposit, deposit}}))
	f.Add(Encode(1, &AskPart{Below: 2}))
	f.Add(Encode(0, &Entrust{Deposit: &deposit, Copy: true}))
	f.Add(Encode(1, &Findings{Uninformed: true}))
	f.Add(Encode(1, &Memory{PolicyLost: true}))
	f.Add(Encode(0, &Policy{Notice: []byte{1}, Bounds: []byte{2}}))
	f.Add(Encode(0, &Receipts{Receipts: []Receipt{{Signature: []byte{1}}}}))
	f.Add(Encode(0, &Lodge{Records: [][]byte{{1}}, Ticket: []byte{1}, Piece: &deposit.Piece}))
	f.Add(Encode(0, &Rescue{User: "ann", Proof: []byte{1}, Words: []share.Signed[share.Word]{{1}}}))
	f.Add(Encode(0, &Rescued{Pieces: []StandbyPiece{{Lodged: 1}}}))
	f.Add(Encode(1, &Rescues{Waiting: []WaitingMachine{{Name: "new"}}}))
	f.Add(Encode(0, &Standbys{Held: []Standby{{Holders: []org.Key{{1}}, Rescues: []share.Rescue{{Released: 1}}}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		call, m, err := Decode(frame)
		if err != nil {
			return
		}
		first := Encode(call, m)
		if call, m, err = Decode(first); err != nil || !bytes.Equal(Encode(call, m), first) {
			t.Fatalf("%x does not survive a round trip: %v", first, err)
		}
	})
}

func TestAMessageWithAnEntryForEachOfAFleetIsDecoded(t *testing.T) {
	const fleet = 200_000
	_, m, err := Decode(Encode(1, &Index{Entries: make([]Entry, fleet)}))
	if index, err := As[Index](m, err); err != nil || len(index.Entries) != fleet {
		t.Errorf("an index: %v", err)
	}
	_, m, err = Decode(Encode(1, &Spend{Removals: make([]Removal, fleet)}))
	if spend, err := As[Spend](m, err); err != nil || len(spend.Removals) != fleet {
		t.Errorf("a list's removals: %v", err)
	}
}
