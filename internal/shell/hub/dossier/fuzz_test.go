package dossier

import (
	"bytes"
	"testing"

	"lockbox/internal/base/must"
)

func FuzzContact(f *testing.F) {
	f.Add(must.Get(Contact{Time: 1}.MarshalCBOR()))
	f.Add(must.Get(Contact{Time: 1, Condition: new(Condition)}.MarshalCBOR()))
	f.Add(must.Get(Contact{Time: 1, Condition: &Condition{Unsynced: 2, Deposited: new(uint32(1)), Risk: &Risk{Since: 3, Bytes: 4, Depot: "full"}}}.MarshalCBOR()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Contact
		if first.UnmarshalCBOR(data) != nil {
			return
		}
		encoded := must.Get(first.MarshalCBOR())
		if err := second.UnmarshalCBOR(encoded); err != nil || !bytes.Equal(must.Get(second.MarshalCBOR()), encoded) {
			t.Errorf("%+v came back as %+v: %v", first, second, err)
		}
	})
}
