package content

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

const (
	// maxResident is how many changed pages an Editor keeps in memory, not
	// counting as many again that are being folded.
	maxResident = 4 << 20 / pageSize
	// maxDirty bounds the table of changed pages, spilled ones included.
	maxDirty = 256 << 10
	// denseRun is the mean run of pages at which a fold wastes less than a spill.
	denseRun = 64
	// fewRuns cost little to fold, however short they are.
	fewRuns = 16
	// spillPages is the size of a spilled chunk. Reading one page opens them all.
	spillPages = 4
)

// Editor changes a file in place, at a cost in step with the changes.
//
// When they outgrow memory it moves them to the Store, sealed. Long runs are
// folded into the tree in the background, so a sequential writer's bytes are
// stored once. Scattered pages are spilled as they are, since folding would
// read and hash a whole leaf for each. The Store must keep the base and all that is
// put in it until the Editor is closed.
//
// Calls of ReadAt and Size may overlap one another, but no other call. A call
// that fails loses no earlier change, and may be tried again.
type Editor struct {
	codec *Codec
	store Store
	keys  *keys // nil while nothing has been sealed for the next version

	committed Ref
	shrunk    bool // since then, to under half: the file is being rewritten
	model     Ref
	bases     *bases

	base    *Reader
	folding *folding // lies between base and edits, if not nil
	edits   *delta

	changes int
}

// folding is a delta that no longer changes, on its way into the tree.
type folding struct {
	edits *delta
	done  chan struct{}
	root  Ref
	err   error
}

// NewEditor returns an Editor whose bytes start as base's.
func (c *Codec) NewEditor(s Store, base Ref) *Editor {
	r := NewReader(s, base)
	return &Editor{codec: c, store: s, committed: base, base: r, edits: newDelta(s, r, base.Size)}
}

// Size returns the present number of bytes.
func (e *Editor) Size() int64 { return e.edits.size }

// Changes returns a count that moves with each write or truncation, unless it has failed whole.
func (e *Editor) Changes() int { return e.changes }

