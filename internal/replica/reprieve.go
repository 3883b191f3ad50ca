package replica

import (
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// reprieves has versions that stay in history for a moment, although history is off.
type reprieves struct {
	dots causal.Set
	// count says how often each is in the queue, which is in the order of asking.
	count map[causal.Dot]int
	queue []reprieve
}

type reprieve struct {
	dot causal.Dot
	end time.Time
}

// Reprieve keeps a version restorable for a while, should it be replaced or deleted, unless it is purged.
// A restart forgets that.
func (r *Replica) Reprieve(d causal.Dot, while time.Duration) {
	if r.cfg.Retention.Age != folder.None {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.historian.reprieves
	if len(p.queue) == 0 {
		p.count = map[causal.Dot]int{}
	}
	p.dots.Add(d)
	p.count[d]++
	p.queue = append(p.queue, reprieve{d, r.cfg.Now().Add(while)})
}

// endReprieves makes a thinning due if a version's time is up, and sets the alarm for the next.
func (h *historian) endReprieves() {
	for p := &h.reprieves; len(p.queue) > 0; p.queue = p.queue[1:] {
		first := p.queue[0]
		if h.r.cfg.Now().Before(first.end) {
			h.r.alarms[Upkeep].By(first.end.Add(time.Second))
			return
		}
		if p.count[first.dot]--; p.count[first.dot] == 0 {
			delete(p.count, first.dot)
			p.dots.Remove(first.dot)
			h.backlog.Versions++
		}
	}
}
