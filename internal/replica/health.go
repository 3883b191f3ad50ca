package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/space"
	"lockbox/internal/storage/store"
)

// health says whether the device may go on. Open gives it each value as soon as there is one.
type health struct {
	cfg   *Config
	store *store.Store
	rows  *table.Table
	space *space.Gauge
	// halt is called once, when the device stops.
	halt func()

	state   circle.State // of this device in the log; zero if that has not heard of it
	err     error
	stopped atomic.Bool // err is set; for those without the lock
	leaving int         // calls of Leave that are writing the record
	closing int         // calls of RefuseChanges that have not ended
}

func (h *health) stop(err error) {
	if h.err != nil {
		return
	}
	h.err = err
	h.stopped.Store(true)
	h.halt()
}

// check stops the replica if a read of an index has failed, or a commit has taken back what it could
// not make durable. Whatever acts on what it has read calls this first.
func (h *health) check() error {
	switch {
	case h.err != nil:
	case h.rows.Err() != nil || h.store.Chunks.TableErr() != nil:
		h.stop(ErrRebuild)
	case h.store.Err() != nil:
		h.diskFailed(h.store.Err())
	}
	return h.err
}

func (h *health) diskFailed(err error) {
	h.stop(fmt.Errorf("the disk that holds this device's home failed: %w", err))
}

// diskError stops the replica unless the disk is merely full, or the device has been removed.
func (h *health) diskError(err error) {
	s := h.store
	if h.check() != nil {
		return
	}
	// A write that spent the reserve succeeded, but found the disk full.
	if (store.IsFull(err) || err == nil && s.Reserve.Check() != nil) && s.Err() == nil {
		h.space.NoteFull()
	} else if err != nil && !errors.Is(err, ErrRemoved) {
		h.diskFailed(err)
	}
}

// usable says why the folder may not be read or written, if it may not.
func (h *health) usable() error {
	switch {
	case h.err != nil:
		return h.err
	case h.state == 0:
		return ErrCatchingUp
	case h.state != circle.Member:
		return ErrRemoved
	}
	return nil
}

// writable says why no version may be made, if none may.
func (h *health) writable() error {
	if h.leaving > 0 {
		return ErrRemoved
	}
	return h.usable()
}

func (h *health) readable() error {
	if h.cfg.Salvage {
		return h.err
	}
	return h.writable()
}

func (h *health) tap(e Event) {
	if tap := h.cfg.Tap; tap != nil {
		tap(e)
	}
}
