package ignored

import (
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
)

// recentTime is the age from which another device's removal of rules is no longer news.
// That device's clock says how old it is.
const recentTime = time.Minute

// A gap is a time in which a directory's rules are missing, and may be about to be written
// again: git, tar and editors all save by taking a file away and making another. If they come
// back, the last ones have held throughout, and otherwise none have. A new file whose side
// depends on that is held: it is on the private side until the gap closes.
type gap struct {
	last  level
	taken Entry
	// due is when it lapses, if the device that took the rules then has nothing more to tell.
	due time.Time
	by  circle.DeviceID // zero if nobody is to be asked
	// aside is set while the rules are where an editor puts them to save. It then does not lapse.
	aside atomic.Bool
	// away says that git has put them away until it is back on another commit. That is like aside.
	away bool

	asked *replica.Receipt // only closeLapsed uses it
	// askedLate is how long after due that device was last asked, as a time.Duration.
	askedLate atomic.Int64
	// disputed has the paths at which files are to be held, and held those files, by the ending that sends them.
	disputed map[string]ending
	held     [2]Selection
}

// An ending is how a gap closes.
type ending int

const (
	returned ending = iota
	lapsed
)

// gaps remembers the last rules of each shared directory, and knows which are missing.
type gaps struct {
	sides *sides
	// release is given what a gap has held. It is called under the replicas' locks.
	release func(Selection)

	closing sync.Mutex

	mu   sync.Mutex // also for the gaps' disputed and held
	last map[folder.DirID]level
	open map[folder.DirID]*gap
	// takenAt is when a program here last took a file that may have held rules from its
	// name. What a command takes is gone at once.
	takenAt time.Time
	// visitor is the last program that was about to leave its commit for a time, and awayAt when it took rules.
	visitor order.Program
	awayAt  time.Time
}

func (g *gaps) programTakes(by order.Program) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.takenAt = g.sides.shared.Now(); by != 0 && by == g.visitor {
		g.awayAt = g.takenAt
	}
}

// Visits says that a program is putting another commit in place for a time. Rules that it
// deletes are not gone, however long they stay away.
func (s *Store) Visits(by order.Program) {
	g := s.rules.gaps
	g.mu.Lock()
	defer g.mu.Unlock()
	g.visitor = by
}

// see takes in what a directory's rules are now, and returns its gap if it has one.
func (g *gaps) see(t *folder.Tree, dir folder.DirID, l *level) *gap {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !l.missing() {
		g.last[dir] = *l
		g.close(dir, returned)
	} else if last, had := g.last[dir]; had {
		delete(g.last, dir)
		now := g.sides.shared.Now()
		p := &gap{last: last, taken: last.file, due: now.Add(vacancyTime), disputed: map[string]ending{}}
		if len(l.via) > 0 { // The link is still there.
			p.taken = last.sources[0].Entry
		}
		by, at := p.trace(t)
		own := by == g.sides.shared.Self()
		if p.away = own && !g.awayAt.IsZero() && g.awayAt.Equal(g.takenAt); p.away {
			p.aside.Store(true)
		}
		if !own && now.Sub(time.Unix(0, at)) < recentTime {
			p.by = by
		}
		if !own || now.Sub(g.takenAt) < vacancyTime {
			g.open[dir] = p
		}
	}
	return g.open[dir]
}

// trace sets aside, and returns who has moved or deleted the rules and when, if history says.
func (p *gap) trace(t *folder.Tree) (by circle.DeviceID, at int64) {
	to, moved := t.PathOf(p.taken.Object())
	if p.aside.Store(p.away || moved && slices.Contains(ignore.Originals(path.Base(to)), p.taken.Name)); moved {
		now, _ := t.Lookup(to)
		return now.Author, now.Time
	} else if v := t.Get(p.taken.Dot); v != nil {
		if v = t.Get(v.ReplacedBy()); v != nil {
			return v.Author, v.Time
		}
	}
	return by, 0
}

// close needs the lock.
func (g *gaps) close(dir folder.DirID, end ending) {
	if p := g.open[dir]; p != nil && !p.held[end].empty() {
		g.release(p.held[end])
	}
	delete(g.open, dir)
}

// all returns the open gaps.
func (g *gaps) all() map[folder.DirID]*gap {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.open) == 0 {
		return nil
	}
	return maps.Clone(g.open)
}

// closeLapsed ends the gaps whose rules are gone for good.
func (g *gaps) closeLapsed() {
	g.closing.Lock()
	defer g.closing.Unlock()
	for dir, p := range g.all() {
		over := !g.sides.shared.Now().Before(p.due) && g.heardOut(p)
		_ = g.sides.view(func(t trees) error { // A device that has stopped sends nothing.
			_, shown := t.levelOf(dir, g)
			g.mu.Lock()
			defer g.mu.Unlock()
			if p.trace(t.shared); !shown { // What a build has left there must not bring the directory back.
				delete(g.open, dir)
			} else if over && !p.aside.Load() && g.open[dir] == p {
				g.close(dir, lapsed)
			}
			return nil
		})
	}
}

// giveWay is for a user who sends files. It ends the gaps that wait for git, whose files stay
// ignored. It also drops the last rules of deleted directories: sending a file would bring its
// directory back without them, and so open a gap that holds that very file.
func (g *gaps) giveWay() {
	_ = g.sides.viewOf(Shared, func(t *folder.Tree) error { // A device that has stopped sends nothing.
		g.mu.Lock()
		defer g.mu.Unlock()
		maps.DeleteFunc(g.open, func(_ folder.DirID, p *gap) bool { return p.away })
		maps.DeleteFunc(g.last, func(dir folder.DirID, _ level) bool {
			_, shown, _ := t.DirPath(dir)
			return !shown
		})
		return nil
	})
}

// heardOut reports whether the device that took the rules has since given all that it has. A
// link that has dropped looks alive for many seconds, so only an answer shows that.
func (g *gaps) heardOut(p *gap) bool {
	r := g.sides.shared
	online := func() bool {
		return slices.ContainsFunc(r.Status().Peers, func(peer replica.PeerStatus) bool { return peer.ID == p.by })
	}
	if !r.Log().Live(p.by) {
		return true
	} else if !online() {
		p.asked = nil
		return false
	} else if p.asked == nil {
		p.asked = r.HeaderBarrier()
		p.askedLate.Store(int64(r.Now().Sub(p.due)))
	}
	_, answered := r.Reached(p.asked, replica.Synced)
	return answered && online()
}

// dispute notes that a file which is made at a path is to be held, if r disputes it.
func (g *gaps) dispute(r ruling, name string, isDir bool) {
	if r.disputes(name, isDir) {
		covered := r.last.Cover(name, isDir) // It may take the replicas' locks, which come first.
		g.mu.Lock()
		defer g.mu.Unlock()
		if r.gap.disputed[name] = returned; covered {
			r.gap.disputed[name] = lapsed
		}
	}
}

// made holds a new entry of the private side, if that is in dispute.
func (g *gaps) made(e *Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.open {
		if end, ok := p.disputed[e.Path]; ok {
			delete(p.disputed, e.Path)
			p.held[end].add(e)
		}
	}
}

func (g *gaps) holds(p *gap) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !p.held[lapsed].empty()
}
