// Package young says which new files wait at the gate out, and for how long. A copy may bring its
// ignore rules last, and nothing tells a copy from other work. So whatever programs make in a new or
// empty tree waits until they have finished. The package does no I/O, and reads no clock.
package young

import (
	"slices"
	"time"

	"lockbox/internal/rules/order"
	"lockbox/internal/rules/withhold"
)

const (
	// RestTime is how long the programs of a copy must make nothing for it to be over.
	RestTime = 10 * time.Second
	// LoneTime takes its place while there is at most one file. That leaves time to send it within a second.
	LoneTime = 700 * time.Millisecond
	// LingerTime is how long a copy outlasts its programs, while the script that started the first is
	// running. That may start one for each file.
	LingerTime = 250 * time.Millisecond
	// IdleTime ends a copy whose pauses add up to it, or a recorder's files would never be synced. It does not end one
	// that is known to be unfinished.
	IdleTime = 5 * time.Minute
	// workBytes is how much a file must grow to count as work. A log grows more slowly.
	workBytes = 64 << 10
)

// An Entry is a file, link or directory that a program has begun to make.
type Entry struct {
	order.Place
	By    order.Program
	IsDir bool
	// InEmpty says that its directory has no file, however deep.
	InEmpty bool
	// Copied says that it is known to be part of a copy, wherever it is.
	Copied bool
	// MayBeCopied has it wait as it would in an empty directory.
	MayBeCopied bool
	// Suspect says that it may hold the bytes of an ignored file.
	Suspect bool
	// MayBeTemporary says that a rename could make it an ignored file, and Anew that it was made as mkstemp does.
	MayBeTemporary, Anew bool
	// Guarded says that only its owner may read it, as with mkstemp, or that it is beside an ignored file.
	Guarded bool
	// ByCopier says that its program ends when it has copied all: see EndsWithCopy.
	ByCopier bool
}

// A State is how a program and its latest file stand.
type State struct {
	Ended, Open bool
	// Scripted says that the program which started it is still running.
	Scripted bool
	Size     int64
}

// A copying is the work of the programs that fill some young directories.
type copying struct {
	batch    withhold.Batch
	dirs     map[order.Dir]bool
	programs map[order.Program]*progress
	// first is the program that began it, and scripted is from that one's State.
	first    order.Program
	scripted bool
	// entries counts what it has made and not removed, and most is the most that it has had. So a
	// journal that comes and goes is no work.
	entries, most int
	files         int
	// certain says that it is no lone save, however few its files.
	certain bool
	// due says that its files need not wait, though it is not over.
	due bool
	// renaming says that a guarded file has only just been closed, and has until renameBy to be renamed.
	renaming bool
	renameBy time.Time
	// workedAt is when it last gained an entry or workBytes, and aliveAt when a program was last running.
	workedAt, aliveAt time.Time
	// filledAt is when a program that makes files was last running.
	filledAt time.Time
	// moved says that it has gained anything at all since lookedAt.
	moved    bool
	lookedAt time.Time
	idle     time.Duration
}

type progress struct {
	State
	// makesFiles says that it has made more than directories.
	makesFiles bool
	copier     bool
	counted    int64 // the size that last counted as work
}

// A Tracker follows the copies that are under way. The zero Tracker knows of none. It is not safe
// for concurrent use.
type Tracker struct {
	copies     []*copying
	saves      []*saving
	gatherings []gathering
	begun      withhold.Batch
}

func (t *Tracker) find(is func(*copying) bool) *copying {
	if i := slices.IndexFunc(t.copies, is); i >= 0 {
		return t.copies[i]
	}
	return nil
}

func (t *Tracker) in(dir order.Dir) *copying {
	return t.find(func(c *copying) bool { return c.dirs[dir] })
}

func (t *Tracker) of(by order.Program) *copying {
	return t.find(func(c *copying) bool { return c.programs[by] != nil })
}