// ReadAt implements io.ReaderAt.
func (e *Editor) ReadAt(p []byte, off int64) (int, error) {
	if off < 0 {
		return 0, fs.ErrInvalid
	}
	n, err := e.edits.ReadAt(p[:max(0, min(int64(len(p)), e.Size()-off))], off)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt implements io.WriterAt. Writing beyond the end leaves a hole.
func (e *Editor) WriteAt(p []byte, off int64) (n int, err error) {
	if err := checkSize(off, int64(len(p))); err != nil {
		return 0, err
	}
	for n < len(p) && err == nil {
		if err = e.makeRoom(); err == nil {
			var m int
			m, err = e.edits.write(p[n:min(len(p), n+blockSize)], off+int64(n))
			n, e.changes = n+m, e.changes+min(m, 1)
		}
	}
	return n, err
}

// Truncate sets the size. Growing leaves a hole.
func (e *Editor) Truncate(size int64) error {
	if err := checkSize(size, 0); err != nil {
		return err
	}
	if !e.shrunk && size < e.committed.Size/2 {
		e.shrunk, e.bases = true, nil
	}
	err := e.edits.truncate(size)
	if err == nil {
		e.changes++
	}
	return err
}

// Resemble names another file whose chunks the next version may reuse, wherever
// they stand. The Store must keep it too.
func (e *Editor) Resemble(other Ref) { e.model, e.bases = other, nil }

// Zero clears up to n bytes from off, without changing the size.
func (e *Editor) Zero(off, n int64) error {
	if err := checkSize(off, 0); err != nil {
		return err
	}
	if size := e.Size(); n >= size-off {
		if err := e.Truncate(min(off, size)); err != nil {
			return err
		}
		return e.Truncate(size)
	}
	for end := off + n; off < end; off += int64(len(zeroChunk)) {
		if _, err := e.WriteAt(zeroChunk[:min(end-off, int64(len(zeroChunk)))], off); err != nil {
			return err
		}
	}
	return nil
}

func checkSize(off, n int64) error {
	switch {
	case off < 0:
		return fs.ErrInvalid
	case off > MaxSize-n:
		return syscall.EFBIG
	}
	return nil
}

// IsDense reports whether the changes that are not yet in the tree are few or long runs. Snapshot then wastes little.
func (e *Editor) IsDense() bool { return len(e.edits.dirty) >= denseRun*(e.edits.runs-fewRuns) }

// Snapshot stores the present bytes. Unlike after Commit, later changes keep the Editor's Key, and still share
// chunks with its first base and its model.
func (e *Editor) Snapshot() (Ref, error) {
	if err := e.prepare(); err != nil {
		return Ref{}, err
	} else if !e.IsDense() {
		return foldEdits(e.writer(), e.edits, e.base)
	}
	e.startFolding() // Later changes build on it, so that these are not stored twice.
	if err := e.settle(); err != nil {
		return Ref{}, err
	}
	return e.base.root, nil
}

// Commit stores the present bytes, and returns their Ref and the Key that the
// new chunks derive from. Later changes build on that Ref, under another Key.
func (e *Editor) Commit() (Ref, Key, error) {
	if err := e.prepare(); err != nil {
		return Ref{}, Key{}, err
	}
	root, err := foldEdits(e.writer(), e.edits, e.base)
	if err != nil {
		return Ref{}, Key{}, err
	}
	key := e.keys.content
	e.Close()
	*e = *e.codec.NewEditor(e.store, root)
	return root, key, nil
}

// Close drops the changes since the last Commit, and waits until the Store is
// no longer in use. The Editor must not be used again.
func (e *Editor) Close() {
	if e.folding != nil {
		<-e.folding.done
		e.folding.edits.free()
		e.folding = nil
	}
	_ = e.base.Close() // never fails
	e.edits.free()
}

// prepare makes the Editor ready to store its changes.
func (e *Editor) prepare() error {
	if err := e.settle(); err != nil || e.keys != nil {
		return err
	}
	k, err := newKeys(e.codec.rand)
	if err == nil {
		e.keys = &k
	}
	return err
}

func (e *Editor) writer() writer {
	if e.bases == nil {
		e.bases = newBases(e.base.cursor.lists, e.shrunk || e.model.Stored(), e.committed, e.model)
	}
	w := writer{codec: e.codec, store: e.store, keys: e.keys, bases: e.bases}
	if e.base.root != e.committed { // some changes have been folded already
		w.bases = w.bases.with(e.base.cursor)
	}
	return w
}

func (e *Editor) makeRoom() error {
	if e.edits.resident < maxResident {
		return nil
	}
	return e.storePages()
}

// storePages spills the pages that are in memory, or starts to fold them.
func (e *Editor) storePages() error {
	if err := e.prepare(); err != nil {
		return err
	}
	if dirty := len(e.edits.dirty); dirty < denseRun*e.edits.runs && dirty < maxDirty {
		return e.spill()
	}
	e.startFolding()
	return nil
}

func (e *Editor) startFolding() {
	f := &folding{edits: e.edits, done: make(chan struct{})}
	e.folding, e.edits = f, newDelta(e.store, f.edits, f.edits.size)
	go func(w writer, base *Reader) {
		defer close(f.done)
		f.root, f.err = foldEdits(w, f.edits, base)
	}(e.writer(), e.base)
}

// settle waits for the background fold, and makes its result the base. If it
// failed, it is tried again: the disk may have room by now.
func (e *Editor) settle() error {
	f := e.folding
	if f == nil {
		return nil
	}
	if <-f.done; f.err != nil {
		if f.root, f.err = foldEdits(e.writer(), f.edits, e.base); f.err != nil {
			return f.err
		}
	}
	f.edits.free()
	_ = e.base.Close() // never fails
	e.base = newReader(e.base.cursor.lists, f.root)
	e.folding, e.edits.below = nil, e.base
	return nil
}

// spill moves the pages that are in memory to the Store.
func (e *Editor) spill() error {
	numbers := make([]int64, 0, e.edits.resident)
	for number, d := range e.edits.dirty {
		if d.bytes != nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	buf := newChunkBuffer()
	defer buf.free()
	for group := range slices.Chunk(numbers, spillPages) {
		plain := buf[:0]
		for _, number := range group {
			plain = append(plain, e.edits.dirty[number].bytes[:]...)
		}
		ref := &Ref{Size: int64(len(plain)), Key: e.keys.next()}
		if err := put(e.store, ref, plain); err != nil {
			return err
		}
		for nth, number := range group {
			e.edits.recycle(e.edits.dirty[number])
			e.edits.dirty[number] = dirtyPage{spill: ref, nth: nth}
		}
	}
	return nil
}
