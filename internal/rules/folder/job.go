package folder

import (
	"iter"
	"slices"
)

// A step of a Job reads and writes about StepRows rows of the table.
const (
	StepRows = 1024
	// rowsPerVersion is about what it takes to enter a version, or to replace one.
	rowsPerVersion = 20
)

// A Job is work on a Plan that may be of any size, cut into short steps. The Tree may change
// between them, and each step's drafts are meant to be written before it does. So a Job is
// no transaction: like rm -r on a disk, it misses what happens behind it.
//
// The operations that pause for a Job say so. Without one they run to their end.
type Job struct {
	plan *Plan
	next func() (struct{}, bool)
	stop func()
	err  error
}

// abandoned unwinds the work of a Job that is stopped.
type abandoned struct{}

// InSteps returns a Job that does work, which has not begun. The caller must Stop it.
func (p *Plan) InSteps(work func(*Plan) error) *Job {
	j := &Job{plan: p}
	j.next, j.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (abandoned{}) {
				panic(r)
			}
		}()
		began := p.t.rows.Touched()
		p.pacer = func() {
			rows := p.t.rows.Touched() - began
			for i := range p.Drafts {
				rows += rowsPerVersion * (1 + len(p.Drafts[i].Replaces))
			}
			if rows < StepRows {
				return
			} else if !yield(struct{}{}) {
				panic(abandoned{})
			}
			began = p.t.rows.Touched()
		}
		j.err = work(p)
	})
	return j
}

// Step does a little more of the work, and moves what that has planned to into.
func (j *Job) Step(into *Plan) (done bool, err error) {
	_, more := j.next()
	p := j.plan
	into.Drafts, into.Subject, into.Replaced, into.Kept = p.Drafts, p.Subject, p.Replaced, p.Kept
	p.Drafts, p.Subject, p.Replaced, p.Kept, p.revived = nil, -1, nil, nil, nil
	return !more, j.err
}

// Stop ends the Job, whether it is done or not. It does not use the Tree.
func (j *Job) Stop() { j.stop() }

// pause may end a step of a Job. Groups, slots and versions from before may then be stale.
func (w View) pause() {
	if w.pacer != nil {
		w.pacer()
	}
}

// endStep is a pause that does end the step.
func (w View) endStep() {
	w.t.rows.Charge(StepRows)
	w.pause()
}

// aside returns a Plan for the same operation, which reports nothing, and whose drafts no step writes.
func (p *Plan) aside() *Plan {
	own := *p
	own.Drafts, own.Kept, own.report = nil, nil, nil
	return &own
}

// namesIn yields in order the names that have rows of a kind in g, and pauses before each.
func (w View) namesIn(g group, kind byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for after := ""; ; w.pause() {
			names, upTo := w.t.namePage(g, kind, after)
			for _, name := range names {
				if w.pause(); !yield(name) {
					return
				}
			}
			if after = upTo; after == "" {
				return
			}
		}
	}
}

const pageSize = 64

// namePage returns the next few of those names after one, and how far it has looked unless
// that is to the end. The last may have no rows.
func (t *records) namePage(g group, kind byte, after string) (names []string, upTo string) {
	nameOf := func(k string) string {
		if k = k[1+len(DirID{}):]; kind != nameRows {
			return k[:len(k)-1-dotKeySize]
		}
		return k
	}
	for _, d := range g {
		prefix := key(kind, d.id[:])
		keys, last := t.rows.Page(prefix, prefix+after+"\x01", pageSize)
		for _, k := range keys {
			names = append(names, nameOf(k))
		}
		if last != "" && (upTo == "" || nameOf(last) < upTo) {
			upTo = nameOf(last)
		}
	}
	if upTo != "" {
		names = append(slices.DeleteFunc(names, func(name string) bool { return name > upTo }), upTo)
	}
	slices.Sort(names)
	return slices.Compact(names), upTo
}

// subdirs yields in order the names of g's subdirectories, with deleted those that have gone
// too. It pauses before each.
func (w View) subdirs(g group, deleted bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		names := g.dirNames(subsOf)
		if deleted {
			names = append(names, g.dirNames(goneOf)...)
			slices.Sort(names)
		}
		for _, name := range slices.Compact(names) {
			w.t.rows.Charge(1) // Directories are in memory.
			if w.pause(); !yield(name) {
				return
			}
		}
	}
}
