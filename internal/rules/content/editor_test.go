package content

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
)

// A twin applies each edit to an Editor and to a plain slice.
type twin struct {
	t      testing.TB
	store  *memStore
	editor *Editor
	want   []byte
}

func newTwin(t testing.TB, data []byte) *twin {
	c, s := newTestCodec(), newMemStore()
	e := c.NewEditor(s, mustWrite(t, c, s, data))
	t.Cleanup(e.Close)
	return &twin{t, s, e, data}
}

func (w *twin) resize(size int) {
	w.want = append(w.want, make([]byte, max(0, size-len(w.want)))...)[:size]
}

func (w *twin) write(p []byte, off int) {
	if _, err := w.editor.WriteAt(p, int64(off)); err != nil {
		w.t.Fatal(err)
	}
	w.resize(max(len(w.want), off+len(p)))
	copy(w.want[off:], p)
}

func (w *twin) truncate(size int) {
	if err := w.editor.Truncate(int64(size)); err != nil {
		w.t.Fatal(err)
	}
	w.resize(size)
}

func (w *twin) read(off, n int) {
	p := make([]byte, n)
	got, err := w.editor.ReadAt(p, int64(off))
	if want := w.want[min(off, len(w.want)):min(off+n, len(w.want))]; !bytes.Equal(p[:got], want) {
		w.t.Fatalf("ReadAt(%d bytes, %d) = %d wrong bytes, %v", n, off, got, err)
	}
}

func (w *twin) commit() Key {
	ref, key, err := w.editor.Commit()
	if err != nil {
		w.t.Fatal(err)
	}
	w.store.collect(w.t, ref)
	checkContent(w.t, w.store, ref, w.want)
	return key
}

// step makes one random edit, favouring the edges of chunks and of the file.
func (w *twin) step(rng *rand.Rand) {
	off := rng.IntN(len(w.want) + 200_000)
	switch rng.IntN(3) {
	case 0:
		off = max(0, len(w.want)-rng.IntN(2)*rng.IntN(2*wholeTail))
	case 1:
		if base := w.editor.base; w.editor.folding == nil && int64(off) < base.Size() {
			n, _ := base.cursor.descend(int64(off), nil)
			off = max(0, int(n.end())-1+rng.IntN(3)-rng.IntN(2)*rng.IntN(2)*wholeTail)
		}
	}
	n := 1 + rng.IntN(1<<rng.IntN(20))
	switch rng.IntN(10) {
	case 0, 1, 2:
		w.write(randomBytes(rng.Uint64(), n), off)
	case 3:
		if err := w.editor.Zero(int64(off), int64(n)); err != nil {
			w.t.Fatal(err)
		}
		clear(w.want[min(off, len(w.want)):min(off+n, len(w.want))])
	case 4:
		w.write(make([]byte, n), off)
	case 5:
		w.truncate(off)
	case 6, 7:
		w.read(off, n)
	default:
		w.commit()
	}
}

func TestEditorMatchesPlainSlice(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			w := newTwin(t, randomBytes(seed, rng.IntN(1<<(12+seed%12))))
			for range 100 {
				w.step(rng)
			}
			w.commit()
		})
	}
}

func FuzzEditor(f *testing.F) {
	f.Add(uint64(1), uint32(300_000))
	f.Fuzz(func(t *testing.T, seed uint64, size uint32) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newTwin(t, randomBytes(seed, int(size%(6<<20))))
		for range 40 {
			w.step(rng)
		}
		w.commit()
	})
}

func TestSequentialWritesAreStoredOnce(t *testing.T) {
	t.Parallel()
	const size = 20 << 20
	w, data := newTwin(t, nil), randomBytes(1, size)
	for off := 0; off < size; off += 100_000 {
		w.write(data[off:min(off+100_000, size)], off)
		w.read(off/2, 100)
	}
	if w.editor.edits.resident > 2*maxResident {
		t.Errorf("%d pages are in memory", w.editor.edits.resident)
	}
	w.commit()
	if put, _ := w.store.traffic(); put > size*103/100 {
		t.Errorf("stored %d bytes for %d", put, size)
	}
}

func TestScatteredWritesSpill(t *testing.T) {
	t.Parallel()
	const size = 24 << 20
	w, rng := newTwin(t, randomBytes(1, size)), rand.New(rand.NewPCG(1, 0))
	w.store.traffic()
	const writes = 3 * maxResident
	for range writes {
		w.write(randomBytes(rng.Uint64(), pageSize), rng.IntN(size/pageSize)*pageSize)
	}
	if put, _ := w.store.traffic(); put == 0 || put > writes*pageSize {
		t.Errorf("%d scattered pages spilled %d bytes", writes, put)
	}
	for range 20 {
		w.truncate(len(w.want) - rng.IntN(3*pageSize))
		w.read(len(w.want)-100_000, 200_000)
	}
	w.truncate(size)
	w.commit()
}

