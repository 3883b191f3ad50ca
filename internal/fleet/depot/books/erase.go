package books

import (
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

// Tenures has some for each of some circles.
type Tenures map[circle.ID][]depot.Tenure

// Erase durably overwrites the slips of ended tenures wherever they lie. It needs no room on the disk.
func (b *Books) Erase(ended Tenures) (err error) {
	b.aging.Lock()
	defer b.aging.Unlock()
	for name, size := range b.eraseUnfiled(ended) {
		err = errors.Join(err, b.eraseFile(name, size, ended))
	}
	for id := range ended {
		b.filing[id[0]].Lock()
		err = errors.Join(err, b.eraseFile(fileOf(id), math.MaxInt64, ended))
		b.filing[id[0]].Unlock()
	}
	return err
}

// eraseUnfiled blanks the slips in memory, so that none is written from now on.
// If the journals may have some, it returns how much of each.
func (b *Books) eraseUnfiled(ended Tenures) map[string]int64 {
	j := &b.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	journaled := b.Unsound > 0 && b.dropped == 0 // Nobody knows whose slips those bytes have.
	for id, tenures := range ended {
		if s := b.circles[id]; s != nil {
			journaled = journaled || s.slipsEnd > b.dropped
			for _, p := range s.tail { // The batch has the same bytes.
				depot.Erase(p.Slips, tenures)
			}
		}
	}
	if !journaled {
		return nil
	}
	sizes := map[string]int64{}
	for i, name := range j.names {
		if sizes[name] = math.MaxInt64; j.file != nil && i == len(j.names)-1 {
			sizes[name] = j.size
		}
	}
	return sizes
}

func (b *Books) eraseFile(name string, size int64, ended Tenures) error {
	file, err := salvage(b.fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f, err := b.fsys.Open(name)
	if err != nil {
		return err
	}
	write := func(data []byte, offset int) {
		_, writeErr := f.WriteAt(data, int64(offset))
		err = errors.Join(err, writeErr)
	}
	file = file[:min(size, int64(len(file)))]
	blocks, _ := parseBlocks(file)
	for _, block := range blocks {
		for _, p := range block.parts {
			if tenures := ended[p.circle]; tenures != nil && depot.Erase(p.Slips, tenures) {
				write(p.Slips, p.offset)
			}
		}
	}
	for offset, unreadable := range gaps(file, blocks) {
		clear(unreadable)
		write(unreadable, offset)
	}
	return errors.Join(err, b.fsys.Sync(f), f.Close())
}

// Holders returns the tenures of which any part of a slip is in the files. It changes
// nothing, and may run beside a hub.
func Holders(fsys disk.FS) (Tenures, error) {
	found := Tenures{}
	for _, dir := range []string{journalDir, booksDir} {
		names, err := fsys.List(dir)
		for _, name := range names {
			file, readErr := disk.Salvage(fsys, path.Join(dir, name))
			if found.add(file); !errors.Is(readErr, fs.ErrNotExist) {
				err = errors.Join(err, readErr)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return found, nil
}

func (found Tenures) add(file []byte) {
	blocks, _ := parseBlocks(file)
	for _, block := range blocks {
		for _, p := range block.parts {
			for _, t := range depot.Holders(p.Slips) {
				if !slices.Contains(found[p.circle], t) {
					found[p.circle] = append(found[p.circle], t)
				}
			}
		}
	}
}
