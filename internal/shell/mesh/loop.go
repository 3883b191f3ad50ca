package mesh

import (
	"time"

	"lockbox/internal/base/pace"
)

const (
	// tick paces heartbeats and the check for a wake-up. Waking to a timer is most
	// of what an idle device costs.
	tick = 4 * time.Second
	// suspectAfter is the silence, a little over a heartbeat, after which a new
	// connection is tried beside the old. After a heal TCP would go on waiting
	// for as long again as the outage lasted.
	suspectAfter = 11 * time.Second
	// deadAfter is the silence that ends a session.
	deadAfter = 20 * time.Second
	// sleepGap is the time between two ticks that means the machine was asleep.
	sleepGap = 12 * time.Second
	// strangerTime is how long a non-member has to prove that it joined, or to
	// learn that it was removed.
	strangerTime = 10 * time.Second
)

// loop is the Mesh's one timer.
func (m *Mesh) loop(changed <-chan struct{}) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-changed:
			changed = m.cfg.Changed()
		case <-m.poke:
		case <-timer.C:
		}
		m.mu.Lock()
		now := time.Now()
		m.followLog(m.cfg.Log())
		// The monotonic clock stands still during a suspend, and the wall clock does not.
		if gap := max(now.Sub(m.lastTick), now.Round(0).Sub(m.lastTick)); gap >= tick {
			m.lastTick = now
			if gap >= sleepGap {
				m.wakeUp()
			}
			m.checkSessions(now)
			if m.cfg.Tick != nil {
				m.cfg.Tick()
			}
		}
		if !m.gossip.recheck.IsZero() && !now.Before(m.gossip.recheck) {
			m.gossip.recheck = time.Time{}
			m.checkSessions(now)
		}
		next, missing := earlier(m.gossip.recheck, m.lastTick.Add(tick)), m.rota.missesAny()
		m.mu.Unlock()
		if missing {
			next = earlier(m.dialDue(), next)
		}
		timer.Reset(time.Until(next))
	}
}

// dialDue starts the rounds that are due, unless the process is short of CPU. It returns when to call again, or zero.
func (m *Mesh) dialDue() time.Time {
	if wait := m.cfg.Gate.Try(pace.ToMembers); wait > 0 {
		return time.Now().Add(wait)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rota.dialDue(time.Now())
}

// Woke says that the machine has been asleep. The loop would notice only at its next tick,
// and a short sleep not at all.
func (m *Mesh) Woke() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	if m.lastTick = time.Now(); m.cfg.Moved != nil {
		m.cfg.Moved()
	}
	m.wakeUp()
}

// wakeUp starts afresh. The peers gave up on our sessions while we slept, and
// the log may have changed, so none of them may carry another byte.
func (m *Mesh) wakeUp() {
	m.cfg.Logger.Info("woke from sleep; reconnecting")
	m.gossip.newRun()
	if m.hub != nil {
		m.hub.Redial()
	}
	for _, p := range m.roster.peers {
		p.near, p.expected = false, true
		p.stopDials()
		m.drop(p, errSlept)
	}
	m.rota.hurryAll()
	if m.beacon != nil {
		m.beacon.Ask()
	}
}

func (m *Mesh) checkSessions(now time.Time) {
	for _, p := range m.roster.peers {
		s := p.session
		if s == nil {
			continue
		}
		if s.spare && now.Sub(s.began) >= spareGrace && m.hub.Attached() != "" {
			s.spare = false
			m.followHub(p)
		}
		silence := s.check(now)
		if s.confirmed() {
			p.alive = now.Add(-silence - tick) // a sign of life is dated to the tick after it
		}
		if m.reconsider(p); p.online() {
			p.pingOthers(m.port, now)
			m.tryTCP(p, now)
		}
		if silence >= deadAfter {
			m.drop(p, errSilent)
		} else if !p.wanted && now.Sub(s.began) >= strangerTime && !s.conn.Busy(tick/2) {
			s.conn.Close()
		}
	}
}

// earlier returns the earlier of two times, of which the first may be unset.
func earlier(a, b time.Time) time.Time {
	if !a.IsZero() && a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
