package content

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// sealRaw seals a header and a body, and pads the body, checking neither.
func sealRaw(r Ref, header int, body []byte) []byte {
	plain := slices.Concat([]byte{byte(header), byte(header >> 8), byte(header >> 16)}, body, make([]byte, padded(len(body))-len(body)))
	return newAEAD(r.Key).Seal([]byte{format}, nonce(format, r), plain, nil)
}

// A forger stores whatever nodes it is told to.
type forger struct {
	t *testing.T
	*memStore
}

func (f forger) put(r Ref, plain []byte) Ref {
	r.Sum[0] = 1 // which ends no list
	if err := put(f.memStore, &r, plain); err != nil {
		f.t.Fatal(err)
	}
	return r
}

func (f forger) data(seed uint64, n int) Ref { return f.put(Ref{Size: int64(n)}, randomBytes(seed, n)) }

func (f forger) list(entries ...Ref) Ref {
	r, plain := Ref{Level: wholeLevel(entries[0].height() + 1)}, []byte(nil)
	for _, e := range entries {
		r.Size, plain = r.Size+e.Size, AppendRef(plain, e)
	}
	return f.put(r, plain)
}

func (f forger) splice(height uint8, size int64, pieces ...piece) Ref {
	r := Ref{Size: size, Level: wholeLevel(height)}.asSplice(spliced)
	return f.put(r, appendSplice(nil, r, pieces))
}

func repeat[T any](v T, n int) []T { return slices.Repeat([]T{v}, n) }

func TestCostlyTreesAreRefused(t *testing.T) {
	f := forger{t, newMemStore()}
	tiny, leaf := f.data(1, 1), f.data(2, maxData)
	full := f.list(repeat(leaf, maxList)...)
	all := partOf(full)
	all.Size = full.Size
	var slivers []piece
	for seed := range uint64(3) {
		slivers = append(slivers, piece{chunk: f.data(seed, maxData), n: 1})
	}
	disguised := f.splice(0, 10, piece{chunk: leaf, n: 10})
	disguised.Level, disguised.form = 0, whole
	nest := func(pieces ...piece) Ref {
		r := Ref{Size: int64(len(pieces))}.asSplice(nested)
		return f.put(r, appendSplice(nil, r, pieces))
	}
	inner := piece{chunk: f.splice(0, 1, piece{chunk: tiny, n: 1}), n: 1}
	if _, err := NewReader(f, nest(inner)).WriteTo(io.Discard); err != nil {
		t.Fatal(err)
	}
	for name, root := range map[string]Ref{
		"a splice of a splice":   f.splice(0, 1, inner),
		"a nest in a nest":       nest(piece{chunk: nest(inner), n: 1}),
		"a wide nest":            nest(repeat(inner, maxNested+1)...),
		"tiny leaves":            f.list(repeat(tiny, maxList)...),
		"a tiny hole":            f.list(Ref{Size: 1}, leaf),
		"thin lists":             f.list(f.list(leaf), f.list(leaf)),
		"a skipped level":        f.list(full, leaf),
		"a long list":            f.list(repeat(leaf, maxList+1)...),
		"a long spliced list":    f.splice(1, 2*full.Size, piece{chunk: all}, piece{chunk: all}),
		"tiny spliced entries":   f.splice(1, 2, piece{chunk: tiny}, piece{chunk: tiny}),
		"a part as an entry":     f.list(all),
		"many pieces":            f.splice(0, maxPieces+1, repeat(piece{chunk: tiny, n: 1}, maxPieces+1)...),
		"slivers of huge chunks": f.splice(0, 3, slivers...),
		"a piece past its chunk": f.splice(0, 2, piece{chunk: leaf, skip: maxData - 1, n: 2}),
		"a splice as data":       f.splice(0, 10, piece{chunk: disguised, n: 10}),
	} {
		if n, err := NewReader(f, root).WriteTo(io.Discard); n > 0 || !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gave %d bytes and %v", name, n, err)
		}
	}
}

func TestCostlyChunksAreRefused(t *testing.T) {
	frame := func(n int, options ...zstd.EOption) []byte {
		e, err := zstd.NewWriter(nil, append(options, zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false))...)
		if err != nil {
			t.Fatal(err)
		}
		return e.EncodeAll(bytes.Repeat([]byte("ab"), n/2), nil)
	}
	opens := func(header int, body []byte) error {
		r := Ref{Size: 5000}
		_, err := open(r, sealRaw(r, header, body), new(chunkBuffer))
		return err
	}
	good := frame(5000)
	if err := opens(len(good)|compressedBit, good); err != nil {
		t.Fatal(err)
	}
	const sizeField = 7 // magic number, flags, and two bytes of size
	for name, body := range map[string][]byte{
		"a bomb":           frame(64 << 20),
		"a bomb that lies": slices.Concat(good[:sizeField], frame(65_000)[sizeField:]),
		"too little":       slices.Concat(good[:sizeField], frame(4000)[sizeField:]),
		"many blocks":      frame(5000, zstd.WithWindowSize(1024)),
		"two frames":       slices.Concat(good, good),
	} {
		if err := opens(len(body)|compressedBit, body); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	for name, body := range map[string][]byte{
		"spare padding": slices.Concat(good, make([]byte, 1000)),
		"dirty padding": slices.Concat(good, []byte{1}),
	} {
		if err := opens(len(good)|compressedBit, body); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// The file states petabytes in a dozen chunks. Its first list is short, so an
// edit's lists never fall in step with the rest.
func TestRepeatedListsCostLittle(t *testing.T) {
	c, f := newTestCodec(), forger{t, newMemStore()}
	leaf := f.put(Ref{Size: maxData}, repeat(byte(7), maxData))
	first, rest := f.list(repeat(leaf, minList)...), f.list(repeat(leaf, maxList)...)
	for range 4 {
		first, rest = f.list(append([]Ref{first}, repeat(rest, maxList-1)...)...), f.list(repeat(rest, maxList)...)
	}
	f.traffic()
	good := randomBytes(2, 1<<20)
	ref := mustWrite(t, c, f, good, first)
	if _, got := f.traffic(); got > 2*len(good) {
		t.Errorf("saving over it read %d bytes", got)
	}
	checkContent(t, f, ref, good)

	e := c.NewEditor(f, first)
	defer e.Close()
	if _, err := e.WriteAt([]byte{1}, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, err := e.Commit(); !errors.Is(err, errRepeats) {
		t.Errorf("editing it gave %v", err)
	}
}

// Only a file's last leaf may be short, which a list cannot know of its own.
func TestEditOfAnOddTreeCanBeRead(t *testing.T) {
	c, f := newTestCodec(), forger{t, newMemStore()}
	leaves := repeat(f.data(1, maxData), minList)
	root := f.list(f.list(append(leaves, f.data(2, 1))...), f.list(leaves...))
	edited := mustEdit(t, c, f, root, []byte{1}, 0)
	if n, err := NewReader(f, edited).WriteTo(io.Discard); err != nil || n != root.Size {
		t.Errorf("read %d bytes of %d: %v", n, root.Size, err)
	}
}
