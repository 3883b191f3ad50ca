package chunks

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/store"
)

// A bench is a stock on a disk that counts its writes, and can be full. It is a content.Batcher.
type bench struct {
	Stock
	*Writer
	codec  *content.Codec
	writes atomic.Int32
	full   atomic.Bool
}

type benchDisk struct {
	disk.FS
	b *bench
}

type benchFile struct {
	disk.File
	b *bench
}

func (d benchDisk) Create(name string) (disk.File, error) {
	f, err := d.FS.Create(name)
	return benchFile{f, d.b}, err
}

func (benchDisk) Sync(...disk.File) error { return nil }

func (f benchFile) WriteAt(p []byte, off int64) (int, error) {
	if f.b.full.Load() {
		return 0, syscall.ENOSPC
	}
	f.b.writes.Add(1)
	return f.File.WriteAt(p, off)
}

func newBench(t testing.TB) *bench {
	b := &bench{codec: content.NewCodec([32]byte{}, rand.Reader)}
	s := must.Get(store.Open(store.Config{Disk: benchDisk{disk.Dir(t.TempDir()), b}, Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	t.Cleanup(s.Close)
	b.Chunks, b.Damaged, b.Wrote = &s.Chunks, func() {}, func(error) {}
	b.Writer = &Writer{Stock: &b.Stock, Lane: lane.Urgent}
	b.writes.Store(0)
	return b
}

func (b *bench) Get(id content.ChunkID, buf []byte) ([]byte, error) { return b.Append(buf[:0], id) }

type batchStore struct {
	content.Store
	batch *Batch
}

func (s batchStore) Put(id content.ChunkID, sealed []byte) error { return s.batch.Put(id, sealed) }

func (b *bench) Batch(fill func(content.Store) error) error {
	batch := b.Writer.Batch()
	err := fill(batchStore{b, batch})
	_, failure := batch.Finish()
	return errors.Join(err, failure)
}

func (b *bench) save(data []byte, bases ...content.Ref) content.Ref {
	ref, _, err := b.codec.Write(b, bytes.NewReader(data), bases...)
	return must.Get(ref, err)
}

func random(n int) []byte {
	data := make([]byte, n)
	must.Get(rand.Read(data))
	return data
}

func TestALongFileTakesFewWrites(t *testing.T) {
	b := newBench(t)
	ref := b.save(random(32 << 20))
	if count, writes := len(b.List(ref, nil, All()).Refs), int(b.writes.Load()); !b.Walker(nil).Whole(ref) || writes > count/3 {
		t.Errorf("%d chunks took %d writes", count, writes)
	}
}

func TestOnlyASmallFileIsWrittenOnTheUrgentLane(t *testing.T) {
	b := newBench(t)
	batch := b.Writer.Batch()
	for range 40 {
		sealed := random(60 << 10)
		must.Get(0, batch.Put(content.HashChunk(sealed), sealed))
	}
	size := 0
	for _, c := range must.Get(batch.Finish()) {
		size += int(c.Size)
		if commit, here := b.Chunks.Has(c.ID); !here || (commit == lane.Bulk) != (size > uplink.Small) {
			t.Fatalf("the chunk that ends at %d: here %v, lane %v", size, here, commit)
		}
	}
	if size != 40*60<<10 {
		t.Errorf("the batch tells of %d bytes", size)
	}
}

func TestABatchThatIsNotWrittenFailsItsFile(t *testing.T) {
	b := newBench(t)
	var failures atomic.Int32
	b.Wrote = func(err error) {
		if err != nil {
			failures.Add(1)
		}
	}
	b.full.Store(true)
	sealed, batch := random(100), b.Writer.Batch()
	must.Get(0, batch.Put(content.HashChunk(sealed), sealed))
	if _, err := batch.Finish(); !store.IsFull(err) || failures.Load() != 1 {
		t.Errorf("%v, and %d failures were told", err, failures.Load())
	}
	if _, here := b.Chunks.Has(content.HashChunk(sealed)); here {
		t.Error("the chunk counts as stored")
	}
}

func TestAListingEndsAtItsLimit(t *testing.T) {
	b, data := newBench(t), random(4<<20)
	ref := b.save(data)
	all := b.List(ref, nil, All())
	if all.Cut || all.Bytes != int64(len(data)) || all.Refs[0] != ref || len(all.Lists()) == 0 {
		t.Fatalf("%d chunks have %d bytes, cut: %v", len(all.Refs), all.Bytes, all.Cut)
	}
	for limit, cut := range map[Limit]bool{
		{len(all.Refs), all.Bytes}: false, {len(all.Refs) - 1, all.Bytes}: true, {len(all.Refs), all.Bytes - 1}: true,
		{5, math.MaxInt64}: true, {math.MaxInt, 0}: true,
	} {
		l := b.List(ref, nil, limit)
		if l.Cut != cut || !slices.Equal(l.Refs, all.Refs[:len(l.Refs)]) || len(l.Refs)-1 > limit.Chunks || l.Bytes-content.MaxChunk > limit.Bytes {
			t.Errorf("%+v: %d chunks have %d bytes, cut: %v", limit, len(l.Refs), l.Bytes, l.Cut)
		}
	}
	data[len(data)/2]++
	if change := b.List(b.save(data, ref), []content.Ref{ref}, All()); len(change.Refs) == 0 || len(change.Refs) > len(all.Refs)/4 {
		t.Errorf("one byte has changed %d chunks", len(change.Refs))
	}
}

func TestReadingLeavesOutWhatIsMissingAndKeepsTheFrame(t *testing.T) {
	b, sealed := newBench(t), [][]byte{random(1000), random(10), random(2000)}
	stored := must.Get(b.Take(lane.Bulk, sealed))
	ids := []content.ChunkID{stored[0].ID, {1}, stored[1].ID, stored[2].ID}
	bare := func(frame []byte, fill func([]byte) ([]byte, error)) ([]byte, error) { return fill(frame) }
	for size := range 100 {
		head := random(size)
		frame := b.Read(append(make([]byte, 0, size*50), head...), ids, size+1001, bare)
		if !bytes.Equal(frame, slices.Concat(head, sealed[0], sealed[1])) {
			t.Fatalf("after %d bytes, the frame has %d", size, len(frame))
		}
	}
}

func TestAStreamAnnouncesEachChunkOnce(t *testing.T) {
	var put, told []uplink.Chunk
	var lanes []lane.Lane
	s := newBench(t).Stream(func(l lane.Lane, chunks []uplink.Chunk) { lanes, told = append(lanes, l), append(told, chunks...) })
	for i := range 100 {
		put = append(put, uplink.Chunk{ID: content.ChunkID{byte(i)}, Size: StreamFrom / 2})
		s.Add(put[i:])
		if i == 0 && len(told) > 0 || i == 1 && len(told) != 2 {
			t.Errorf("%d of %d chunks were announced", len(told), len(put))
		}
	}
	if !slices.Equal(append(told, s.Untold()...), put) || !slices.IsSorted(lanes) || lanes[0] != lane.Urgent || lanes[len(lanes)-1] != lane.Bulk {
		t.Errorf("%d chunks were announced, on %v", len(told), lanes)
	}
}
