package packs

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/depot"
)

const (
	packSize = 64 << 20
	// writeStep is how much is written before the disk is told to start on it, so
	// that no queue builds up there for an eviction's sync to wait behind.
	writeStep = 1 << 20
	// cacheStep is the most for one write. For more, Linux takes larger pages, which a virtual machine must often get from its host.
	cacheStep = 128 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer appends to packs of its own, so that its syncs wait for no other's bytes.
// It is safe for concurrent use.
type Writer struct {
	packs   *Packs
	claims  bool // are worth their checksums
	syncing lock.Turn
	failed  error // a sync did, so no later one may be trusted
	claim   []byte
	dirty   []disk.File // that the claim names

	mu      sync.Mutex
	current *openPack
	open    []*openPack
}

type openPack struct {
	id           uint64
	file         disk.File
	since        time.Time // of its first byte
	size, synced int64
	sum          uint32 // of what is not synced
}

// NewWriter returns a Writer with no pack yet. It may not be used for PutAside.
func (p *Packs) NewWriter() *Writer { return &Writer{packs: p, syncing: lock.NewTurn(), claims: true} }

// NewBulkWriter returns one that may, and may not be used for SyncWith.
func (p *Packs) NewBulkWriter() *Writer { return &Writer{packs: p, syncing: lock.NewTurn()} }

// Put appends bytes. They count as used until they are freed.
func (w *Writer) Put(data []byte) (depot.Place, error) {
	places, err := w.PutRun(data, []int{len(data)})
	if err != nil {
		return depot.Place{}, err
	}
	return places[0], nil
}

// PutRun is Put for the pieces of data that have these sizes. They stay together.
func (w *Writer) PutRun(data []byte, sizes []int) ([]depot.Place, error) {
	return w.put(data, sizes, func(k *openPack) (err error) {
		for at := 0; at < len(data) && err == nil; at += cacheStep {
			_, err = k.file.WriteAt(data[at:min(at+cacheStep, len(data))], k.size+int64(at))
		}
		return err
	})
}

// PutAside is PutRun for what will not be read soon, and needs no Pace. It is cheaper
// if data starts a page, and may then overwrite its spare capacity to the end of one.
func (w *Writer) PutAside(data []byte, sizes []int) ([]depot.Place, error) {
	return w.put(data, sizes, func(k *openPack) (err error) {
		k.size = wholePages(k.size)
		padded := append(data, make([]byte, wholePages(int64(len(data)))-int64(len(data)))...)
		for at := 0; at < len(padded) && err == nil; at += 2 * writeStep {
			err = disk.WriteAround(k.file, padded[at:min(at+2*writeStep, len(padded))], k.size+int64(at))
		}
		return err
	})
}

func wholePages(size int64) int64 { return (size + disk.Page - 1) / disk.Page * disk.Page }

// put calls write to store data at the pack's size.
func (w *Writer) put(data []byte, sizes []int, write func(*openPack) error) ([]depot.Place, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == nil || w.current.size >= packSize {
		if err := w.start(); err != nil {
			return nil, err
		}
	}
	k := w.current
	if err := write(k); err != nil {
		return nil, err
	}
	if k.size == 0 {
		k.since = time.Now()
	}
	if w.claims {
		k.sum = crc32.Update(k.sum, castagnoli, data)
	}
	places, rest := make([]depot.Place, len(sizes)), data
	for i, size := range sizes {
		places[i] = depot.PlaceAt(k.id, uint32(k.size), rest[:size])
		k.size, rest = k.size+int64(size), rest[size:]
	}
	w.packs.update(k.id, func(p *pack) { p.size, p.live = k.size, p.live+int64(len(data)) })
	return places, nil
}

// Pace follows a Put or a PutRun that no Sync will follow soon. It waits if the disk is behind.
func (w *Writer) Pace(run ...depot.Place) {
	first, last := run[0], run[len(run)-1]
	start, end := int64(first.Offset)/writeStep*writeStep, int64(last.Offset+last.Size)/writeStep*writeStep
	if end == start {
		return
	}
	w.syncing.Lock() // It keeps the file open.
	defer w.syncing.Unlock()
	w.mu.Lock()
	k := w.current
	w.mu.Unlock()
	for at := start; k != nil && k.id == first.Pack && at < end; at += writeStep {
		k.file.WriteBack(at, writeStep)
	}
}

func (w *Writer) start() error {
	w.current = nil
	k := &openPack{id: 1 + rand.Uint64N(math.MaxInt64)} // A counter would repeat itself in a restored home.
	var err error
	if k.file, err = w.packs.fsys.Create(pathOf(k.id)); err != nil {
		return err
	}
	w.open = append(w.open, k)
	w.packs.update(k.id, func(p *pack) { p.file, p.home = k.file, true })
	if err := w.packs.fsys.SyncDir(dir); err != nil {
		return err
	}
	w.current = k
	return nil
}

// Retire ends the current pack if it has had bytes for so long. The next Sync seals it.
func (w *Writer) Retire(age time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if k := w.current; k != nil && k.size > 0 && time.Since(k.since) >= age {
		_ = w.start() // The next Put tries again, and reports it.
	}
}

// Sync makes all that has been put durable.
func (w *Writer) Sync() error {
	return w.SyncWith(func([]byte) ([]disk.File, error) { return nil, nil })
}

// SyncWith is Sync, in one wait with the files that write returns. A power cut may spare those and
// not the packs, so write is given a claim to store with them, which Packs.Honours can check.
// An error from write leaves all as it was.
func (w *Writer) SyncWith(write func(claim []byte) ([]disk.File, error)) error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	if w.failed != nil {
		return w.failed
	}
	ended := w.claimNew()
	files, err := write(w.claim)
	if err != nil {
		return err
	}
	if files = append(files, w.dirty...); len(files) > 0 {
		if w.failed = w.packs.fsys.Sync(files...); w.failed != nil {
			return w.failed
		}
	}
	w.claim, w.dirty = nil, nil
	w.seal(ended)
	return nil
}

