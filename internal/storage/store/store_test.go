package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
)

func config(fsys disk.FS) Config {
	return Config{Disk: fsys, Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}
}

// saveTable writes out the table of chunks, however little it has.
func saveTable(s *Store) error {
	s.Chunks.unlisted += minUnlisted
	return s.Chunks.Save(true)
}

func open(t *testing.T, home string) *Store {
	s := must.Get(Open(config(disk.Dir(home))))
	t.Cleanup(s.Close)
	return s
}

func put(s *Store, l lane.Lane, chunk []byte, hold *Hold) {
	b := s.Chunks.Batch(l, hold)
	must.Get(0, errors.Join(b.Add(content.HashChunk(chunk), chunk), b.Finish()))
}

func putChunks(s *Store, n int, hold *Hold) (chunks [][]byte) {
	for i := range n {
		chunk := make([]byte, 20<<10)
		must.Get(rand.Read(chunk))
		put(s, lane.Lane(i%2), chunk, hold)
		chunks = append(chunks, chunk)
	}
	must.Get(0, s.Commit(lane.Bulk))
	return chunks
}

func readable(s *Store, chunks [][]byte) (n int) {
	for _, chunk := range chunks {
		got, err := s.Chunks.Append(nil, content.HashChunk(chunk))
		if err == nil && !bytes.Equal(got, chunk) {
			panic("a chunk was served wrong")
		} else if err == nil {
			n++
		}
	}
	return n
}

func packBytes(home string) (n int64) {
	for _, name := range must.Get(filepath.Glob(home + "/store/chunks/*.pack")) {
		n += must.Get(os.Stat(name)).Size()
	}
	return n
}

func TestAChunkThatFailsItsCheckLeavesTheBufferAsItWas(t *testing.T) {
	for _, size := range []int{0, 10, 45, 100} {
		home := t.TempDir()
		s := open(t, home)
		chunk, head := putChunks(s, 1, nil)[0], bytes.Repeat([]byte{7}, size)
		name := home + "/store/chunks/00000001.pack"
		data := must.Get(os.ReadFile(name))
		data[len(data)-1]++
		must.Get(0, os.WriteFile(name, data, 0o600))
		got, err := s.Chunks.Append(append(make([]byte, 0, 1<<20), head...), content.HashChunk(chunk))
		if !errors.Is(err, ErrDamaged) || !bytes.Equal(got, head) {
			t.Errorf("%d bytes have become %x: %v", size, got, err)
		}
	}
}

func TestOneBadByteCostsOneChunk(t *testing.T) {
	for _, listed := range []bool{false, true} {
		for _, off := range []int{0, 5, 9, 12, 20, 1000} {
			home := t.TempDir()
			s := open(t, home)
			chunks := putChunks(s, 40, nil)
			if listed {
				must.Get(0, saveTable(s))
			}
			name := home + "/store/chunks/00000001.pack"
			data := must.Get(os.ReadFile(name))
			data[off] ^= 0x40
			must.Get(0, os.WriteFile(name, data, 0o600))
			if n := readable(open(t, home), chunks); n != 39 {
				t.Errorf("listed %v, byte %d: %d of 40 chunks are readable", listed, off, n)
			}
		}
	}
}

func TestDamagedTableCostsNoChunk(t *testing.T) {
	for _, pattern := range []string{"table.manifest", "table-*.run"} {
		home := t.TempDir()
		s := open(t, home)
		chunks := putChunks(s, 10, nil)
		must.Get(0, saveTable(s))
		name := must.Get(filepath.Glob(filepath.Join(home, chunkDir, pattern)))[0]
		data := must.Get(os.ReadFile(name))
		data[len(data)/3] ^= 1
		must.Get(0, os.WriteFile(name, data, 0o600))
		if n := readable(open(t, home), chunks); n != len(chunks) {
			t.Errorf("%s: %d of %d chunks are readable", pattern, n, len(chunks))
		}
	}
}

