package ignored

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/withhold"
	"lockbox/internal/rules/young"
)

// clockSlack is how much older than its making a file's time must be to have been set by its program.
const clockSlack = 10 * time.Millisecond

// keptTemporaries allows for a lock file and the target itself, which a program may begin after its temporary file.
const keptTemporaries = 4

// A minder is the shared replica's Minder. It tells package young what programs do. No other lock is
// taken while its own is held.
type minder struct {
	rules *rulebook
	now   func() time.Time
	wake  chan struct{}

	// ignores is set once a file has been begun that is to be ignored with no rule.
	ignores atomic.Bool
	// stuck is why the last release has failed, if it has.
	stuck atomic.Pointer[error]

	mu     sync.Mutex
	copies young.Tracker
	states map[order.Program]func() young.State
	// begun has the entries that programs have begun, and not saved.
	begun map[slot]begun
	notes recent[slot, note]
	// temporaries has the last few files that each program has begun, and that wait in case they become ignored.
	temporaries recent[order.Program, []begun]
	// spent has the versions that are yet to be recalled: see spent.go.
	spent causal.Set
	// heirs has the new files that are the last names of synced ones. No rule takes them.
	heirs recent[folder.FileID, bool]
	// covered has what each copy has made that the rules covered at the time. Those that
	// it brings may ask for some.
	covered map[withhold.Batch]*covered
}

type covered struct {
	// before has the paths by their programs. They move to ruled if rules come while that is running.
	before map[order.Program][]string
	ruled  []string
}

type begun struct {
	young.Entry
	at    time.Time
	state func() young.State // nil for an entry that never waits
	batch withhold.Batch
	// temporary says that it waits only to be renamed.
	temporary bool
	// guarded is Announce's answer. The tracker hears of it only once the file has a version, so nothing else waits for a lock file.
	guarded bool
}

// A note is what is known of the file at a name, besides what the rules say.
type note uint8

const (
	// staysSynced is the next version of a synced file, though it has been made anew.
	staysSynced note = 1 + iota
	// suspect may hold an ignored file's bytes. If it is deleted before it has left, it never does.
	suspect
	// standIn is written under a temporary name, to become an ignored file.
	standIn
)

func newMinder(rules *rulebook) *minder {
	return &minder{
		rules: rules, now: rules.sides.shared.Now, wake: make(chan struct{}, 1),
		states: map[order.Program]func() young.State{},
		begun:  map[slot]begun{}, covered: map[withhold.Batch]*covered{},
	}
}

func (m *minder) begin(b begun, n note) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b.at = m.now(); b.state != nil {
		m.track(&b)
	}
	if len(m.begun) >= keptNames { // A save that has replaced another device's file leaves its entry here.
		maps.DeleteFunc(m.begun, func(_ slot, old begun) bool { return !m.copies.Goes(old.batch) && !old.guarded })
	}
	at := slot{b.Dir, b.Name}
	m.begun[at] = b
	if n == standIn {
		m.ignores.Store(true)
	}
	if n != m.notes.get(at) {
		m.notes.put(at, n)
	}
}

// track needs the lock.
func (m *minder) track(b *begun) {
	idle := m.copies.Idle()
	b.batch = m.copies.Begin(b.Entry, m.now())
	if b.batch == 0 {
		return
	}
	m.states[b.By], b.temporary = b.state, m.copies.IsSave(b.batch)
	if b.MayBeTemporary {
		last := slices.DeleteFunc(m.temporaries.get(b.By), func(old begun) bool { return old.Place == b.Place })
		m.temporaries.put(b.By, append(last[max(len(last)+1-keptTemporaries, 0):], *b))
	}
	if idle {
		m.Wake()
	}
}

// Sort implements replica.Minder.
func (m *minder) Sort(by order.Program, made *folder.Meta) (withhold.Batch, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := slot{made.Parent, made.Name}
	b := m.begun[at]
	delete(m.begun, at)
	switch {
	case m.notes.get(at) == staysSynced:
		return 0, true
	case by == 0:
		return 0, false
	case b.state == nil:
		return m.copies.BatchIn(made.Parent), false
	}
	if made.Kind == folder.File && made.MTime < b.at.Add(-clockSlack).UnixNano() { // It has its original's time.
		b.Copied = true
		m.copies.Confirm(b.batch)
	}
	b.Guarded = b.guarded
	if b.temporary && (b.Copied || b.Guarded) || !m.copies.Goes(b.batch) {
		m.vacate(at)
		b.InEmpty = b.batch != 0 && !b.temporary // It has been open for longer than a rest.
		m.track(&b)
	}
	if b.Guarded {
		m.copies.AwaitRename(b.batch, b.at, m.now())
	}
	if made.Kind == folder.Dir {
		m.copies.MadeDir(b.batch, made.Dir)
	}
	if c := m.covered[b.batch]; c != nil && made.Name == ignore.FileName {
		for maker, paths := range c.before {
			if m.copies.Follows(maker) {
				c.ruled = append(c.ruled, paths...)
			}
		}
		clear(c.before)
	}
	return b.batch, false
}

