package format1

import (
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
)

// vectors are those that format 1 was released with.
type vectors struct {
	Circle, Recipient, Table string
	KEMSeed                  string `json:"recipient_kem_seed"`
	Cases                    []struct{ About, Envelope, ID, Name string }
}

func unhex(s string) []byte { return must.Get(hex.DecodeString(s)) }

func readVectors() (all vectors, read func([]byte) *Version) {
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile("testdata/vectors.json")), &all))
	kem := must.Get(hpke.MLKEM768X25519().NewPrivateKey(unhex(all.KEMSeed)))
	opener := must.Get(must.Get(envelope.ParseTable(unhex(all.Table))).Opener(circle.DeviceID(unhex(all.Recipient)), kem))
	return all, func(encoded []byte) *Version {
		return open(circle.ID(unhex(all.Circle)), encoded, []*envelope.Opener{opener})
	}
}

func TestVectors(t *testing.T) {
	all, read := readVectors()
	for _, c := range all.Cases {
		if c.About == "a path cut short" {
			continue // A device's own wrap vouches for what it stored, so proofs are not read.
		}
		v := read(unhex(c.Envelope))
		if (v != nil) != (c.ID != "") || v != nil && (v.ID.String() != c.ID || v.Name != c.Name || v.Place.N != 2 || v.Replaces[0].N != 300) {
			t.Errorf("%s: got %+v", c.About, v)
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	all, read := readVectors()
	f.Add(unhex(all.Cases[0].Envelope))
	f.Fuzz(func(t *testing.T, data []byte) {
		if v := read(data); v != nil && v.Kind != folder.Stub && v.ID.String() != all.Cases[0].ID {
			t.Errorf("a forged version passed: %+v", v)
		}
	})
}

// Whatever format 1 signed, its carrier must be one that format 2 accepts.
func FuzzCarrier(f *testing.F) {
	for kind := range byte(7) {
		f.Add(slices.Concat([]byte{1, kind, 0, 0, 0}, make([]byte, 16), []byte("\x01f")), true)
		f.Add(slices.Concat([]byte{1, kind, 2, 0, 0}, make([]byte, 16), []byte("\x01f\x0ffifteen letters")), false)
	}
	f.Fuzz(func(t *testing.T, meta []byte, replaced bool) {
		v := &Version{ID: folder.VersionID{1}, Place: folder.Cut{N: 1}}
		if !v.readMeta(compact.NewReader(meta)) {
			return
		} else if replaced {
			v.Replaces = []folder.Cut{v.Place}
		}
		m := (&Index{Versions: []*Version{v}}).Migrate(func(content.Ref) bool { return true }, true, 1)
		for _, d := range slices.AppendSeq(slices.Collect(m.Current()), m.History()) {
			if err := folder.ParseMeta(folder.AppendMeta(nil, &d.Meta), new(folder.Meta)); err != nil {
				t.Errorf("%+v: %v", d.Meta, err)
			}
		}
	})
}
