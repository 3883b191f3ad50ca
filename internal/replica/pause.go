package replica

import (
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
)

// A paused device has no leave to talk: see package contact. Its sessions are never cleared, so
// they carry logs and no file data. Its hello says why, so that nobody waits for it.

// ErrPaused ends a wait that needs a transfer.
var ErrPaused = errors.New("this device is paused: run `lockbox resume`")

// SetPaused stops all transfers, or lets them go on. Nothing that was queued leaves after a pause.
func (r *Replica) SetPaused(paused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.contact.Paused == paused {
		return
	}
	r.contact.Paused = paused
	for _, s := range slices.Clone(r.peers.sessions) {
		s.endIfSilenced()
	}
	r.depot.end()
	r.depot.dialAfresh(r.cfg.Now(), paused)
	r.peers.sayHello()
	r.clearSessions()
	r.catchUp.review()
	r.clock.Signal(Membership)
}

// Paused reports what SetPaused was last told.
func (r *Replica) Paused() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.contact.Paused
}

// PausedWith returns the members that are connected, but with which a pause at either end lets no files pass.
func (r *Replica) PausedWith() []circle.DeviceID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peers.membersWith((*Session).paused)
}

// Reconnect ends every connection to a member or a depot. Transfers go on over the next ones.
func (r *Replica) Reconnect() { r.mu.Do(r.reconnect) }

func (r *Replica) reconnect() {
	r.peers.resetAll()
	r.depot.end()
}

func (s *Session) peerPaused() bool { return s.theirs != nil && s.theirs.Paused }

func (s *Session) paused() bool { return s.r.contact.Paused || s.peerPaused() }

// online reports whether the session carries file data, or may be about to.
func (s *Session) online() bool { return s.member && !s.paused() }

// pausedWithAll reports whether pauses leave no member to wait for.
func (r *Replica) pausedWithAll() bool {
	return r.contact.Paused || len(r.peers.membersWith((*Session).paused)) >= max(1, len(r.book.Peers))
}

// pausedErr returns ErrPaused, or nil.
func (r *Replica) pausedErr() error {
	if r.contact.Paused {
		return ErrPaused
	}
	return nil
}

// needsTransfers reports whether a wait cannot succeed during a pause. A sync never can, since it asks nobody.
func (t *Receipt) needsTransfers(level Level, reached bool) bool {
	if t.barrier != nil {
		return level >= Deposited && !t.barrier.headers
	}
	return level >= Deposited && !reached
}
