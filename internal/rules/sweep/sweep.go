// Package sweep finds the last sweep of a directory: the deletions that a user made as one act,
// and that restoring the directory takes back. It knows no program and no file's name.
//
// The base of a sweep is one operation, as its author has recorded it. If that deleted the
// directory along with files, it is all. But `find -exec rm` or `rm *; rmdir` is many operations. So
// a sweep also takes in those just before it that did nothing but delete, back to the last save.
// Either way, what was there before the sweep is a state that the directory really had.
package sweep

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

const (
	// maxPause ends an operation. A file manager is one process for weeks.
	maxPause = int64(time.Minute)
	// maxGap is the longest time between two operations of one sweep.
	maxGap = int64(10 * time.Second)
	second = int64(time.Second)
	// oneStep covers the versions of one write, which are dated a nanosecond apart.
	oneStep = int64(time.Millisecond)
)

// A Change is a save or a deletion.
type Change struct {
	Author circle.DeviceID
	causal.Intent
	// Time is by the author's clock, which orders its own changes.
	Time int64
	// Seen is by this device's, which orders those of different authors.
	Seen int64
}

// A Deletion is the end of a file or directory.
type Deletion struct {
	Change
	Dir bool
	// Open says that it could come back: nothing has its name.
	Open bool
	// Own says that the same operation had saved it, as a program does with its lock.
	Own bool
}

type operation struct {
	author circle.DeviceID
	op     uint32
}

func (c *Change) operation() operation { return operation{c.Author, c.Op} }

func (c *Change) after(other *Change) bool {
	return cmp.Or(cmp.Compare(c.Seen, other.Seen), cmp.Compare(c.Time, other.Time)) > 0
}

type moment struct {
	author circle.DeviceID
	second int64
}

type step struct {
	author circle.DeviceID
	number int64
}

type event struct {
	Deletion
	save bool
}

// A Log gathers what history has of a directory and all below it, in any order. The zero Log is empty.
type Log struct {
	events map[moment][]event
	// saves has the times of each operation's saves. They are in order if sorted is set.
	saves  map[operation][]int64
	sorted bool
	// lone has the steps of users' saves that name no operation.
	lone map[step]bool
	// lastSave is a user's last, and lastDeletion anyone's.
	lastSave, lastDeletion Change
}

func (l *Log) add(e event) {
	if l.events == nil {
		l.events, l.saves, l.lone = map[moment][]event{}, map[operation][]int64{}, map[step]bool{}
	}
	at := moment{e.Author, e.Time / second}
	l.events[at] = append(l.events[at], e)
}

// Saved notes that a file got new bytes.
func (l *Log) Saved(c Change) {
	l.add(event{Deletion{Change: c}, true})
	if c.Cause != causal.ByUser {
		return
	}
	if c.Op != 0 {
		l.saves[c.operation()] = append(l.saves[c.operation()], c.Time)
		l.sorted = false
	} else {
		l.lone[step{c.Author, c.Time / oneStep}] = true
	}
	if c.after(&l.lastSave) {
		l.lastSave = c
	}
}

// Deleted notes a deletion.
func (l *Log) Deleted(d Deletion) {
	l.add(event{Deletion: d})
	if d.after(&l.lastDeletion) {
		l.lastDeletion = d.Change
	}
}

// Joins has the saves that were written in one step with a deletion count as its operation's. Those
// of a unit's put name none, and come just before its deletions.
func (l *Log) Joins(c Change) {
	if at := c.Time / oneStep; c.Op != 0 && (l.lone[step{c.Author, at}] || l.lone[step{c.Author, at - 1}]) {
		l.saves[c.operation()], l.sorted = append(l.saves[c.operation()], c.Time), false
	}
}

// Outdates reports whether a deletion's operation has also saved, or a user has saved since.
func (l *Log) Outdates(c Change) bool { return l.saves[c.operation()] != nil || l.lastSave.after(&c) }

