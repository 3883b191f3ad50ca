package attic

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// An index has three saves, each of one file: one that is whole, one that was marked as
// durable and has lost its content, and one whose content never came. A fourth has left only its mark.
func TestAFolderShowsWhatWasOnceWholeAndKnowsWhatIsLost(t *testing.T) {
	_, sign, _ := ed25519.GenerateKey(nil)
	_, owner, _ := ed25519.GenerateKey(nil)
	kem, fsys := must.Get(hpke.MLKEM768X25519().GenerateKey()), disk.Dir(t.TempDir())
	log := must.Get(circle.New(sign, "a", kem.PublicKey().Bytes(), owner, nil))
	st := must.Get(store.Open(store.Config{Disk: fsys, Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	defer st.Close()
	s := must.Get(shelf.Open(shelf.Config{Index: &st.Index, Circle: log.ID(), Sign: sign, KEM: kem}))
	w := must.Get(s.Wrapper(log))
	dot := func(seq uint32) causal.Dot {
		return causal.Dot{Chain: causal.ChainOf(circle.IDOf(sign), [8]byte{}), Seq: seq}
	}
	for i, name := range []string{"whole", "damaged", "absent"} {
		it := shelf.Item{Key: content.Key{byte(i + 1)}}
		meta := folder.Meta{Kind: folder.File, Name: name, File: folder.FileID{byte(i + 1)}}
		if name != "whole" {
			meta.Content = content.Ref{ID: content.ChunkID{1}, Size: 1}
		}
		it.Header.Author, it.Header.Dot = circle.IDOf(sign), dot(uint32(i+1))
		it.Envelope = must.Get(envelope.Seal(log.ID(), &it.Header, &meta, it.Key, rand.Reader))
		it.Envelope.Wraps = must.Get(w.Wrap(it.Header.ID, it.Key, rand.Reader))
		must.Get(s.Append(w, []shelf.Item{it}))
	}
	must.Get(0, s.Mark(w, causal.SetOf(dot(2), dot(4)), nil))
	must.Get(0, st.Commit(lane.Bulk))

	home := Home{Disk: fsys, KEM: []hpke.PrivateKey{kem}, Stock: &fetch.Stock{Chunks: &st.Chunks}}
	old := must.Get(home.Read(store.IndexDir([8]byte{})))
	if old.Circle != log.ID() || old.Tree.Shown.String() != causal.SetOf(dot(1), dot(2)).String() {
		t.Errorf("it shows %v", old.Tree.Shown)
	}
	if lost := old.Lost(log.ID(), old.Tree); lost.String() != causal.SetOf(dot(4)).String() {
		t.Errorf("it has lost %v", lost)
	}
}
