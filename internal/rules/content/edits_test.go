package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	// editBudget is what an edit may store beyond its own bytes: 8 kB, less an envelope.
	editBudget = 8000 - 800
	// chunkFraming is allowed for each chunk's id and length on a disk or a wire.
	chunkFraming = 40
)

// An edit is bytes to write at an offset, drawn for a file of some size.
type edit func(rng *rand.Rand, size int64) (p []byte, off int64)

func smallAppend(rng *rand.Rand, size int64) ([]byte, int64) {
	return randomBytes(rng.Uint64(), 100), size
}

func smallPatch(rng *rand.Rand, size int64) ([]byte, int64) {
	return randomBytes(rng.Uint64(), 4096), rng.Int64N(size - 4096 + 1)
}

func pagePatch(rng *rand.Rand, size int64) ([]byte, int64) {
	return randomBytes(rng.Uint64(), 4096), rng.Int64N(size/4096) * 4096
}

var smallEdits = map[string]edit{"append": smallAppend, "patch": smallPatch, "page": pagePatch}

// A series applies one edit after another to a file, and notes what each stores.
type series struct {
	t     testing.TB
	codec *Codec
	store *memStore
	rng   *rand.Rand
	root  Ref
	want  []byte
	costs []int
}

func newSeries(t testing.TB, size int) *series {
	s := &series{t: t, codec: newTestCodec(), store: newMemStore(), rng: rand.New(rand.NewPCG(1, 0)), want: randomBytes(1, size)}
	s.root = mustWrite(t, s.codec, s.store, s.want)
	return s
}

// apply saves an edit through an Editor, or else by writing the whole file.
func (s *series) apply(draw edit, inPlace bool) {
	p, off := draw(s.rng, s.root.Size)
	s.want = append(s.want, p[copy(s.want[off:], p):]...)
	s.store.traffic()
	chunks := len(s.store.chunks)
	if inPlace {
		s.root = mustEdit(s.t, s.codec, s.store, s.root, p, off)
	} else {
		s.root = mustWrite(s.t, s.codec, s.store, s.want, s.root)
	}
	put, _ := s.store.traffic()
	s.costs = append(s.costs, put-len(p)+chunkFraming*(len(s.store.chunks)-chunks))
}

func mustEdit(t testing.TB, c *Codec, s Store, base Ref, p []byte, off int64) Ref {
	t.Helper()
	e := c.NewEditor(s, base)
	defer e.Close()
	if _, err := e.WriteAt(p, off); err != nil {
		t.Fatal(err)
	}
	root, _, err := e.Commit()
	if err != nil {
		t.Fatal(err)
	}
	return root
}

// collect drops the chunks that a walk of Children does not reach, as a device
// does, and returns how many are left and their bytes.
func (s *memStore) collect(t testing.TB, root Ref) (chunks, size int) {
	live, seen := map[ChunkID][]byte{}, map[Ref]bool{}
	for stack := []Ref{root}; len(stack) > 0; {
		r := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[r] || !r.Stored() {
			continue
		}
		seen[r], live[r.ID] = true, s.chunks[r.ID]
		if r.Level > 0 {
			children, err := Children(r, live[r.ID])
			if err != nil {
				t.Fatal(err)
			}
			if slices.ContainsFunc(children, func(c Ref) bool { return c.Level >= r.Level }) {
				t.Fatalf("a child is not below its parent's level, %d", r.Level)
			}
			stack = append(stack, children...)
		}
	}
	s.chunks = live
	for _, sealed := range live {
		size += len(sealed)
	}
	return len(live), size
}

func (s *series) collect() (chunks, size int) { return s.store.collect(s.t, s.root) }

func (s *series) spread() (mean, p99, most int, overBudget float64) {
	sorted := slices.Sorted(slices.Values(s.costs))
	for _, cost := range sorted {
		mean += cost
	}
	within, _ := slices.BinarySearch(sorted, editBudget+1)
	return mean / len(sorted), sorted[len(sorted)*99/100], slices.Max(sorted), 1 - float64(within)/float64(len(sorted))
}

// BenchmarkEdits reports what a long series of small edits stores beyond the
// edits, and what it leaves. Give it -benchtime 100000x.
func BenchmarkEdits(b *testing.B) {
	for _, size := range []int{20_000, 1 << 20, 32 << 20, 1 << 30} {
		for name, draw := range smallEdits {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				s := newSeries(b, size)
				for b.Loop() {
					if s.apply(draw, true); len(s.costs)%20_000 == 0 {
						s.collect()
					}
				}
				mean, p99, most, over := s.spread()
				chunks, kept := s.collect()
				s.store.traffic()
				checkContent(b, s.store, s.root, s.want)
				_, got := s.store.traffic()
				for unit, value := range map[string]float64{
					"mean-B": float64(mean), "p99-B": float64(p99), "max-B": float64(most), "%over": 100 * over,
					"B/chunk": float64(len(s.want) / chunks),
					"x-kept":  float64(kept) / float64(len(s.want)), "x-read": float64(got) / float64(len(s.want)),
				} {
					b.ReportMetric(value, unit)
				}
			})
		}
	}
}

