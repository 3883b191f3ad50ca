// Package order says which of a device's earlier changes a new one follows. Changes that
// belong together take effect elsewhere in the order in which they were made, so that
// programs such as git find only states that once existed. Package firm
// enforces that. This one does no I/O, and reads no clock.
//
// Changes belong together if one program made them, if they are in one repository, or
// if one's name extends the other's, as mail.idx does mail. A deletion also belongs with the
// earlier changes in its directory. A program's changes pass its saves that will not arrive soon: see SetSlow.
package order

import (
	"iter"
	"strings"

	"lockbox/internal/rules/causal"
)

// Program tells apart the programs that write at one time. Zero is none.
type Program uint64

// Two programs that have no process id.
const (
	// Unseen stands for all the processes that the device cannot tell apart.
	Unseen Program = 1<<32 + iota
	// Mover is the device itself, as it moves ignored files into the shared folder or out of it.
	Mover
)

// Dir is a directory's id.
type Dir = [16]byte

// Place is a name in a directory.
type Place struct {
	Dir  Dir
	Name string
}

// Change is what a version does, as far as order goes.
type Change struct {
	Program Program
	// Repos has the tops of the repositories that it is in.
	Repos []Dir
	// Places has the names that it gives, changes or takes away.
	Places []Place
	// After has the directories whose earlier changes it follows: those that it deletes from,
	// deletes or dates.
	After []Dir
	// Bulk marks a part of one large change, such as an import, that rests on no other part.
	// Only deletions are then ordered, against its directories.
	Bulk bool
	// Destroys says that it takes a file's bytes away, which its program may just have put into another.
	Destroys bool
}

// A key names a group of changes.
type key struct {
	kind    kind
	program Program
	place   Place
}

type kind uint8

const (
	ofProgram kind = iota
	inRepo
	atName
	extending // a name
	inDir
)

// A tail is the changes of a group that no later one of it follows.
type tail struct {
	// last is followed even once it has settled here, since a member may hear of the next
	// change before it hears of that.
	last    causal.Dot
	earlier causal.Set
	// passed has those of a program's that only a change which Destroys will follow.
	passed causal.Set
}

// Tracker remembers the latest changes of each group. The zero Tracker knows of none. It
// is not safe for concurrent use.
type Tracker struct {
	tails map[key]*tail
	swept int // how many the last sweep left
	jam   jam
}

// Stems yields the names that a name extends: each part of it that ends before a dot, a dash
// or the like. f10 does not extend f1.
func Stems(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := 1; i < len(name); i++ {
			if strings.IndexByte(Separators, name[i]) >= 0 && !yield(name[:i]) {
				return
			}
		}
	}
}

// Separators are the bytes with which an extension of a name starts.
const Separators = "-._~"

// groups calls follow with the groups whose changes c follows, and join with those whose
// later changes may follow c.
func (c *Change) groups(follow, join func(key)) {
	for _, dir := range c.After {
		follow(key{kind: inDir, place: Place{Dir: dir}})
	}
	for _, p := range c.Places {
		join(key{kind: inDir, place: Place{Dir: p.Dir}})
	}
	if c.Bulk {
		return
	}
	both := func(k key) { follow(k); join(k) }
	if c.Program != 0 {
		both(key{kind: ofProgram, program: c.Program})
	}
	for _, top := range c.Repos {
		both(key{kind: inRepo, place: Place{Dir: top}})
	}
	for _, p := range c.Places {
		both(key{kind: atName, place: p})
		follow(key{kind: extending, place: p})
		for stem := range Stems(p.Name) {
			follow(key{kind: atName, place: Place{p.Dir, stem}})
			join(key{kind: extending, place: Place{p.Dir, stem}})
		}
	}
}

// Follows returns the changes that c must follow. pending has those that have yet to settle.
func (t *Tracker) Follows(c *Change, pending causal.Set) (dots causal.Set) {
	c.groups(func(k key) {
		tail := t.tails[k]
		if tail == nil {
			return
		}
		latest := tail.earlier.Intersect(pending).Union(causal.SetOf(tail.last))
		if k.kind == ofProgram && c.Destroys {
			dots.AddAll(tail.passed.Intersect(pending))
		} else if k.kind == ofProgram {
			latest = t.jam.around(latest)
		}
		dots.AddAll(latest)
	}, func(key) {})
	return dots
}

// Record notes that c has been made at a dot, and follows the given changes.
func (t *Tracker) Record(c *Change, d causal.Dot, follows causal.Set) {
	if t.tails == nil {
		t.tails = map[key]*tail{}
	}
	if len(follows.Intersect(t.jam.stuck)) > 0 {
		t.jam.stuck.Add(d)
	}
	c.groups(func(key) {}, func(k key) {
		old := t.tails[k]
		if old == nil {
			t.tails[k] = &tail{last: d}
		} else if old.last != d {
			old.earlier.Add(old.last)
			old.earlier.RemoveAll(follows)
			old.last = d
			if k.kind == ofProgram {
				old.passed.AddAll(old.earlier.Intersect(t.jam.stuck))
				old.passed.RemoveAll(follows)
				old.earlier.RemoveAll(old.passed)
			}
		}
	})
}

// Sweep forgets the groups of which nothing is pending, once enough have gathered.
func (t *Tracker) Sweep(pending causal.Set) {
	const spare = 1024
	if len(t.tails) < 2*t.swept+spare {
		return
	}
	kept := map[key]*tail{}
	for k, tail := range t.tails {
		tail.earlier, tail.passed = tail.earlier.Intersect(pending), tail.passed.Intersect(pending)
		if len(tail.earlier)+len(tail.passed) > 0 || pending.Has(tail.last) {
			kept[k] = tail
		}
	}
	t.tails, t.swept = kept, len(kept)
}
