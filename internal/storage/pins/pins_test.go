package pins

import (
	"crypto/hpke"
	"crypto/rand"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

type home struct {
	Config
	seq uint32
}

func newHome(t *testing.T) *home {
	fsys := disk.Dir(t.TempDir())
	must.Get(0, store.Prepare(fsys, [8]byte{}))
	return &home{Config: Config{
		Lock: new(lock.Mutex), Tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{}), Disk: fsys, Reserve: must.Get(store.OpenReserve(fsys)),
		KEM: []hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().GenerateKey())}, Rand: rand.Reader, Unsorted: func(bool) {},
	}}
}

func (h *home) add(name string) *folder.Version {
	h.seq++
	v := &folder.Version{Meta: folder.Meta{Kind: folder.File, Name: name, File: folder.FileID{byte(h.seq)}, Content: content.Ref{ID: content.ChunkID{1}, Size: 1}}}
	v.Seq, v.ID = h.seq, causal.ID{byte(h.seq)}
	h.Tree.Add(v, true)
	return v
}

func (h *home) open() *Keeper {
	p := new(Keeper)
	h.Lock.Do(func() { must.Get(0, p.Open(h.Config)) })
	return p
}

func (h *home) want(t *testing.T, when string, p *Keeper, dots ...causal.Dot) {
	t.Helper()
	if h.Lock.Do(p.Sort); p.Sorting() || p.Versions().String() != causal.SetOf(dots...).String() {
		t.Errorf("%s, it has %v", when, p.Versions())
	}
}

func TestAPinOutlivesARestartAndAKeptFileDoesNot(t *testing.T) {
	h := newHome(t)
	pinned, kept, _ := h.add("pinned"), h.add("kept"), h.add("other")
	p := h.open()
	must.Get(0, p.Add("pinned", pinned.Object()))
	p.Keep([]folder.FileID{kept.File})
	h.want(t, "at first", p, pinned.Dot, kept.Dot)
	if !p.Has(&folder.Entry{Meta: pinned.Meta}) || p.Has(&folder.Entry{Meta: kept.Meta}) {
		t.Error("only the user's pin counts as one")
	}
	p = h.open()
	h.want(t, "after a restart", p, pinned.Dot)
	if !must.Get(p.Remove("pinned", nil)) || p.Any() {
		t.Error("the pin is not removed")
	}
	h.want(t, "after its removal", p)
}

func TestADamagedListIsLostUntilItIsWrittenAgain(t *testing.T) {
	h := newHome(t)
	v := h.add("f")
	must.Get(0, disk.WriteFile(h.Disk, "pins", []byte("x")))
	p := h.open()
	if !p.Lost() || p.Covers(v) {
		t.Fatal("the damage goes unnoticed")
	}
	if must.Get(0, p.Add("f", v.Object())); p.Lost() || !h.open().Covers(v) {
		t.Error("a new pin does not replace the damaged list")
	}
}
