package packs

import (
	"context"
	"io"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
)

// uploadPatience is how long the store may take no byte of a pack, or not answer for one that it has taken.
const uploadPatience = 5 * time.Minute

// Upload moves one sealed pack to the blob store, and reports whether there was one. Each that has arrived allows
// one more at a time. So on a slow line the first arrives soon, and does not share the line with all the rest.
func (p *Packs) Upload(ctx context.Context) (found bool, err error) {
	if p.refused.Load() != nil && len(p.pick(func(_ uint64, k *pack) bool { return k.home && k.live > 0 })) == 0 {
		p.refused.Store(nil) // Nothing is left to try it with.
	}
	for id := range p.pick(func(_ uint64, k *pack) bool {
		if found || p.store == nil || p.uploading > p.uploaded || !k.home || k.file != nil || k.moving || k.lost || k.live == 0 {
			return false
		}
		k.moving, found = true, true
		p.uploading++
		return true
	}) {
		if err = p.upload(ctx, id); err == nil {
			err = disk.Discard(p.fsys, pathOf(id))
		}
		if err != nil {
			p.refused.Store(new(err))
		} else {
			p.refused.Store(nil)
		}
		p.update(id, func(k *pack) {
			k.moving, k.home = false, err != nil
			p.uploading--
			if err == nil {
				p.uploaded++
				pace.Poke(p.Sealed)
			}
		})
	}
	return found, err
}

// Drains reports whether packs leave the home by themselves, for a store that takes them.
func (p *Packs) Drains() bool { return p.store != nil && p.refused.Load() == nil }

func (p *Packs) upload(ctx context.Context, id uint64) error {
	f, err := p.fsys.Open(pathOf(id))
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	ctx, renew, cancel := pace.WithPatience(ctx, uploadPatience)
	defer cancel()
	return p.store.Put(ctx, nameOf(id), io.NewSectionReader(watched{f, func() { renew(uploadPatience) }}, 0, size))
}

// watched calls read at each read.
type watched struct {
	io.ReaderAt
	read func()
}

func (w watched) ReadAt(b []byte, at int64) (int, error) {
	w.read()
	return w.ReaderAt.ReadAt(b, at)
}
