package parcel_test

import (
	"bytes"
	"testing"

	"lockbox/internal/rules/parcel"
)

func FuzzOffer(f *testing.F) {
	f.Add((&parcel.Offer{Number: 300, Since: parcel.Cursor{Run: 1, Seq: 2}, Frames: [][]byte{{1, 2}, {3}}}).Append(nil))
	f.Add(parcel.AppendAnswers(nil, []parcel.Answer{{Number: 300, Level: true}, {Number: 1}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if o, err := parcel.ParseOffer(b); err == nil && !bytes.Equal(o.Append(nil), b) {
			t.Fatalf("%+v has other bytes", o)
		}
		if answers, err := parcel.ParseAnswers(b); err == nil && !bytes.Equal(parcel.AppendAnswers(nil, answers), b) {
			t.Fatalf("%+v have other bytes", answers)
		}
	})
}
