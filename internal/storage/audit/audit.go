// Package audit reads segments back, and finds the versions whose envelopes are no longer there.
package audit

import (
	"slices"
	"sync/atomic"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/shelf"
)

// An Archive is what is audited. Its methods are called with the lock, and let go of it
// meanwhile. No segment may be rewritten alongside them.
type Archive struct {
	Lock  *lock.Mutex
	Shelf *shelf.Shelf
	Tree  *folder.Tree
	Log   *causal.Log
	// Done grows with each segment that has been read.
	Done *atomic.Uint64
}

// Scrub reads the segment whose turn it is, and reports whether an audit is called for.
func (a Archive) Scrub(turn int) (flawed bool, err error) {
	nums, size := a.Shelf.Numbers(0), a.Shelf.Size()
	if len(nums) == 0 {
		return false, nil
	}
	c, err := a.read(nums[turn%len(nums)], false)
	// An append that is under way looks like a flaw.
	return err == nil && c.Flawed && size == a.Shelf.Size(), err
}

func (a Archive) read(num uint32, signatures bool) (c *shelf.Contents, err error) {
	err = lock.Without(a.Lock, func() (err error) {
		a.Shelf.Uncache(num)
		if c, err = a.Shelf.Contents(num); err == nil && signatures {
			var verifier envelope.Verifier
			n := len(c.Items)
			c.Items = slices.DeleteFunc(c.Items, func(it shelf.Item) bool { return verifier.Verify(it.Envelope, &it.Header.Header) != nil })
			c.Flawed = c.Flawed || len(c.Items) < n
		}
		return err
	})
	return c, err
}

// Findings are those of an audit, or of as much as was done before an error.
type Findings struct {
	// Checked counts the intact envelopes.
	Checked int
	Lost    causal.Set
	// Condemned says that some segment has been marked to be rewritten.
	Condemned bool
}

// Audit reads every segment, and with signatures checks those too.
func (a Archive) Audit(signatures bool) (found Findings, err error) {
	a.Shelf.Finish()
	tree, frontier := a.Tree, a.Log.Frontier.Dots()
	needed := tree.Shown.Union(tree.Waiting).Union(tree.Past).Intersect(frontier)
	stubs := tree.Stubs.Intersect(frontier).Minus(a.Log.Dead())
	for _, num := range a.Shelf.Numbers(0) {
		c, err := a.read(num, signatures)
		if err != nil {
			return found, err
		}
		all, full := c.Dots()
		needed, stubs, found.Checked = needed.Minus(full), stubs.Minus(all), found.Checked+len(c.Items)
		if c.Flawed {
			a.Shelf.Condemn(num)
			found.Condemned = true
		}
		a.Done.Add(1)
	}
	for d := range slices.Clone(needed.Union(stubs)).All() {
		a.Lock.Pace()
		// It may have expired or been stored again meanwhile, or have come as a stub.
		if v := tree.Get(d); v != nil {
			if it, _, err := a.Shelf.Read(v.Segment, d); err != nil || it.Envelope.IsStub() && v.Kind != folder.Stub {
				found.Lost.Add(d)
			}
		}
	}
	return found, nil
}
