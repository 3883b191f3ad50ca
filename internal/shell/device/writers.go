package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
)

// Writers are the programs whose writes have succeeded, but may be in no version yet.
type Writers interface {
	// RefuseWrites has further ones fail until resume is called.
	RefuseWrites() (resume func())
	// Flush saves those so far.
	Flush(context.Context) error
	// Unclosed returns the paths of the files that Flush keeps on this disk, since they may yet become ignored ones.
	Unclosed() []string
}

// Unclosed returns the error for some paths from Writers.Unclosed, or nil if there are none.
func Unclosed(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return fmt.Errorf("a program is still writing %s on the mount, which it may yet rename to an ignored one: let it finish, or stop it", text.Files(len(paths), paths))
}

// SetWriters names those that Leave must stop.
func (o *Owner) SetWriters(w Writers) { o.writers.Store(&w) }

// A writeStop is one Leave's hold on the Writers. It begins late, so that a leave which cannot succeed fails no program.
type writeStop struct {
	o      *Owner
	resume func()
	// accept, unless nil, ends the refusal of all other changes too.
	accept func()
}

// tighten is for a leave that new changes have kept from catching up.
func (s *writeStop) tighten(ctx context.Context) error {
	err := s.begin(ctx)
	if s.accept == nil {
		s.accept = s.o.d.replica.RefuseChanges()
	}
	return err
}

// sync waits until all that is here is synced. It stops a program that rewrites a file faster than the link carries it.
func (s *writeStop) sync(ctx context.Context, stall time.Duration) error {
	d := s.o.d
	if s.accept == nil {
		racing, end := context.WithCancel(ctx)
		var watch sync.WaitGroup
		outrun := false
		watch.Go(func() {
			if outrun = d.replica.AwaitOutrun(racing) == nil; outrun {
				end()
			}
		})
		err := d.files.Sync(racing, replica.Synced, stall)
		end()
		if watch.Wait(); !outrun || !errors.Is(err, context.Canceled) {
			return err
		} else if err := s.tighten(ctx); err != nil {
			return err
		}
	}
	return d.files.Sync(ctx, replica.Synced, stall)
}

func (s *writeStop) begin(ctx context.Context) error {
	w := s.o.writers.Load()
	if w == nil {
		return nil
	} else if s.resume == nil {
		s.resume = (*w).RefuseWrites()
	}
	if s.accept != nil { // What has succeeded must still be saved.
		s.accept()
		defer func() { s.accept = s.o.d.replica.RefuseChanges() }()
	}
	return cmp.Or(Unclosed((*w).Unclosed()), (*w).Flush(ctx))
}

// end lets programs write again, unless the device has left.
func (s *writeStop) end() {
	if s.accept != nil {
		s.accept()
	}
	if d := s.o.d; s.resume != nil && d.Log().Live(d.id) {
		s.resume()
	}
}
