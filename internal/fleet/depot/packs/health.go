package packs

import (
	"context"
	"errors"
	"fmt"

	"lockbox/internal/fleet/depot/blob"
)

// A failedRead is the last of the store, if that has failed.
type failedRead struct {
	pack uint64
	err  error
}

// noteRead takes the result of a read of the store. To lack a pack is an answer.
func (p *Packs) noteRead(ctx context.Context, pack uint64, err error) {
	if err == nil || errors.Is(err, blob.ErrLost) {
		p.unread.Store(nil)
	} else if ctx.Err() == nil {
		p.unread.Store(&failedRead{pack, err})
	}
}

// Failure says why the store fails, if its last read or upload did.
func (p *Packs) Failure() error {
	if read := p.unread.Load(); read != nil {
		return fmt.Errorf("its depot cannot read from its directory or bucket: %w", read.err)
	} else if err := p.refused.Load(); err != nil {
		return fmt.Errorf("its depot cannot write to its directory or bucket: %w", *err)
	}
	return nil
}

// Recheck tries a read that has failed again, since the members have gone to other keepers.
func (p *Packs) Recheck(ctx context.Context) {
	if read := p.unread.Load(); read != nil {
		p.noteRead(ctx, read.pack, (&span{pack: read.pack, end: 1}).request(ctx, p.store, 1))
	}
}