func TestSmallEditsStoreLittle(t *testing.T) {
	for _, size := range []int{5000, 30_000, 200_000, 3 << 20} {
		for name, draw := range smallEdits {
			for _, inPlace := range []bool{true, false} {
				t.Run(fmt.Sprint(name, "/", size, "/in place ", inPlace), func(t *testing.T) {
					t.Parallel()
					s := newSeries(t, size)
					for range 30 {
						s.apply(draw, inPlace)
					}
					if _, _, most, _ := s.spread(); most > editBudget {
						t.Errorf("an edit stored %d bytes beyond itself", most)
					}
					s.collect()
					checkContent(t, s.store, s.root, s.want)
				})
			}
		}
	}
}

func TestManyEditsLeaveFewPieces(t *testing.T) {
	for name, draw := range smallEdits {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeries(t, 300_000)
			for range 1000 {
				s.apply(draw, true)
			}
			_, p99, _, _ := s.spread()
			chunks, kept := s.collect()
			s.store.traffic()
			checkContent(t, s.store, s.root, s.want)
			if _, got := s.store.traffic(); p99 > editBudget || chunks > len(s.want)/2000 || max(kept, got) > 3*len(s.want) {
				t.Errorf("edits stored %d at p99, and left %d bytes in %d chunks of %d; a read fetched %d", p99, len(s.want), chunks, kept, got)
			}
		})
	}
}

// The file has 400,000 leaves, as one of 25 GB does. All are holes but those edited.
func TestEditsOfAHugeFileStoreLittle(t *testing.T) {
	t.Parallel()
	const leaves, data = 400_000, 2 << 20
	c, s := newTestCodec(), newMemStore()
	w := writer{codec: c, store: s, keys: &keys{}}
	for i := range int64(leaves) {
		w.skipZeros(minData + i%9000)
		if err := w.add(w.closeHole().ref); err != nil {
			t.Fatal(err)
		}
	}
	root, err := w.finish()
	if err != nil || root.height() < 4 {
		t.Fatalf("the tree has a height of %d: %v", root.height(), err)
	}
	start := root.Size
	root = mustEdit(t, c, s, root, randomBytes(1, data), start)
	rng := rand.New(rand.NewPCG(1, 0))
	for i := range 60 {
		p, off := []edit{smallAppend, smallPatch}[i%2](rng, root.Size-start)
		s.traffic()
		root = mustEdit(t, c, s, root, p, start+off)
		if put, _ := s.traffic(); put-len(p) > editBudget {
			t.Errorf("an edit of %d bytes stored %d", len(p), put)
		}
	}
}

func TestInsertionsAndRemovalsStoreLittle(t *testing.T) {
	for _, size := range []int{30_000, 900_000} {
		s := newSeries(t, size)
		for i := range 20 {
			at := s.rng.IntN(len(s.want) - 100)
			s.want = slices.Concat(s.want[:at], randomBytes(uint64(i), i%2*50), s.want[at+(1-i%2)*50:])
			s.store.traffic()
			s.root = mustWrite(t, s.codec, s.store, s.want, s.root)
			if put, _ := s.store.traffic(); put > editBudget {
				t.Errorf("moving the bytes after %d of %d stored %d", at, size, put)
			}
		}
		s.collect()
		checkContent(t, s.store, s.root, s.want)
	}
}

func TestReplacingAFileReadsLittleOfIt(t *testing.T) {
	s := newSeries(t, 16<<20)
	s.store.traffic()
	mustWrite(t, s.codec, s.store, randomBytes(2, len(s.want)), s.root)
	if _, got := s.store.traffic(); got > len(s.want)/3 {
		t.Errorf("read %d bytes of %d", got, len(s.want))
	}
}

func TestDamagedChunkIsNotSpliced(t *testing.T) {
	s := newSeries(t, 30_000)
	s.store.chunks[s.root.ID][9] ^= 1
	s.apply(smallAppend, false)
	checkContent(t, s.store, s.root, s.want)
}

// Each file is edited in every way until it is in many pieces. Bytes that
// repeat give leaves and lists that match in several places.
func TestMixedEditsKeepTheBytesAndTheSum(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSeries(t, 0)
			s.rng = rand.New(rand.NewPCG(seed, 0))
			s.want = [][]byte{randomBytes(seed, 1<<20), text(1 << 20), bytes.Repeat(randomBytes(seed, 70_000), 20)}[seed%3]
			s.root = mustWrite(t, s.codec, s.store, s.want)
			for i := range 200 {
				at, n := s.rng.IntN(len(s.want)), 1+s.rng.IntN(1<<s.rng.IntN(17))
				p := [][]byte{randomBytes(s.rng.Uint64(), n), make([]byte, n), bytes.Clone(s.want[:min(n, len(s.want))])}[s.rng.IntN(3)]
				if s.rng.IntN(5) > 0 {
					s.apply(func(*rand.Rand, int64) ([]byte, int64) { return p, int64(at) }, true)
				} else {
					s.want = slices.Concat(s.want[:at], p, s.want[min(at+s.rng.IntN(2*n), len(s.want)):])
					s.root = mustWrite(t, s.codec, s.store, s.want, s.root)
				}
				if s.collect(); i%20 == 19 {
					checkContent(t, s.store, s.root, s.want)
				}
			}
		})
	}
}
