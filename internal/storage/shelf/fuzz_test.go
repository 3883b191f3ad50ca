package shelf

import (
	"crypto/rand"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

// FuzzSegment puts a record with a good checksum and any payload after a good table.
func FuzzSegment(f *testing.F) {
	sign, kem := newKeys()
	owner, _ := newKeys()
	log := must.Get(circle.New(sign, "a", kem.PublicKey().Bytes(), owner, nil))
	w := must.Get(envelope.NewWrapper(log, sign))
	it := Item{Key: content.Key{1}}
	it.Header.Author, it.Header.Seq = circle.IDOf(sign), 1
	e := []envelope.Envelope{must.Get(envelope.Seal(log.ID(), &it.Header, &folder.Meta{Kind: folder.File, Name: "f"}, it.Key, rand.Reader))}
	envelope.Sign(sign, []folder.VersionID{it.Header.ID}, e)
	it.Envelope = e[0]
	it.Envelope.Wraps = must.Get(w.Wrap(it.Header.ID, it.Key, rand.Reader))
	for record := range store.Records(appendSet(it.append(nil), store.KindMark, causal.SetOf(causal.Dot{Seq: 1}))) {
		f.Add(byte(record.Kind), record.Payload)
	}
	table := AppendTable(nil, w)
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		c, err := Parse(1, store.AppendRecord(slices.Clone(table), store.Kind(kind), func(b []byte) []byte { return append(b, payload...) }), kem)
		if err != nil {
			return // as for a newer format
		}
		c.Unwrap()
		for _, got := range c.Items {
			if !got.Envelope.IsStub() && (got.Header.ID != it.Header.ID || got.Key != it.Key) {
				t.Fatal("a wrap that this device never made has opened")
			}
		}
	})
}
