package content

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
)

// What the first release, a2ab180, wrote for bareFile with the tests' codec.
const bareRoot = "e09143f2775b82d9e198f61b79d57a093d8de501ac1aeaced4cf4428d0302a6ddda9f7c019fc8fafd4f15d8f39dc647e281e70fd28ceb86095e8e8ba2e83c7431493d9718f5e1e2001908252f2be0eebf75179f7"

func bareFile() []byte {
	return slices.Concat(randomBytes(1, 700_000), make([]byte, 100_000), randomBytes(2, 300_000))
}

// writeBare stores bareFile in chunk format 1. The root names every chunk by
// its hash, so one equal to bareRoot proves that the bytes are that release's.
func writeBare(t *testing.T, s *memStore) Ref {
	data, model := bareFile(), newMemStore()
	root := mustWrite(t, newTestCodec(), model, data)
	top, _ := getList(model, root)
	k, _ := newKeys(rand.NewChaCha8([32]byte{4}))
	seal := func(r Ref, plain []byte) Ref {
		r.Key = k.next()
		sealed := newAEAD(r.Key).Seal([]byte{1}, []byte{1, r.height(), 11: 0}, plain, nil)
		r.ID = HashChunk(sealed)
		s.chunks[r.ID] = sealed
		return r
	}
	var entries []byte
	for _, r := range top.entries {
		if r.Stored() {
			r = seal(r, data[:r.Size])
		}
		data, entries = data[r.Size:], AppendRef(entries, r)
	}
	if got := hex.EncodeToString(AppendRef(nil, seal(root, entries))); got != bareRoot {
		t.Fatalf("the root is %s", got)
	}
	encoded, _ := hex.DecodeString(bareRoot)
	root, err := ReadRef(compact.NewReader(encoded))
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func TestFormat1IsReadAndEditedInPlace(t *testing.T) {
	for _, inPlace := range []bool{true, false} {
		s := newSeries(t, 0)
		s.root, s.want = writeBare(t, s.store), bareFile()
		checkContent(t, s.store, s.root, s.want)
		if again := mustWrite(t, s.codec, s.store, s.want, s.root); again != s.root {
			t.Error("saving the same bytes sealed them again")
		}
		for range 10 {
			s.apply(smallAppend, inPlace)
			s.apply(smallPatch, inPlace)
		}
		if _, _, most, _ := s.spread(); most > editBudget {
			t.Errorf("an edit stored %d bytes beyond itself", most)
		}
		s.collect()
		checkContent(t, s.store, s.root, s.want)
	}
}