// Gather implements replica.Minder.
func (m *minder) Gather(by order.Program) withhold.Batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copies.Gather(by, m.now())
}

// Brief implements replica.Minder.
func (m *minder) Brief(batch withhold.Batch) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copies.Brief(batch)
}

// Rules implements replica.Minder.
func (m *minder) Rules() []byte { return m.rules.currentDigest() }

// Wake implements replica.Minder.
func (m *minder) Wake() { pace.Poke(m.wake) }

// fills reports whether a copy is filling a directory, and whether a program has a part in any.
func (m *minder) fills(dir folder.DirID, by order.Program) (filled, copying bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copies.BatchIn(dir) != 0, m.copies.Follows(by)
}

// about returns a name's note, and whether the entry that has been begun there is to be withheld.
func (m *minder) about(at slot) (n note, waits bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes.get(at), m.begun[at].batch != 0
}

func (m *minder) begunAt(at slot) begun {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.begun[at]
}

// isOver reports whether any copy that an entry was part of has ended.
func (m *minder) isOver(b begun) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.copies.Goes(b.batch) && m.now().Sub(b.at) >= young.RestTime
}

func (m *minder) note(at slot, n note) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notes.put(at, n)
}

func (m *minder) keep(heirs []folder.FileID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range heirs {
		m.heirs.put(id, true)
	}
}

// keeps reports whether a new file takes the place of a synced one.
func (m *minder) keeps(v *folder.Version) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes.get(slot{v.Parent, v.Name}) == staysSynced || m.heirs.get(v.File)
}

// ignored is called when an entry has been saved on the private side. path is empty unless a rule
// alone has put it there.
func (m *minder) ignored(at slot, path string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range m.temporaries.get(m.begun[at].By) { // It may have been copied from one, as LibreOffice does.
		if from := (slot{b.Dir, b.Name}); from != at && m.copies.Goes(b.batch) && m.notes.get(from) == 0 {
			m.notes.put(from, suspect)
		}
	}
	if b := m.begun[at]; b.batch != 0 && path != "" {
		if m.covered[b.batch] == nil {
			m.covered[b.batch] = &covered{before: map[order.Program][]string{}}
		}
		c := m.covered[b.batch]
		c.before[b.By] = append(c.before[b.By], path)
	}
	delete(m.begun, at)
}

func (m *minder) gone(at slot, isDir bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.begun, at)
	m.vacate(at)
	if _, isLog := ignore.DatabaseOf(at.name); !isLog || isDir {
		m.copies.Removed(at.dir, isDir)
	}
	if m.notes.get(at) == standIn {
		m.notes.put(at, 0)
	}
}

// renamed is called once a file has left a name.
func (m *minder) renamed(at slot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.vacate(at)
}

// vacate needs the lock.
func (m *minder) vacate(at slot) {
	if m.copies.Vacated(order.Place{Dir: at.dir, Name: at.name}) {
		m.Wake()
	}
}

// look asks how the programs stand, and ends the copies that are over.
func (m *minder) look() {
	m.mu.Lock()
	maps.DeleteFunc(m.states, func(by order.Program, _ func() young.State) bool { return !m.copies.Asks(by) })
	ask := maps.Clone(m.states)
	m.mu.Unlock()
	states := map[order.Program]young.State{}
	for by, state := range ask {
		states[by] = state()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for by, state := range states {
		m.copies.See(by, state, m.now())
	}
	m.copies.Review(m.now())
}

// busy reports whether a batch must go on waiting. hurried says that its user wants all to be sent.
func (m *minder) busy(batch withhold.Batch, hurried bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copies.Busy(batch) && (!hurried || m.copies.Insists(batch))
}

func (m *minder) hurry() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.copies.Hurry()
}

func (m *minder) endGatherings() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.copies.EndGatherings()
}

func (m *minder) idle() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copies.Idle()
}

// takeCovered returns the covered paths of the batches that are not busy.
func (m *minder) takeCovered(all bool) (paths []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for batch, c := range m.covered {
		if all || !m.copies.Busy(batch) {
			paths, c.ruled = append(paths, c.ruled...), nil
		}
		if !m.copies.Goes(batch) {
			delete(m.covered, batch)
		}
	}
	slices.Sort(paths)
	return paths
}
