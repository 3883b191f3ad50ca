package reseal

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

func newKeys() Keys {
	_, sign, _ := ed25519.GenerateKey(nil)
	return Keys{Sign: sign, KEM: []hpke.PrivateKey{newKEM()}, Rand: rand.Reader}
}

func newKEM() hpke.PrivateKey { return must.Get(hpke.MLKEM768X25519().GenerateKey()) }

var (
	tenure [8]byte
	dir    = store.IndexDir(tenure)
)

// newHome returns one with an envelope that is wrapped for a circle of two, and its mark.
func newHome(t *testing.T, k Keys) disk.FS {
	home, other, owner := disk.Dir(t.TempDir()), newKeys(), newKeys().Sign
	log := must.Get(circle.New(k.Sign, "a", k.KEM[0].PublicKey().Bytes(), owner, nil))
	join := must.Get(log.Join(circle.IDOf(other.Sign), "b", other.KEM[0].PublicKey().Bytes(), circle.IDOf(k.Sign), [32]byte(circle.IDOf(owner))))
	log = must.Get(log.Add(join, other.Sign, k.Sign, owner))
	st := must.Get(store.Open(store.Config{Disk: home, Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	defer st.Close()
	s := must.Get(shelf.Open(shelf.Config{Index: &st.Index, Circle: log.ID(), Sign: k.Sign, KEM: k.KEM[0]}))
	it, w := shelf.Item{Key: content.Key{1}}, must.Get(s.Wrapper(log))
	h := &it.Header
	h.Author = circle.IDOf(k.Sign)
	h.Dot = causal.Dot{Chain: causal.ChainOf(h.Author, h.Nonce), Seq: 1}
	it.Envelope = must.Get(envelope.Seal(log.ID(), h, &folder.Meta{Kind: folder.File, Name: "f"}, it.Key, rand.Reader))
	it.Envelope.Wraps = must.Get(w.Wrap(h.ID, it.Key, rand.Reader))
	must.Get(s.Append(w, []shelf.Item{it}))
	must.Get(0, s.Mark(w, causal.SetOf(h.Dot), nil))
	must.Get(0, st.Commit(lane.Bulk))
	return home
}

// opened returns what a key opens of a home's one segment.
func opened(home disk.FS, kem hpke.PrivateKey) (c *shelf.Contents) {
	must.Get(0, store.EachSegment(home, dir, func(_ string, data []byte) (err error) {
		c, err = shelf.Parse(0, data, kem)
		return err
	}))
	c.Unwrap()
	return c
}

func TestAnIndexIsWrappedForThisDeviceAloneOnce(t *testing.T) {
	k := newKeys()
	home := newHome(t, k)
	var done atomic.Uint64
	for range 2 {
		must.Get(0, k.Index(home, dir, must.Get(store.OpenReserve(home)), &done))
		c := opened(home, k.KEM[0])
		if len(c.Table.Recipients) != 1 || len(c.Items) != 1 || c.Items[0].Key != (content.Key{1}) || c.Marks.Len() != 1 || done.Load() != 1 {
			t.Fatalf("after %d rewrites the segment has %+v", done.Load(), c)
		}
	}
}

func TestASegmentThatNoKeyOpensIsLeftAsItIs(t *testing.T) {
	k := newKeys()
	home, right := newHome(t, k), k.KEM[0]
	k.KEM = []hpke.PrivateKey{newKEM()}
	must.Get(0, k.Index(home, dir, must.Get(store.OpenReserve(home)), new(atomic.Uint64)))
	if c := opened(home, right); len(c.Items) != 1 || len(c.Table.Recipients) != 2 {
		t.Errorf("the segment has %+v", c)
	}
}

func TestOnlyTheNewKeyOpensARekeyedStore(t *testing.T) {
	k := newKeys()
	home, old, before := newHome(t, k), k.KEM[0], k.TableKey(tenure)
	k.KEM, k.Inbox = []hpke.PrivateKey{newKEM(), old}, old
	must.Get(0, k.Store(home, tenure))
	if byOld, byNew := len(opened(home, old).Items), len(opened(home, k.KEM[0]).Items); byOld != 0 || byNew != 1 {
		t.Errorf("the old key opens %d envelopes, and the new one %d", byOld, byNew)
	} else if k.TableKey(tenure) == before {
		t.Error("the table keeps its key")
	}
}

// badStart is a disk that cannot give the first block of a segment.
type badStart struct{ disk.FS }

type badFile struct{ disk.File }

func (d badStart) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && strings.HasSuffix(name, ".seg") {
		f = badFile{f}
	}
	return f, err
}

func (f badFile) ReadAt(b []byte, off int64) (int, error) {
	if off < disk.BlockSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, off)
}

// newLongHome is newHome with segments of several blocks.
func newLongHome(t *testing.T, k Keys) disk.FS {
	home := newHome(t, k)
	must.Get(0, store.EachSegment(home, dir, func(name string, data []byte) error {
		return disk.WriteFile(home, name, append(data, make([]byte, 2*disk.BlockSize)...))
	}))
	return home
}

func TestSalvageGoesOnWithoutABlockAtOnce(t *testing.T) {
	k := newKeys()
	home := newLongHome(t, k)
	k.Salvage = true
	if err := k.Index(badStart{home}, dir, must.Get(store.OpenReserve(home)), new(atomic.Uint64)); err != nil {
		t.Error(err)
	}
}

func TestABlockIsGivenUpOnlyAtTheSecondTry(t *testing.T) {
	for _, passes := range []bool{true, false} {
		k := newKeys()
		home := newLongHome(t, k)
		var done atomic.Uint64
		reserve := must.Get(store.OpenReserve(home))
		var second disk.FS = badStart{home}
		if err := k.Index(second, dir, reserve, &done); err == nil {
			t.Error("the first try tells of no error")
		}
		if passes {
			second = home
		}
		if err := k.Index(second, dir, reserve, &done); err != nil || done.Load() != 1 {
			t.Errorf("after %d rewrites: %v", done.Load(), err)
		}
		if c := opened(home, k.KEM[0]); passes && len(c.Items) != 1 {
			t.Error("an error that passed has cost the save")
		}
	}
}
