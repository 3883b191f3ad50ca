package envelope

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

type device struct {
	sign ed25519.PrivateKey
	kem  hpke.PrivateKey
	id   circle.DeviceID
}

func seededDevice(seed byte) device {
	sign := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
	return device{sign, must.Get(hpke.MLKEM768X25519().NewPrivateKey(bytes.Repeat([]byte{seed + 100}, 32))), circle.IDOf(sign)}
}

func seededCircle(n byte) (*circle.Log, []device) {
	owner, devices := seededDevice(0), []device{seededDevice(1)}
	first := devices[0]
	log := must.Get(circle.New(first.sign, "first", first.kem.PublicKey().Bytes(), owner.sign, nil))
	for i := byte(2); i <= n; i++ {
		d := seededDevice(i)
		join := must.Get(log.Join(d.id, string('a'+rune(i)), d.kem.PublicKey().Bytes(), first.id, [32]byte(owner.id)))
		log, devices = must.Get(log.Add(join, d.sign, first.sign, owner.sign)), append(devices, d)
	}
	return log, devices
}

// version is all that an envelope says.
type version struct {
	causal.Signed
	folder.Meta
}

func sample(author device, seq uint32) *version {
	v := &version{Meta: folder.Meta{Kind: folder.File, Mode: 0o644, Name: "notes.txt", File: folder.FileID{3}}}
	v.Author, v.Nonce, v.Prev, v.Time = author.id, [8]byte{7}, causal.Tag{1}, 1_800_000_000e9
	v.Dot = causal.Dot{Chain: causal.ChainOf(v.Author, v.Nonce), Seq: seq + 1}
	v.Replaces = []causal.Ref{{Dot: causal.Dot{Chain: causal.ChainID{2}, Seq: 300}, Check: [8]byte{4}}}
	v.Needs = []causal.Dot{{Chain: causal.ChainID{5}, Seq: 1}}
	return v
}

func headerOf(id circle.ID, e Envelope) (h causal.Signed) {
	must.Get(0, e.ReadHeader(id, &h))
	return h
}

func sealBatch(log *circle.Log, author device, key content.Key, n int) []Envelope {
	ids, envelopes := make([]folder.VersionID, n), make([]Envelope, n)
	for i := range n {
		v := sample(author, uint32(i+1))
		envelopes[i] = must.Get(Seal(log.ID(), &v.Signed, &v.Meta, key, rand.Reader))
		ids[i] = v.ID
	}
	Sign(author.sign, ids, envelopes)
	return envelopes
}

// receive is all that a recipient does with an envelope.
func receive(id circle.ID, opener *Opener, encoded []byte) (*version, error) {
	v := new(version)
	e, err := Parse(encoded)
	if err == nil {
		err = e.ReadHeader(id, &v.Signed)
	}
	if err == nil {
		err = new(Verifier).Verify(e, &v.Header)
	}
	if err != nil {
		return nil, err
	} else if v.Strike {
		return v, nil
	}
	key, err := opener.Unwrap(v.ID, e.Wraps)
	if err != nil {
		return nil, err
	}
	return v, e.Open(key, &v.Meta)
}

func wrapped(log *circle.Log, author device) (*Wrapper, Envelope) {
	w, key := must.Get(NewWrapper(log, author.sign)), content.Key{9}
	e := sealBatch(log, author, key, 3)[0]
	e.Wraps = must.Get(w.Wrap(headerOf(log.ID(), e).ID, key, rand.Reader))
	return w, e
}

func TestExactlyTheMembersOpenAVersion(t *testing.T) {
	log, devices := seededCircle(3)
	w, e := wrapped(log, devices[0])
	table := must.Get(ParseTable(w.Signed))
	if !table.Matches(log) {
		t.Fatal("the table does not match its log")
	}
	for _, d := range devices {
		got, err := receive(log.ID(), must.Get(table.Opener(d.id, d.kem)), e.Append(nil))
		want := sample(devices[0], 1)
		if want.ID, want.Body = headerOf(log.ID(), e).ID, sha256.Sum256(e.Body); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a member got %+v and %v", got, err)
		}
		// An outsider may try its key in any member's place.
		if _, err := receive(log.ID(), must.Get(table.Opener(d.id, seededDevice(9).kem)), e.Append(nil)); !errors.Is(err, ErrNotRecipient) {
			t.Errorf("an outsider got %v", err)
		}
	}
	if _, err := receive(circle.ID{1}, w.Own, e.Append(nil)); err == nil {
		t.Error("the version passed in another circle")
	}
	if _, err := receive(log.ID(), must.Get(NewWrapper(log, devices[0].sign)).Own, e.Append(nil)); err == nil {
		t.Error("a wrap opened under another table")
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	log, devices := seededCircle(1)
	w, e := wrapped(log, devices[0])
	for name, c := range map[string]struct {
		data  []byte
		parse func([]byte) error
	}{
		"envelope": {e.Append(nil), func(b []byte) error { _, err := receive(log.ID(), w.Own, b); return err }},
		"table":    {w.Signed, func(b []byte) error { _, err := ParseTable(b); return err }},
	} {
		for i := range c.data {
			spoiled := slices.Clone(c.data)
			if spoiled[i] ^= 1 << (i % 8); c.parse(spoiled) == nil {
				t.Errorf("%s: a flip in byte %d passed", name, i)
			}
		}
	}
}

