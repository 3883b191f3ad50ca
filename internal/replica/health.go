package replica

import (
	"fmt"
	"sync/atomic"

	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
)

// health says whether the device may go on.
type health struct {
	r       *Replica
	err     error
	stopped atomic.Bool // err is set; for those without the lock
	leaving int         // calls of Leave that are writing the record
}

func (h *health) stop(err error) {
	if h.err != nil {
		return
	}
	h.err = err
	h.stopped.Store(true)
	h.r.peers.resetAll()
	h.r.clock.Signal(Membership)
}

// check stops the replica if a read of an index has failed. Whatever acts on what
// it has read from one calls this first.
func (h *health) check() error {
	if h.err == nil && (h.r.archive.rows.Err() != nil || h.r.store.Chunks.TableErr() != nil) {
		h.stop(ErrRebuild)
	}
	return h.err
}

// diskError stops the replica unless the disk is merely full.
func (h *health) diskError(err error) {
	s := h.r.store
	if h.check() != nil {
		return
	}
	// A write that spent the reserve succeeded, but found the disk full.
	if (store.IsFull(err) || err == nil && s.Reserve.Check() != nil) && s.Err() == nil {
		h.r.space.NoteFull()
	} else if err != nil {
		h.stop(fmt.Errorf("the disk that holds this device's home failed: %w", err))
	}
}

// usable says why the folder may not be read or written, if it may not.
func (h *health) usable() error {
	switch device, known := h.r.log.Device(h.r.self); {
	case h.err != nil:
		return h.err
	case !known:
		return ErrCatchingUp
	case device.State != circle.Member:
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
	if h.r.cfg.Salvage {
		return h.err
	}
	return h.writable()
}

func (h *health) tap(e Event) {
	if tap := h.r.cfg.Tap; tap != nil {
		tap(e)
	}
}
