package mesh

import (
	"bytes"
	"math"
	"time"

	"lockbox/internal/rules/circle"
)

// asideMark starts a note that is the Mesh's owner's. No CBOR item starts with it.
const asideMark = 0xff

// Say sends a short message to a member's Config.Hear, if there is a session
// with it. It does not block.
func (m *Mesh) Say(id circle.DeviceID, message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.roster.peers[id]; p.online() {
		p.session.conn.Note(append([]byte{asideMark}, message...))
	}
}

// hearAside reports whether a note came from Say, and passes it on if a member sent it.
func (m *Mesh) hearAside(id circle.DeviceID, note []byte) bool {
	if len(note) == 0 || note[0] != asideMark {
		return false
	}
	m.mu.Lock()
	m.followLog(m.cfg.Log()) // The session may have just brought the sender's join, or its removal.
	m.mu.Unlock()
	switch {
	case !m.Online(id):
	case bytes.HasPrefix(note, cloneNote):
		m.mu.Lock()
		defer m.mu.Unlock()
		m.toldOfClone = time.Now()
	case m.cfg.Hear != nil:
		m.cfg.Hear(id, note[1:])
	}
	return true
}

// Contact returns the members that have a session, and the shortest of their
// silences. A sign of life is dated to the first tick or call after it.
func (m *Mesh) Contact() (members []circle.DeviceID, silence time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, silence := time.Now(), math.MaxInt64
	for _, p := range m.roster.peers {
		if p.online() {
			members = append(members, p.id)
		}
		if p.wanted && p.session != nil { // A handshake is a sign of life, a round trip before the greeting.
			silence = min(silence, p.session.check(now))
		}
	}
	return members, silence
}
