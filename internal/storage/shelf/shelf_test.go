package shelf

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

func newKeys() (ed25519.PrivateKey, hpke.PrivateKey) {
	_, sign, _ := ed25519.GenerateKey(nil)
	return sign, must.Get(hpke.MLKEM768X25519().GenerateKey())
}

// Readers go on while several full segments are rewrapped, each read ahead by the
// rewrite before. They may fail, but never get another version's envelope.
func TestReadsBesideRewrites(t *testing.T) {
	sign, kem := newKeys()
	owner, _ := newKeys()
	log := must.Get(circle.New(sign, "a", kem.PublicKey().Bytes(), owner, nil))
	st := must.Get(store.Open(store.Config{Disk: disk.Dir(t.TempDir()), Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	defer st.Close()
	s := must.Get(Open(Config{Index: &st.Index, Circle: log.ID(), Sign: sign, KEM: kem}))
	wrap := func(it *Item) (err error) {
		it.Envelope.Wraps, err = must.Get(s.Wrapper(log)).Wrap(it.Header.ID, it.Key, rand.Reader)
		return err
	}
	var items []Item
	var nums []uint32
	var all causal.Set
	for i := 0; len(s.segments) < 5; i++ {
		it := Item{Key: content.Key{byte(i), byte(i >> 8), 1}}
		h := &it.Header
		h.Author, h.Nonce, h.Seq = circle.IDOf(sign), [8]byte{byte(i / causal.MaxSeq)}, uint32(i%causal.MaxSeq+1)
		h.Chain = causal.ChainOf(h.Author, h.Nonce)
		it.Envelope = must.Get(envelope.Seal(log.ID(), h, &folder.Meta{Kind: folder.File, Name: "f"}, it.Key, rand.Reader))
		must.Get(0, wrap(&it))
		items, nums = append(items, it), append(nums, must.Get(s.Append(must.Get(s.Wrapper(log)), []Item{it})))
		all.Add(h.Dot)
	}

	other, otherKEM := newKeys()
	join := must.Get(log.Join(circle.IDOf(other), "b", otherKEM.PublicKey().Bytes(), circle.IDOf(sign), [32]byte(circle.IDOf(owner))))
	log = must.Get(log.Add(join, other, sign, owner))
	s.EndEpoch()

	var mu sync.Mutex // as the Shelf's owner has
	var done atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for i := 0; !done.Load(); i = (i + 997) % len(items) {
			mu.Lock()
			place := s.Place(nums[i])
			_, _, lockedErr := place.Read(items[i].Header.Dot)
			mu.Unlock()
			if it, _, err := place.Read(items[i].Header.Dot); lockedErr != nil || err == nil && it.Key != items[i].Key {
				t.Errorf("version %d is wrong, or with the lock: %v", i, lockedErr)
			}
		}
	})
	readAhead := 0
	for w := s.Plan(log.Epoch(), 0, false); w != nil; w = s.Plan(log.Epoch(), 0, false) {
		if s.ahead.segment == w.inputs[0] {
			readAhead++
		}
		must.Get(w.Read())
		must.Get(0, w.Encode(must.Get(s.Wrapper(log)), Needs{Whole: all}, wrap))
		for _, step := range []func() error{w.Write, w.Sync, w.Replace} {
			must.Get(0, step())
		}
		mu.Lock()
		w.Swap()
		mu.Unlock()
		must.Get(0, w.Remove())
		w.End()
		w.Wait()
	}
	done.Store(true)
	readers.Wait()

	if readAhead != 3 || s.Stale(log.Epoch()) > 0 {
		t.Errorf("%d segments were read ahead, and %d envelopes are stale", readAhead, s.Stale(log.Epoch()))
	}
	for i := range items {
		if it, table, err := s.Read(nums[i], items[i].Header.Dot); err != nil || it.Key != items[i].Key || !table.Matches(log) {
			t.Fatalf("version %d is not rewrapped: %v", i, err)
		}
	}
}
