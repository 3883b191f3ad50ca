package envelope

import (
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
)

var update = flag.Bool("update", false, "write testdata/vectors.json anew, for a new format")

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type vectors struct {
	Circle    hexBytes `json:"circle"`
	Recipient hexBytes `json:"recipient"`
	KEMSeed   hexBytes `json:"recipient_kem_seed"`
	Table     hexBytes `json:"table"`
	Cases     []vector `json:"cases"`
}

// vector is an envelope. An invalid one has no id.
type vector struct {
	About    string   `json:"about"`
	Envelope hexBytes `json:"envelope"`
	ID       hexBytes `json:"id,omitempty"`
	Name     string   `json:"name,omitempty"`
}

const vectorFile = "testdata/vectors.json"

func makeVectors() vectors {
	log, devices := seededCircle(2)
	w, e := wrapped(log, devices[0])
	circleID, id := log.ID(), headerOf(log.ID(), e).ID
	all := vectors{Circle: circleID[:], Recipient: devices[1].id[:], KEMSeed: must.Get(devices[1].kem.Bytes()), Table: w.Signed}
	all.Cases = []vector{{"one version of a batch of three", e.Append(nil), id[:], "notes.txt"}}
	deletion := strike(log, devices[0])
	all.Cases = append(all.Cases, vector{"a strike", deletion.Append(nil), new(headerOf(circleID, deletion).ID)[:], ""})
	spoil := func(about string, change func(*Envelope)) {
		spoiled := must.Get(Parse(e.Append(nil)))
		change(&spoiled)
		all.Cases = append(all.Cases, vector{About: about, Envelope: spoiled.Append(nil)})
	}
	spoil("a newer format", func(e *Envelope) { e.Header[0]++ })
	spoil("a changed header", func(e *Envelope) { e.Header[40]++ })
	spoil("a changed body", func(e *Envelope) { e.Body[50]++ })
	spoil("a path cut short", func(e *Envelope) { e.Proof = e.Proof[:len(e.Proof)-32] })
	spoil("a wrap too many", func(e *Envelope) { e.Wraps = slices.Concat(e.Wraps, e.Wraps[:WrapSize]) })
	spoil("wraps in the wrong order", func(e *Envelope) { e.Wraps = slices.Concat(e.Wraps[WrapSize:], e.Wraps[:WrapSize]) })
	spoil("a wrap of another key", func(e *Envelope) { e.Wraps = must.Get(w.Wrap(id, [32]byte{1}, zeros{})) })
	spoil("a strike with a body", func(e *Envelope) { e.Header, e.Proof = deletion.Header, deletion.Proof })
	return all
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

func TestVectors(t *testing.T) {
	if *update {
		must.Get(0, os.WriteFile(vectorFile, append(must.Get(json.MarshalIndent(makeVectors(), "", "  ")), '\n'), 0o644))
	}
	var all vectors
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile(vectorFile)), &all))
	kem := must.Get(hpke.MLKEM768X25519().NewPrivateKey(all.KEMSeed))
	opener := must.Get(must.Get(ParseTable(all.Table)).Opener(circle.DeviceID(all.Recipient), kem))
	for _, c := range all.Cases {
		v, err := receive(circle.ID(all.Circle), opener, c.Envelope)
		if valid := c.ID != nil; valid != (err == nil) || valid && (!slices.Equal(v.ID[:], c.ID) || v.Name != c.Name) {
			t.Errorf("%s: got %+v and %v", c.About, v, err)
		}
	}
}
