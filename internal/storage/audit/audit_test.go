package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

func TestADamagedEnvelopeIsFoundAndItsNeighboursAreNot(t *testing.T) {
	_, sign, _ := ed25519.GenerateKey(nil)
	_, owner, _ := ed25519.GenerateKey(nil)
	kem, home := must.Get(hpke.MLKEM768X25519().GenerateKey()), t.TempDir()
	members := must.Get(circle.New(sign, "a", kem.PublicKey().Bytes(), owner, nil))
	st := must.Get(store.Open(store.Config{Disk: disk.Dir(home), Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	defer st.Close()
	a := Archive{
		Lock: new(lock.Mutex), Log: new(causal.Log), Done: new(atomic.Uint64), Tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{}),
		Shelf: must.Get(shelf.Open(shelf.Config{Index: &st.Index, Circle: members.ID(), Sign: sign, KEM: kem})),
	}
	a.Lock.Lock()
	w := must.Get(a.Shelf.Wrapper(members))
	var items []shelf.Item
	for i := range byte(3) {
		it, meta := shelf.Item{Key: content.Key{i + 1}}, folder.Meta{Kind: folder.File, Name: fmt.Sprint(i), File: folder.FileID{i + 1}}
		h := &it.Header
		h.Author = circle.IDOf(sign)
		h.Dot = causal.Dot{Chain: causal.ChainOf(h.Author, h.Nonce), Seq: uint32(i) + 1}
		it.Envelope = must.Get(envelope.Seal(members.ID(), h, &meta, it.Key, rand.Reader))
		it.Envelope.Wraps = must.Get(w.Wrap(h.ID, it.Key, rand.Reader))
		a.Tree.Add(&folder.Version{Header: h.Header, Meta: meta, Segment: must.Get(a.Shelf.Append(w, []shelf.Item{it}))}, true)
		a.Log.Frontier.Put(causal.Tip{Dot: h.Dot})
		items = append(items, it)
	}
	must.Get(0, st.Commit(lane.Bulk))
	if found := must.Get(a.Audit(false)); found.Checked != 3 || len(found.Lost) > 0 || found.Condemned || must.Get(a.Scrub(1)) {
		t.Fatalf("in a sound segment it finds %+v", found)
	}

	must.Get(0, store.EachSegment(disk.Dir(home), store.IndexDir([8]byte{}), func(name string, data []byte) error {
		data[bytes.Index(data, items[1].Envelope.Body)] ^= 1
		return os.WriteFile(filepath.Join(home, name), data, 0o600)
	}))
	if !must.Get(a.Scrub(1)) {
		t.Error("the scrub misses the damage")
	}
	if found := must.Get(a.Audit(false)); found.Checked != 2 || found.Lost.String() != causal.SetOf(items[1].Header.Dot).String() || !found.Condemned {
		t.Errorf("it finds %+v", found)
	}
	if found := must.Get(a.Audit(true)); found.Checked != 0 {
		t.Errorf("%d unsigned envelopes pass for signed", found.Checked)
	}
}
