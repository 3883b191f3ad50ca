package hub

// On a link that lags, an answer may come after its asker has given up. It is merged all the same, and the circle is not asked
// about again until it has come. Otherwise each retry would fetch the whole dossier again, and add to the lag.

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// inquiryTime is how long a late answer is waited for.
const inquiryTime = 2 * time.Minute

// inquiries has, for each circle, the first of a link's that have no answer yet.
type inquiries struct{ open sync.Map }

type inquiry struct {
	asked time.Time
	done  chan struct{}
}

// awaitLate reports whether the circle may be asked about. A late answer may be from before an eviction, so it stands in for no other.
func (in *inquiries) awaitLate(ctx context.Context, id circle.ID) bool {
	if found, ok := in.open.Load(id); ok && time.Since(found.(*inquiry).asked) >= consultTime {
		select {
		case <-found.(*inquiry).done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// inquire merges what a hub has of a circle, and returns its answer, or nil if that has not come when ctx ends.
func (p *peers) inquire(ctx context.Context, l *peerLink, id circle.ID) *wire.Findings {
	peer := p.awaitCaller(ctx, l)
	if peer == nil || !l.inquiries.awaitLate(ctx, id) {
		return nil
	}
	q := &inquiry{time.Now(), make(chan struct{})}
	l.inquiries.open.LoadOrStore(id, q)
	var findings *wire.Findings
	p.running.Go(func() {
		defer close(q.done)
		defer l.inquiries.open.CompareAndDelete(id, q)
		findings = p.fetchFindings(l, peer, id)
	})
	select {
	case <-q.done:
		return findings
	case <-ctx.Done():
		return nil
	}
}

func (p *peers) fetchFindings(l *peerLink, peer *wire.Caller, id circle.ID) *wire.Findings {
	ctx, cancel := context.WithTimeout(p.ctx, inquiryTime)
	defer cancel()
	findings, err := wire.Call[wire.Findings](ctx, peer, &wire.Inquire{Have: wire.HaveOf(p.store.dossier(id))})
	if err != nil || p.register.PullOne(ctx, peer, findings.Standing) != nil { // The link reports its own failure.
		return nil
	}
	if !findings.Update.Empty() {
		findings.Update.Circle = id
		p.store.mergeFrom(l, findings.Update)
	}
	return findings
}

// awaitCaller returns the connection to a hub, or nil. It waits for one that is still awaited.
func (p *peers) awaitCaller(ctx context.Context, l *peerLink) *wire.Caller {
	for {
		p.mu.Lock()
		peer, awaited, changed := l.out.Load(), p.awaited(l), p.changed
		p.mu.Unlock()
		if peer != nil || !awaited {
			return peer
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
