package chunks

import (
	"bytes"
	crypto "crypto/rand"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/store"
)

type shelf struct{ *Writer }

func (s shelf) Get(id content.ChunkID, buf []byte) ([]byte, error) { return s.Stock.Append(buf, id) }

func emptyShelf(t *testing.T) shelf {
	s := must.Get(store.Open(store.Config{Disk: disk.Dir(t.TempDir()), Rand: crypto.Reader, PackFull: func() {}, SaveDue: func() {}}))
	t.Cleanup(func() { s.Close() })
	return shelf{&Writer{Stock: &Stock{Chunks: &s.Chunks, Wrote: func(error) {}}, Lane: lane.Bulk}}
}

// cross moves what one stock lacks of a content from another, a part at a time, and returns the bytes.
func cross(t *testing.T, from, to *Stock, ref content.Ref, skip Set, limit int64, ranges int) (sent int64) {
	for all := content.All(ref.Size); !to.Held(ref, ranges).Includes(all); {
		want := all.Minus(to.Held(ref, ranges))
		g := from.Gather(ref, want, skip, Limit{Chunks: 1000, Bytes: limit})
		var size int64
		for _, id := range g.IDs {
			sealed := must.Get(from.Append(nil, id))
			size += int64(len(sealed))
			must.Get(to.Take(lane.Bulk, [][]byte{sealed}))
		}
		if sent += size; size > g.Bytes || g.Bytes > limit || g.To <= g.From {
			t.Fatalf("%+v has %d bytes, and claims %d", g.Range, size, g.Bytes)
		}
		if held := to.Held(ref, ranges); !held.Includes(want.Intersect(content.Ranges{g.Range})[:1]) {
			t.Fatalf("%+v leaves %v", g.Range, held)
		} else if held.Includes(all) != to.Walker(nil).Whole(ref) {
			t.Fatalf("%v of %d bytes are said to be here", held, ref.Size)
		}
	}
	return sent
}

func TestAContentCrossesByRanges(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	codec, author, reader := content.NewCodec([32]byte{1}, random), emptyShelf(t), emptyShelf(t)
	data := make([]byte, 12<<20)
	must.Get(random.Read(data[:5<<20]))
	must.Get(random.Read(data[6<<20:]))
	first, _, err := codec.Write(author, bytes.NewReader(data))
	must.Get(0, err)
	if sent := cross(t, author.Stock, reader.Stock, first, nil, 700<<10, 64); sent > 12<<20 {
		t.Fatalf("11 MiB took %d bytes", sent)
	}

	// Splices, and a stretch that is there twice.
	for at := 100_000; at < len(data); at += 900_000 {
		data[at]++
	}
	data = slices.Concat(data[:8<<20], data[7<<20:], data[7<<20:9<<20])
	second, _, err := codec.Write(author, bytes.NewReader(data), first)
	must.Get(0, err)
	had := Set{}
	author.Stock.AddUnder(had, first, content.All(first.Size))
	if sent := cross(t, author.Stock, reader.Stock, second, had, 400<<10, 2); sent > 1<<20 {
		t.Fatalf("the edit took %d bytes", sent)
	}
	cross(t, author.Stock, emptyShelf(t).Stock, second, nil, 700<<10, 2)
}