func TestEachVersionOfABatchVerifiesAlone(t *testing.T) {
	log, devices := seededCircle(2)
	for n := 1; n <= 2*batchSize+1; n++ {
		var shared Verifier
		for i, e := range sealBatch(log, devices[0], content.Key{1}, n) {
			var h causal.Signed
			if err := errors.Join(e.ReadHeader(log.ID(), &h), new(Verifier).Verify(e, &h.Header), shared.Verify(e, &h.Header)); err != nil {
				t.Fatalf("version %d of %d: %v", i, n, err)
			}
			if h.ID[0]++; shared.Verify(e, &h.Header) == nil {
				t.Fatalf("version %d of %d lent its proof to another", i, n)
			}
		}
	}
}

func TestNewerFormatIsNamed(t *testing.T) {
	_, tableErr := ParseTable([]byte{format + 1})
	headerErr := Envelope{Header: []byte{causal.Format + 1}}.ReadHeader(circle.ID{}, new(causal.Signed))
	if !errors.Is(tableErr, ErrNewerFormat) || !errors.Is(headerErr, ErrNewerFormat) {
		t.Errorf("got %v and %v", tableErr, headerErr)
	}
}

func strike(log *circle.Log, author device) Envelope {
	v := sample(author, 9)
	v.Strike = true
	e := []Envelope{must.Get(Seal(log.ID(), &v.Signed, nil, content.Key{}, nil))}
	Sign(author.sign, []folder.VersionID{v.ID}, e)
	return e[0]
}

func TestHeaderNamesABoundedNumberOfOthers(t *testing.T) {
	v := sample(seededDevice(1), 1)
	for _, n := range []int{causal.MaxRefs, causal.MaxRefs + 1} {
		v.Replaces = make([]causal.Ref, n)
		_, sealErr := Seal(circle.ID{}, &v.Signed, &v.Meta, content.Key{}, rand.Reader)
		readErr := Envelope{Header: v.Encode(circle.ID{})}.ReadHeader(circle.ID{}, new(causal.Signed))
		if want := n <= causal.MaxRefs; (sealErr == nil) != want || (readErr == nil) != want {
			t.Errorf("%d names: %v and %v", n, sealErr, readErr)
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	log, devices := seededCircle(2)
	w, e := wrapped(log, devices[0])
	f.Add(e.Append(nil))
	f.Add(e.Stub().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := Parse(data); err == nil && !bytes.Equal(e.Append(nil), data) {
			t.Error("accepted bytes do not encode the same")
		}
		if v, err := receive(log.ID(), w.Own, data); err == nil && v.Name != "notes.txt" {
			t.Errorf("a forged version passed: %+v", v)
		}
	})
}

func FuzzTable(f *testing.F) {
	log, devices := seededCircle(2)
	f.Add(must.Get(NewWrapper(log, devices[0].sign)).Signed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := ParseTable(data); err == nil && table.Sender == devices[0].id && !table.Matches(log) {
			t.Errorf("a forged table passed: %+v", table)
		}
	})
}

func BenchmarkWrapForFive(b *testing.B) {
	log, devices := seededCircle(5)
	w := must.Get(NewWrapper(log, devices[0].sign))
	for b.Loop() {
		must.Get(w.Own.Unwrap(folder.VersionID{}, must.Get(w.Wrap(folder.VersionID{}, content.Key{}, rand.Reader))))
	}
}

func BenchmarkTableForFive(b *testing.B) {
	log, devices := seededCircle(5)
	for b.Loop() {
		must.Get(NewWrapper(log, devices[0].sign))
	}
}

func TestSparePaddingIsRefused(t *testing.T) {
	key := content.Key{1}
	aead, commitment := bodyKeys(key)
	meta := append(folder.AppendMeta(nil, &sample(seededDevice(1), 1).Meta), 0x80)
	for zeros, want := range map[int]bool{metaPadding - 1: true, metaPadding: false} {
		nonce := make([]byte, nonceSize)
		e := Envelope{Body: aead.Seal(slices.Concat(commitment[:], nonce), nonce, slices.Concat(meta, make([]byte, zeros)), nil)}
		if err := e.Open(key, new(folder.Meta)); (err == nil) != want {
			t.Errorf("%d zeros: %v", zeros, err)
		}
	}
}
