package causal

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/circle"
)

var testCircle = circle.ID{9}

func seededKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

// after returns the header that follows prev, or with nil starts the chain of a nonce.
func after(prev *Signed, nonce byte, needs ...Dot) *Signed {
	h := &Signed{Header: Header{Author: circle.DeviceID{1}, Time: int64(nonce), Needs: needs}, Nonce: [8]byte{nonce}}
	if h.Seq = 1; prev != nil {
		h.Nonce, h.Seq, h.Prev = prev.Nonce, prev.Seq+1, prev.ID.Tag()
	}
	h.Chain = ChainOf(h.Author, h.Nonce)
	h.Encode(testCircle)
	return h
}

func TestHeaderBytes(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("00", n) }
	h := after(&Signed{Header: Header{ID: ID{4}, Dot: Dot{Seq: 199}}, Nonce: [8]byte{7}}, 5, Dot{ChainID{6}, 1})
	h.Ordered, h.Body, h.Replaces = true, [32]byte{8}, []Ref{{Dot{ChainID{2}, 300}, [8]byte{3}}}
	want := "02" + "07" + zeros(7) + "c801" + "02" + "01" + zeros(31) + zeros(7) + "05" + // format, nonce, number, flags, author, time
		"01" + "02" + zeros(11) + "ac02" + "03" + zeros(7) + "01" + "06" + zeros(11) + "01" + // replaces, needs
		"04" + zeros(15) + "08" + zeros(31) // the previous header, the body
	encoded, got := h.Encode(testCircle), new(Signed)
	if err := got.Decode(testCircle, encoded); hex.EncodeToString(encoded) != want || err != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("%x came back as %+v and %v", encoded, got, err)
	}
	if h.ID.String() != "8afc16453d4d2a77135bf73a66608d12a5c2184c782ca0633ffd085c73d13f34" || hex.EncodeToString(h.Chain[:]) != "9f6b384193fd8c6b050c4bfa" {
		t.Errorf("the id is %s and the chain %x", h.ID, h.Chain)
	}
}

func TestVerdicts(t *testing.T) {
	var l Log
	first, other := after(nil, 1), after(nil, 2)
	second := after(first, 0, other.Dot)
	want := func(h *Signed, v Verdict) {
		t.Helper()
		if got := l.Judge(h); got != v {
			t.Fatalf("%v has verdict %d, want %d", h.Dot, got, v)
		} else if got == Next {
			l.Admit(&h.Header)
		}
	}
	want(second, Early)
	want(first, Next)
	want(first, Old)
	want(second, Unready)
	want(other, Next)
	want(second, Next)
	want(after(after(first, 7), 0), Forked)

	if lost := l.Retract(Tip{Dot: Dot{Chain: first.Chain}, Closed: true}); lost != (Span{first.Chain, 1, 2}) {
		t.Errorf("lost %v", lost)
	}
	want(first, Shut)
	want(after(other, 0, second.Dot), Next) // What it needs will never come.
}

func randomCheckpoint(rng *rand.Rand) *Checkpoint {
	var f Frontier
	var live Set
	for c := range byte(2) {
		f.Put(Tip{Dot: Dot{ChainID{c}, rng.Uint32N(4)}})
	}
	for d := range f.Dots().All() {
		if rng.IntN(4) > 0 {
			live.Add(d)
		}
	}
	return NewCheckpoint(testCircle, f, live, nil)
}

func TestCheckpointsCommute(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 0))
	for range 2000 {
		var all []*Checkpoint
		dead := naive{}
		for range 1 + rng.IntN(5) {
			k := randomCheckpoint(rng)
			for d := range k.Frontier.Dots().All() {
				dead[d] = dead[d] || !k.Live.Has(d)
			}
			all = append(all, k)
		}
		var ids [2][]string
		for i := range ids {
			var l Log
			for _, n := range rng.Perm(len(all)) {
				if l.Adopt(all[n]); l.Check() != nil {
					t.Fatal(l.Check())
				}
			}
			if !slices.Equal(l.Covered(), dead.set()) || !slices.Equal(l.Dead(), dead.where(func(d Dot) bool { return dead[d] }).set()) {
				t.Fatalf("covered %v and dead %v, want %v", l.Covered(), l.Dead(), dead)
			}
			for _, k := range l.Checkpoints() {
				ids[i] = append(ids[i], k.ID.String())
			}
			slices.Sort(ids[i])
		}
		if !slices.Equal(ids[0], ids[1]) {
			t.Fatalf("two orders keep %v and %v", ids[0], ids[1])
		}
	}
}

func signedCheckpoint(live Set, signers ...byte) []byte {
	k := NewCheckpoint(testCircle, Frontier{{Dot: Dot{ChainID{1}, 3}, Tag: Tag{2}}}, live, nil)
	for _, seed := range signers {
		k.Sign(seededKey(seed))
	}
	return k.Append(nil)
}

func TestBadCheckpointIsRefused(t *testing.T) {
	live := SetOfSpans(Span{ChainID{1}, 2, 3})
	good := signedCheckpoint(live, 1, 2)
	if k, err := ParseCheckpoint(testCircle, good); err != nil || !k.SignedBy(circle.IDOf(seededKey(2))) || !slices.Equal(k.Dead(), SetOfSpans(Span{ChainID{1}, 1, 1})) {
		t.Fatalf("got %+v and %v", k, err)
	} else if _, err := ParseCheckpoint(circle.ID{1}, good); err == nil {
		t.Error("it passed in another circle")
	}
	bad := [][]byte{signedCheckpoint(live), signedCheckpoint(live, 1, 1), signedCheckpoint(live, 1, 2, 3), signedCheckpoint(SetOfSpans(Span{ChainID{1}, 2, 4}), 1)}
	for i := range good {
		bad = append(bad, good[:i], slices.Concat(good[:i], []byte{good[i] ^ 1<<(i%8)}, good[i+1:]))
	}
	for i, data := range bad {
		if _, err := ParseCheckpoint(testCircle, data); err == nil {
			t.Errorf("case %d passed", i)
		}
	}
}

func FuzzHeader(f *testing.F) {
	f.Add(after(after(nil, 1), 0, Dot{ChainID{1}, 1}).Encode(testCircle))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h Signed
		if h.Decode(testCircle, data) == nil && (!bytes.Equal(h.Encode(testCircle), data) || h.Seq == 0 || h.Seq > MaxSeq) {
			t.Errorf("accepted %+v", h)
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(signedCheckpoint(SetOfSpans(Span{ChainID{1}, 2, 3}), 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		if k, err := ParseCheckpoint(testCircle, data); err == nil && !bytes.Equal(k.Append(nil), data) {
			t.Errorf("accepted %+v", k)
		}
	})
}
