package player

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"lockbox/internal/files"
	"lockbox/internal/lab/plan"
	"lockbox/internal/lab/record"
	"lockbox/internal/lab/stage"
)

// standing says how near the device is to its end state.
func (l *life) standing() stage.Standing {
	standing := stage.Standing{Circle: l.circle.Index, Busy: l.busy.Load() > 0, AsPlanned: true}
	r := l.current()
	if r == nil || l.circle.Role(l.slot, l.circle.End) != plan.Member {
		return standing
	}
	s := r.Status()
	if _, known := s.Log.Device(r.ID()); known && !s.Log.Live(r.ID()) {
		standing.AsPlanned = l.circle.Doubtful(l.slot, l.circle.End)
		return standing
	}
	log := l.describe(s.Log)
	standing.AsPlanned = l.circle.Expects(slices.Collect(maps.Values(log.Members)))
	digest := fnv.New64a()
	digest.Write(s.Epoch[:])
	err := errors.New(s.State)
	if s.State == stateMember {
		err = r.Files().Walk(l.ctx, "", true, func(e files.Entry, _ int) error {
			if !e.IsDir() {
				digest.Write(append([]byte(e.Path), e.Content.Sum[:]...))
			}
			return nil
		})
	}
	standing.Digest = digest.Sum64() | 1
	unclaimed := len(log.Evicted) > 0 && record.Hash(r.rewrapped.Load()) != log.Epoch
	waiting := len(log.Members) > 1 && l.unsynced.Load() > 0
	standing.Busy = standing.Busy || err != nil || s.StaleEnvelopes > 0 || unclaimed || waiting
	return standing
}

// final reads the device's folder, stops the device, and searches its disk.
func (l *life) final(ctx context.Context) *record.Final {
	final := &record.Final{}
	r := l.current()
	if r == nil {
		final.Err = "it is not running"
		return final
	}
	var err error
	if l.circle.Role(l.slot, l.circle.End) == plan.Member {
		err = l.list(ctx, r, final)
	}
	var loot []record.Hash
	if l.circle.Role(l.slot, l.circle.End) == plan.Thief && r.Log().Live(r.ID()) {
		loot, err = chunkKeysHeld(r)
	}
	l.stop()
	stored, scanErr := l.scan()
	final.Wraps, final.Envelopes = stored.recipients, len(stored.keys)
	if l.circle.Role(l.slot, l.circle.End) == plan.Thief {
		final.Loot = slices.Compact(slices.Sorted(slices.Values(append(loot, stored.keys...))))
	}
	var searchErr error
	final.Plaintext, searchErr = findPlaintext(stage.Home(l.dir), l.circle)
	if err = errors.Join(err, scanErr, searchErr); err != nil {
		final.Err = err.Error()
	}
	return final
}

func (l *life) list(ctx context.Context, r *running, final *record.Final) error {
	final.Files, final.Copies = map[string]record.Hash{}, map[string]string{}
	return r.Files().Walk(ctx, "", true, func(e files.Entry, _ int) error {
		if e.IsDir() {
			return nil
		}
		file, data, err := l.client(r).open(ctx, e.Path)
		if err != nil {
			return err
		}
		file.close()
		final.Files[e.Path] = record.Sum(data)
		if e.ConflictOf != "" {
			final.Copies[e.Path] = e.ConflictOf
		}
		return nil
	})
}

// findPlaintext returns a file under home that holds the start of something
// that the circle wrote, or "".
func findPlaintext(home string, c *plan.Circle) (found string, err error) {
	known := newWords(c)
	err = filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if known.in(data) {
			found = path
		}
		return err
	})
	return found, err
}

// words has the eight bytes at each of the first eight offsets of every blob.
// Wherever a blob lies in a file, one of those is then at a multiple of eight.
type words struct {
	all    map[uint64]bool
	filter [1 << 14]uint64 // a bit for the low 20 bits of each, to spare the map
}

const wordSize = 8

func newWords(c *plan.Circle) *words {
	w := &words{all: map[uint64]bool{}}
	for blob := range c.Files + len(c.Ops()) {
		start := c.Bytes(blob, 2*wordSize)
		for offset := range wordSize {
			word := binary.LittleEndian.Uint64(start[offset:])
			cell, bit := w.locate(word)
			*cell |= bit
			w.all[word] = true
		}
	}
	return w
}

func (w *words) locate(word uint64) (cell *uint64, bit uint64) {
	return &w.filter[word/64%uint64(len(w.filter))], 1 << (word % 64)
}

func (w *words) in(data []byte) bool {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		word := binary.LittleEndian.Uint64(data)
		if cell, bit := w.locate(word); *cell&bit != 0 && w.all[word] {
			return true
		}
	}
	return false
}