// tidies reports whether a deletion is a program's clearing up: of a file that it had saved itself, or just
// after a save, which may have made a journal needless. A deletion before any save is a user's like any other.
func (l *Log) tidies(d *Deletion) bool {
	if !l.sorted {
		for _, times := range l.saves {
			slices.Sort(times)
		}
		l.sorted = true
	}
	times := l.saves[d.operation()]
	i, _ := slices.BinarySearch(times, d.Time-maxPause)
	return d.Own || i < len(times) && times[i] <= d.Time
}

// LastOpen returns the end of the last sweep that has yet to be taken back. pace is called at each event.
//
// A program tidies away its locks and journals, and an undo deletes what is not wanted. Their deletions count
// only if there is no other, and nothing has happened since. But a script that mirrors a directory also saves and
// then deletes. So the very last deletion counts if its program had no lock: to take it back gives a state that was.
// What a restore to a time has deleted comes last of all.
func (l *Log) LastOpen(pace func()) (end Change, ok bool) {
	var meant, latest, rewound *Change
	hadLock := false
	for _, events := range l.events {
		for i := range events {
			pace()
			d := &events[i].Deletion
			if !d.Open {
				continue
			}
			if d.Cause == causal.ByUser && (meant == nil || d.after(meant)) && !l.tidies(d) {
				meant = &d.Change
			}
			if d.Cause == causal.ByRestore && (rewound == nil || d.after(rewound)) {
				rewound = &d.Change
			}
			if d.operation() != l.lastDeletion.operation() {
				continue
			}
			if hadLock = hadLock || d.Own; latest == nil || d.after(latest) {
				latest = &d.Change
			}
		}
	}
	switch {
	case latest != nil && !l.lastSave.after(latest) && (meant == nil || latest.Cause == causal.ByUser && !hadLock && latest.after(meant)):
		return *latest, true
	case meant != nil:
		return *meant, true
	case rewound != nil:
		return *rewound, true
	}
	return end, false
}

// PassedOver returns the deletions since end that were taken for tidying, though their program had not made the file.
// Nothing tells those from a script's mistake.
func (l *Log) PassedOver(end Change, pace func()) map[Change]bool {
	passed := map[Change]bool{}
	for _, events := range l.events {
		for i := range events {
			if pace(); events[i].Open && !events[i].Own && events[i].Cause == causal.ByUser && events[i].after(&end) {
				passed[events[i].Change] = true
			}
		}
	}
	return passed
}

// A Sweep is some deletions by one device.
type Sweep struct {
	ops      map[operation]bool
	from, to int64
}

// Began returns the time of its first deletion, by its author's clock.
func (s *Sweep) Began() int64 { return s.from }

// Has reports whether a deletion is part of s.
func (s *Sweep) Has(c Change) bool {
	return s.ops[c.operation()] && s.from <= c.Time && c.Time <= s.to
}

// EndingAt returns the sweep that ends with a deletion. whole says that this was the deletion of the
// directory itself. pace is called at each event.
func (l *Log) EndingAt(end Change, whole bool, pace func()) Sweep {
	s := Sweep{ops: map[operation]bool{end.operation(): true}, from: end.Time, to: end.Time}
	closed := false // to further operations
	for at := end.Time / second; at >= (s.from-maxPause)/second; at-- {
		events := l.events[moment{end.Author, at}]
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(b.Time, a.Time) })
		for _, e := range events {
			pace()
			op, gap := e.operation(), s.from-e.Time
			member := s.ops[op] && (e.Op != 0 || gap == 0)
			switch {
			case e.Time > end.Time:
			case gap > maxPause, e.save && member && e.Cause == causal.ByUser:
				return s
			case e.save:
				closed = true
			case member, !closed && gap <= maxGap && !l.tidies(&e.Deletion) && e.Cause == end.Cause:
				s.ops[op], s.from = true, e.Time
				closed = closed || whole && !e.Dir && e.Op != 0 && e.Op == end.Op
			}
		}
	}
	return s
}