func TestEditCostsWhatItTouches(t *testing.T) {
	t.Parallel()
	w := newTwin(t, randomBytes(1, 24<<20))
	keys := map[Key]bool{}
	for _, off := range []int{0, 10 << 20, 24 << 20} {
		w.store.traffic()
		w.write([]byte{7}, off)
		_, key, err := w.editor.Commit()
		if put, got := w.store.traffic(); err != nil || put > 140_000 || got > 600_000 || keys[key] {
			t.Errorf("a byte at %d stored %d and read %d; key reused: %v; error: %v", off, put, got, keys[key], err)
		}
		keys[key] = true
	}
	w.commit()
}

func TestRewriteReusesMovedChunks(t *testing.T) {
	t.Parallel()
	data := randomBytes(1, 12<<20)
	w := newTwin(t, bytes.Clone(data))
	w.store.traffic()
	w.truncate(0)
	w.write([]byte{1}, 0)
	w.write(data, 1)
	w.commit()
	if put, _ := w.store.traffic(); put > 400_000 {
		t.Errorf("rewriting with one byte inserted stored %d", put)
	}
}

func TestRewriteReusesChunksAfterASnapshot(t *testing.T) {
	t.Parallel()
	data := randomBytes(1, 12<<20)
	w := newTwin(t, bytes.Clone(data))
	w.store.traffic()
	w.truncate(0)
	w.write(data[:5<<20], 0)
	if ref, err := w.editor.Snapshot(); err != nil || ref.Size != 5<<20 {
		t.Fatalf("the snapshot has %d bytes: %v", ref.Size, err)
	}
	w.write(data[5<<20:], 5<<20)
	w.commit()
	if put, _ := w.store.traffic(); put > 2<<20 {
		t.Errorf("rewriting the same bytes stored %d", put)
	}
}

func TestSnapshotsOfADownloadStoreItOnce(t *testing.T) {
	t.Parallel()
	const step = 3 << 20
	data, w := randomBytes(1, 10*step), newTwin(t, nil)
	w.truncate(len(data))
	for at := 0; at < len(data); at += step {
		w.write(data[at:at+step], at)
		ref, err := w.editor.Snapshot()
		if err != nil {
			t.Fatal(err)
		}
		got := make([]byte, len(data))
		if _, err := NewReader(w.store, ref).ReadAt(got, 0); err != nil || !bytes.Equal(bytes.TrimRight(got, "\x00"), bytes.TrimRight(data[:at+step], "\x00")) {
			t.Fatalf("the snapshot after %d bytes differs: %v", at+step, err)
		}
	}
	w.commit()
	if put, _ := w.store.traffic(); put > len(data)*11/10 {
		t.Errorf("%d bytes took %d", len(data), put)
	}
}

func TestHugeHolesAreFree(t *testing.T) {
	w := newTwin(t, nil)
	e, p := w.editor, make([]byte, 3)
	for _, off := range []int64{1 << 50, 1 << 40, 1 << 45} {
		if _, err := e.WriteAt([]byte{7}, off); err != nil {
			t.Fatal(err)
		}
		if _, _, err := e.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := e.ReadAt(p, 1<<40-1); err != nil || !bytes.Equal(p, []byte{0, 7, 0}) {
		t.Errorf("read %v, %v", p, err)
	}
	if put, _ := w.store.traffic(); put > 1<<20 {
		t.Errorf("three bytes stored %d", put)
	}
	if _, err := e.WriteAt(p, MaxSize); !errors.Is(err, syscall.EFBIG) {
		t.Errorf("a write past the limit gave %v", err)
	}
}

func TestFullDiskLosesNoAcceptedWrite(t *testing.T) {
	t.Parallel()
	w, data := newTwin(t, nil), randomBytes(1, 12<<20)
	w.store.setFull(true)
	n, err := w.editor.WriteAt(data, 0)
	if !errors.Is(err, errFull) {
		t.Fatalf("a write to a full disk gave %v", err)
	}
	if _, _, err := w.editor.Commit(); !errors.Is(err, errFull) {
		t.Fatalf("a commit to a full disk gave %v", err)
	}
	w.want = bytes.Clone(data[:n])
	w.read(0, len(data))
	w.store.setFull(false)
	w.write(data[n:], n)
	w.commit()
}