// BatchIn returns the batch of the copy that is filling a directory, or zero.
func (t *Tracker) BatchIn(dir order.Dir) withhold.Batch {
	if c := t.in(dir); c != nil {
		return c.batch
	}
	return 0
}

// Begin notes an entry, and returns the batch in which it is to wait, or zero.
func (t *Tracker) Begin(e Entry, now time.Time) withhold.Batch {
	host := t.in(e.Dir)
	isWork := host != nil || e.IsDir || e.InEmpty || e.Copied || e.MayBeCopied
	if !isWork && !e.Suspect && e.MayBeTemporary {
		return t.beginSaving(e, now)
	} else if !isWork && !e.Suspect {
		return 0
	}
	c := t.of(e.By)
	if c == nil {
		c = host
	}
	if c == nil {
		c = t.begin(now)
		c.first = e.By
	}
	last := c.programs[e.By]
	c.programs[e.By] = &progress{State: State{Open: !e.IsDir}, makesFiles: !e.IsDir || last != nil && last.makesFiles, copier: e.ByCopier}
	c.aliveAt, c.due = now, false
	c.certain = c.certain || e.Copied || e.Suspect
	if e.InEmpty {
		c.dirs[e.Dir] = true
	}
	if isWork {
		c.add(e.IsDir, now)
	}
	if host != nil && host != c { // The rules for its files may come from this program.
		host.programs[e.By] = &progress{makesFiles: true, copier: e.ByCopier}
		host.add(e.IsDir, now)
	}
	return c.batch
}

func (t *Tracker) begin(now time.Time) *copying {
	t.begun++
	c := &copying{
		batch: withhold.Apart + t.begun, workedAt: now, lookedAt: now,
		dirs: map[order.Dir]bool{}, programs: map[order.Program]*progress{},
	}
	t.copies = append(t.copies, c)
	return c
}

func (c *copying) add(isDir bool, now time.Time) {
	if !isDir {
		c.files++
	}
	c.entries++
	if c.entries > c.most {
		c.most, c.workedAt, c.moved = c.entries, now, true
	}
}

// Goes reports whether a batch's copy is under way.
func (t *Tracker) Goes(batch withhold.Batch) bool {
	return t.with(batch) != nil || t.IsSave(batch)
}

func (t *Tracker) with(batch withhold.Batch) *copying {
	return t.find(func(c *copying) bool { return c.batch == batch })
}

// MadeDir gives the id of a directory that a batch's copy has made.
func (t *Tracker) MadeDir(batch withhold.Batch, id order.Dir) {
	if c := t.with(batch); c != nil {
		c.dirs[id] = true
	}
}

// Removed notes that an entry of a directory has been deleted, or renamed over.
func (t *Tracker) Removed(dir order.Dir, isDir bool) {
	if c := t.in(dir); c != nil {
		c.entries--
		if !isDir {
			c.files--
		}
	}
}

// RemovedDir ends the copy whose last directory has been deleted. It was a save by way of a temporary one.
func (t *Tracker) RemovedDir(id order.Dir) {
	t.copies = slices.DeleteFunc(t.copies, func(c *copying) bool {
		had := c.dirs[id]
		delete(c.dirs, id)
		return had && len(c.dirs) == 0 && !c.certain
	})
}

// Follows reports whether a program has a part in any copy.
func (t *Tracker) Follows(by order.Program) bool { return t.of(by) != nil }

// Asks reports whether See is to be told of a program.
func (t *Tracker) Asks(by order.Program) bool {
	return t.find(func(c *copying) bool { return c.first == by || c.programs[by] != nil }) != nil ||
		t.saving(func(s *saving) bool { return s.by == by }) != nil
}