// claimNew adds what has been put since to the claim, and returns the packs that take no more.
func (w *Writer) claimNew() (ended []*openPack) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, k := range w.open {
		if k.size > k.synced {
			for _, field := range []uint64{k.id, uint64(k.synced), uint64(k.size - k.synced), uint64(k.sum)} {
				w.claim = binary.AppendUvarint(w.claim, field)
			}
			w.dirty, k.synced, k.sum = append(w.dirty, k.file), k.size, 0
		}
		if k != w.current {
			ended = append(ended, k)
		}
	}
	return ended
}

func (w *Writer) seal(ended []*openPack) {
	for _, k := range ended {
		w.mu.Lock()
		w.open = slices.DeleteFunc(w.open, func(other *openPack) bool { return other == k })
		w.mu.Unlock()
		w.packs.closing.Lock()
		_ = k.file.Close() // It is synced.
		w.packs.update(k.id, func(p *pack) { p.file = nil })
		w.packs.closing.Unlock()
		pace.Poke(w.packs.Sealed)
	}
}

// Err returns the error of a sync that has failed.
func (w *Writer) Err() error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	return w.failed
}

// Close syncs nothing. The Writer must be out of use.
func (w *Writer) Close() {
	for _, k := range w.open {
		_ = k.file.Close()
	}
}

// Honours reports whether the bytes of an earlier run's claim are all there, and makes them durable.
func (p *Packs) Honours(claim []byte) (bool, error) {
	for r := compact.NewReader(claim); r.More(); {
		id, offset, size, sum := r.Uvarint(), int64(r.UpTo(math.MaxUint32)), int64(r.UpTo(math.MaxUint32)), r.Uvarint()
		f, err := p.fsys.Open(pathOf(id))
		if errors.Is(err, fs.ErrNotExist) {
			continue // Only a pack that has been synced leaves the home.
		} else if err != nil {
			return false, err
		}
		err = p.fsys.Sync(f)
		f.DropCache()
		h := crc32.New(castagnoli)
		n, readErr := io.Copy(h, io.NewSectionReader(f, offset, size))
		if err = errors.Join(err, readErr, f.Close()); err != nil || n < size || uint64(h.Sum32()) != sum {
			return false, err
		}
	}
	return true, nil
}
