package vault

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

const (
	marksFile = "marks"
	maxGaps   = 64
	maxMark   = 256 // bytes
)

// A gap lies between one run's last mark and the next run's first.
type gap struct {
	_        struct{} `cbor:",toarray"`
	From, To share.Time
}

// history is what the file of marks holds.
type history struct {
	_    struct{} `cbor:",toarray"`
	Era  int64    // changes with each rollback that is found
	Last share.Time
	Gaps []gap
	Of   map[org.Key]share.Signed[share.Mark]
}

// Marks are those that a hub has made, and been given. They are safe for concurrent use.
type Marks struct {
	fsys   disk.FS
	key    ed25519.PrivateKey
	saving sync.Mutex // so that a disk which hangs holds up no reader

	mu      sync.Mutex
	history history
	latest  share.Signed[share.Mark] // on disk
}

// OpenMarks reads those in a hub's home. A damaged file counts as absent.
func OpenMarks(fsys disk.FS, key ed25519.PrivateKey) (*Marks, error) {
	m := &Marks{fsys: fsys, key: key}
	data, err := disk.ReadFile(fsys, marksFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if ok, err := unseal(data, &m.history); err != nil {
		return nil, err
	} else if ok {
		m.history.Gaps = append(m.history.Gaps[max(0, len(m.history.Gaps)-maxGaps):], gap{From: m.history.Last, To: math.MaxInt64})
	} else {
		m.history = history{Of: map[org.Key]share.Signed[share.Mark]{}}
	}
	return m, nil
}

// Advance makes a new mark, and saves those of the listed hubs.
func (m *Marks) Advance(list *org.HubList) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	h := &m.history
	h.Last = max(h.Last+1, share.At(time.Now()))
	if n := len(h.Gaps); n > 0 {
		h.Gaps[n-1].To = min(h.Gaps[n-1].To, h.Last)
	}
	maps.DeleteFunc(h.Of, func(hub org.Key, _ share.Signed[share.Mark]) bool { return !list.IsHub(hub) })
	data, mark := seal(h), share.Sign(share.Mark{Hub: org.KeyOf(m.key), Time: h.Last}, m.key)
	m.mu.Unlock()
	if err := disk.WriteFile(m.fsys, marksFile, data); err != nil {
		return fmt.Errorf("write a mark: %w", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.latest = mark
	return nil
}

// Show returns this hub's latest mark, and the one that it keeps for another.
func (m *Marks) Show(hub org.Key) (mine, theirs share.Signed[share.Mark]) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest, m.history.Of[hub]
}

// Keep takes another hub's mark. That hub must have seen the one before.
func (m *Marks) Keep(hub org.Key, mark share.Signed[share.Mark]) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(mark) > 0 && len(mark) <= maxMark {
		m.history.Of[hub] = mark
	}
}

// Check takes back one of this hub's marks, and reports whether it shows a
// rollback. Every piece is then in doubt, and Advance makes that last.
func (m *Marks) Check(signed share.Signed[share.Mark]) (rolledBack bool) {
	mark, _ := signed.Peek() // What is malformed lies in no gap.
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.history.Gaps, func(g gap) bool { return g.From < mark.Time && mark.Time < g.To })
	if i < 0 || mark.Hub != org.KeyOf(m.key) {
		return false
	}
	if _, err := signed.Open(); err != nil {
		return false
	}
	m.history.Era, m.history.Gaps = rand.Int64(), slices.Delete(m.history.Gaps, i, i+1)
	return true
}

// Era is for New.
func (m *Marks) Era() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.history.Era
}