// See takes in how a program stands.
func (t *Tracker) See(by order.Program, s State, now time.Time) {
	for _, save := range t.saves {
		if save.by == by {
			save.see(s, now)
		}
	}
	for _, c := range t.copies {
		if by == c.first {
			c.scripted = s.Scripted
		}
		p := c.programs[by]
		if p == nil {
			continue
		}
		c.aliveAt = now
		c.moved = c.moved || s.Size > p.Size
		if s.Size >= p.counted+workBytes {
			p.counted, c.workedAt = s.Size, now
		}
		p.State = s
		if s.Ended && !s.Open {
			delete(c.programs, by)
		}
	}
}

func (c *copying) lone() bool { return c.files <= 1 && !c.certain }

func (c *copying) writing() bool {
	for _, p := range c.programs {
		if p.Open {
			return true
		}
	}
	return false
}

// unfinished reports whether more is known to be coming, however long it stalls.
func (c *copying) unfinished() bool {
	for _, p := range c.programs {
		if p.copier && !p.Ended && !c.lone() {
			return true
		}
	}
	return false
}

// Unfinished reports whether some copy is known to have more to come.
func (t *Tracker) Unfinished() bool { return t.find((*copying).unfinished) != nil }

// Insists reports whether a busy batch must wait even if its user asks for a sync.
func (t *Tracker) Insists(batch withhold.Batch) bool {
	c := t.with(batch)
	return c != nil && (c.unfinished() || c.renaming) || t.IsSave(batch)
}

// Brief reports whether a batch is about to be due, unless its copy goes on.
func (t *Tracker) Brief(batch withhold.Batch) bool {
	c := t.with(batch)
	if s := t.savingWith(batch); s != nil {
		return s.openAt.Sub(s.beganAt) < LoneTime
	}
	return c == nil || c.lone() || len(c.programs) == 0
}

// Idle reports whether no copy is under way.
func (t *Tracker) Idle() bool { return len(t.copies)+len(t.saves)+len(t.gatherings) == 0 }

// Confirm says that a batch's files are part of a copy.
func (t *Tracker) Confirm(batch withhold.Batch) {
	if c := t.with(batch); c != nil {
		c.certain, c.due = true, false
	}
}

// AwaitRename gives a copy's program time to rename a guarded file that it has just closed. One that has been open
// for long has used up the copy's own wait, and a sync may be waiting for its close.
func (t *Tracker) AwaitRename(batch withhold.Batch, began, now time.Time) {
	if c := t.with(batch); c != nil && now.Sub(began) >= LoneTime/2 {
		c.renameBy, c.renaming, c.due = now.Add(LoneTime), true, false
	}
}

// Busy reports whether a batch must go on waiting.
func (t *Tracker) Busy(batch withhold.Batch) bool {
	c := t.with(batch)
	return c != nil && !c.due || t.IsSave(batch) || t.gathers(batch)
}

// Review forgets the copies that are over.
func (t *Tracker) Review(now time.Time) {
	t.gatherings = slices.DeleteFunc(t.gatherings, func(g gathering) bool { return !now.Before(g.ends) })
	mayLinger := len(t.saves) <= mostLingering
	t.saves = slices.DeleteFunc(t.saves, func(s *saving) bool { return s.over(now, mayLinger) })
	t.copies = slices.DeleteFunc(t.copies, func(c *copying) bool {
		if !c.moved {
			c.idle += now.Sub(c.lookedAt)
		}
		c.moved, c.lookedAt = false, now
		rest := now.Sub(c.workedAt)
		ended := len(c.programs) == 0 && (len(c.dirs) == 0 || !c.scripted || now.Sub(c.aliveAt) >= LingerTime)
		for _, p := range c.programs {
			if p.makesFiles {
				c.filledAt = now
			}
		}
		c.renaming = now.Before(c.renameBy)
		if c.unfinished() || c.renaming && !ended {
			c.due = false
			return false
		}
		// A program that has only made a directory for others to fill is not waited for.
		c.due = rest >= LoneTime && (c.lone() || now.Sub(c.filledAt) >= LoneTime)
		// If a lone file has only stalled, the next ones must still wait.
		return ended || rest >= RestTime || c.idle >= IdleTime || c.due && !c.writing()
	})
}
