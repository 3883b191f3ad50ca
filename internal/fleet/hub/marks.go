package hub

import (
	"context"
	"errors"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/shell/hub/wire"
)

const (
	// markEvery is how often a hub makes a mark, and how often it asks for the others'.
	markEvery = 10 * time.Second
	// witnessWait is how long a starting hub keeps its pieces back for hubs that have
	// not answered yet, and may know of a rollback.
	witnessWait = time.Second
)

// makeMarks runs until ctx ends. It also keeps the hub's memory unlike any backup's.
func (s *shares) makeMarks(ctx context.Context) {
	defer func() { _ = s.memory.Save() }() // The last file stands.
	for ok := true; ok; ok = pace.Sleep(ctx, markEvery) {
		if err := s.timed(func() error { return errors.Join(s.marks.Advance(s.list.get()), s.memory.Save()) }); err != nil {
			_ = s.failed(err) // The last mark stands.
			// These files are new each time, so this is more than one bad block.
			if errors.Is(err, syscall.EIO) || errors.Is(err, vault.ErrReplaced) {
				s.broken.note(err)
			}
		}
	}
}

// showMarks answers another hub.
func (s *shares) showMarks(l *peerLink, m *wire.Marks) (*wire.Marks, error) {
	reply := &wire.Marks{}
	reply.Mine, reply.Yours = s.marks.Show(l.hub.Key)
	if !s.marks.Check(m.Yours) {
		s.events.witnessed(m.Yours)
		return reply, nil
	}
	s.log.Warn("this hub's disk has been rolled back, so its pieces of unlock shares are in doubt", "witness", l.hub.Addr)
	return reply, errors.Join(s.events.noteLoss(), s.marks.Advance(s.list.get()))
}

// swapMarks asks another hub. Only an answer's mark is kept, since only an answer
// shows that the one before has been checked.
func (s *shares) swapMarks(ctx context.Context, l *peerLink, peer *wire.Caller) error {
	question := &wire.Marks{}
	question.Mine, question.Yours = s.marks.Show(l.hub.Key)
	theirs, err := wire.Call[wire.Marks](ctx, peer, question)
	if err != nil {
		return err
	}
	if mark, err := theirs.Mine.Peek(); err == nil && question.Yours == nil {
		s.memory.Meet(l.hub.Key, mark.Time)
	}
	s.marks.Keep(l.hub.Key, theirs.Mine)
	_, err = s.showMarks(l, theirs)
	return err
}

// awaitWitnesses returns once every other hub has answered, or has had long enough.
func (p *peers) awaitWitnesses(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, p.began.Add(witnessWait))
	defer cancel()
	for ctx.Err() == nil {
		changed := p.watch()
		if p.connected() >= len(p.roster.Load().links)-1 {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
