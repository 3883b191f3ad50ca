package checkout

import (
	"bytes"

	"lockbox/internal/shell/files"
)

// AlsoUnder has the ledger read the notes that are under another secret, where it has none of its own.
// Release 0.2.0 used one in a home that had joined again.
func (l *Ledger) AlsoUnder(secret []byte) {
	if !bytes.Equal(secret, l.secret) {
		l.former = &Ledger{secret: secret}
	}
}

// findFormer takes such a note for a file's base.
func (m *merge) findFormer(local, at string) {
	if former := m.Ledger.former; former != nil && !m.own {
		k := former.key(local, at)
		if n, own, _, _ := m.Ledger.find(keys{k, k}); own { // Admit has just loaded the notes.
			n.era = m.Ledger.era
			m.base, m.own, m.known, m.former = n, true, true, true
		}
	}
}

// restate puts under the present secret each digest of such a base that fits one of some entries.
func (m *merge) restate(entries ...*files.Entry) {
	for _, e := range entries {
		if e == nil || !m.former {
			continue
		}
		was, now := m.Ledger.former.stateOf(e), m.Ledger.stateOf(e)
		for _, part := range [...][2]int{{0, 12}, {12, 18}, {18, stateSize}} {
			if from, to := part[0], part[1]; bytes.Equal(was[from:to], m.base.state[from:to]) {
				copy(m.base.state[from:to], now[from:to])
			}
		}
	}
}
