package mesh

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// Two machines with one key
//
// A run that has ended never greets again. So a member whose earlier runs keep coming
// back is running twice, as after a disk was cloned. Each copy would throw the other
// out at once, so they are made to take turns, and both are told.

const (
	// cloneTurn is how long one copy keeps the session.
	cloneTurn = 10 * time.Second
	// cloneMemory is how long after the last sign a member still counts as cloned.
	cloneMemory = time.Minute
	// cloneSigns is more than the one greeting that can be on its way as a run ends.
	cloneSigns = 2
	keptRuns   = 8
)

// cloneNote tells a device that it has a clone. Config.Hear gets no message that starts so.
var cloneNote = []byte{asideMark, asideMark}

// runs is the order in which a member's runs have greeted.
type runs struct {
	seen   []uint64 // the latest last
	signs  int
	signAt time.Time
}

func (r *runs) greeted(run uint64, now time.Time) {
	i := slices.Index(r.seen, run)
	if i >= 0 && i < len(r.seen)-1 {
		if now.Sub(r.signAt) >= cloneMemory {
			r.signs = 0
		}
		r.signs, r.signAt = r.signs+1, now
	}
	r.seen = append(slices.DeleteFunc(r.seen, func(old uint64) bool { return old == run }), run)
	r.seen = r.seen[max(0, len(r.seen)-keptRuns):]
}

func (r *runs) cloned(now time.Time) bool {
	return r.signs >= cloneSigns && now.Sub(r.signAt) < cloneMemory
}

// outOfTurn reports whether a greeting comes from one copy while another has its turn.
func (p *peer) outOfTurn(n *note, now time.Time) bool {
	s := p.session
	return p.runs.cloned(now) && s.confirmed() && s.working() && s.last.Run != n.Run && now.Sub(s.began) < cloneTurn
}

// noteRun is called with the greeting of a session that has been adopted.
func (m *Mesh) noteRun(p *peer, n *note) {
	now := time.Now()
	was := p.runs.cloned(now)
	if p.runs.greeted(n.Run, now); p.wanted && p.runs.cloned(now) {
		if p.session.conn.Note(cloneNote); !was {
			m.cfg.Logger.Warn("two machines are running with one member's key", "peer", p.id)
		}
	}
}

// Cloned returns the devices, this one included, that have lately run on two machines at once.
func (m *Mesh) Cloned() (ids []circle.DeviceID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.toldOfClone) < cloneMemory {
		ids = append(ids, m.roster.self)
	}
	for _, p := range m.roster.peers {
		if p.wanted && p.runs.cloned(time.Now()) {
			ids = append(ids, p.id)
		}
	}
	slices.SortFunc(ids, circle.Compare)
	return ids
}