func TestListedTableVouchesForNoOtherChunk(t *testing.T) {
	s := open(t, t.TempDir())
	putChunks(s, 200, nil)
	must.Get(0, saveTable(s))
	for i := range 20_000 {
		if _, ok := s.Chunks.Has(content.HashChunk([]byte{byte(i), byte(i >> 8)})); ok {
			t.Fatal("the store has a chunk that nobody put there")
		}
	}
}

func TestCollectionKeepsWhatIsMarkedOrHeld(t *testing.T) {
	home := t.TempDir()
	s := open(t, home)
	chunks := putChunks(s, 100, nil)
	s.Chunks.FinishPacks()
	var hold Hold
	held := putChunks(s, 4, &hold)
	s.Chunks.FinishPacks()

	collection := s.Chunks.BeginCollection()
	for _, chunk := range chunks[:10] {
		s.Chunks.Has(content.HashChunk(chunk))
	}
	late := putChunks(s, 2, nil)
	must.Get(0, collection.Sweep())

	kept := slices.Concat(chunks[:10], held, late)
	for _, s := range []*Store{s, open(t, home)} {
		if readable(s, kept) != len(kept) || readable(s, chunks[10:]) != 0 {
			t.Errorf("%d of %d kept chunks and %d others are readable", readable(s, kept), len(kept), readable(s, chunks[10:]))
		}
	}
	if size := packBytes(home); size > 17*20<<10 {
		t.Errorf("the packs still have %d bytes", size)
	}
}

func TestCommitFailsOnceTheDiskHasVanished(t *testing.T) {
	home := t.TempDir()
	s := open(t, home)
	putChunks(s, 2, nil)
	must.Get(0, os.RemoveAll(home+"/store"))
	put(s, lane.Urgent, []byte("chunk"), nil)
	if err := s.Commit(lane.Urgent); err == nil || s.Commit(lane.Urgent) == nil {
		t.Errorf("a commit succeeded; the first gave %v", err)
	}
}

func TestNewerStoreIsRefusedAndLeftAlone(t *testing.T) {
	home := t.TempDir()
	must.Get(0, errors.Join(os.Mkdir(home+"/store", 0o700), os.WriteFile(home+"/store/format-5", nil, 0o600)))
	_, err := Open(config(disk.Dir(home)))
	if names := must.Get(os.ReadDir(home + "/store")); err == nil || !strings.Contains(err.Error(), "newer") || len(names) != 1 {
		t.Errorf("got %v, and the store has %v", err, names)
	}
}

func FuzzRecords(f *testing.F) {
	record := func(payload []byte) []byte {
		return AppendRecord(nil, KindEnvelope, func(b []byte) []byte { return append(b, payload...) })
	}
	f.Add([]byte(marker), record([]byte("first"))[:15])
	f.Fuzz(func(t *testing.T, before, after []byte) {
		data := slices.Concat(before, record([]byte("intact")), after)
		covered := false
		for r := range Records(data) {
			if !bytes.Equal(AppendRecord(nil, r.Kind, func(b []byte) []byte { return append(b, r.Payload...) }), data[r.Off:r.Off+r.Len]) {
				t.Fatal("an accepted record does not encode the same")
			}
			covered = covered || int(r.Off) <= len(before) && int(r.Off+r.Len) > len(before)
		}
		if !covered {
			t.Error("an intact record was skipped")
		}
	})
}

func TestHoldThatBeginsDuringACollectionOutlastsTheNext(t *testing.T) {
	s := open(t, t.TempDir())
	putChunks(s, 40, nil)
	collection := s.Chunks.BeginCollection()
	held := putChunks(s, 2, new(Hold))
	s.Chunks.FinishPacks() // as when damage is found
	must.Get(0, collection.Sweep())
	collection.End()
	s.Chunks.FinishPacks()
	must.Get(0, s.Chunks.BeginCollection().Sweep())
	if n := readable(s, held); n != len(held) {
		t.Errorf("%d of %d held chunks are readable", n, len(held))
	}
}
