package replica

import (
	"errors"
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/stakes"
)

// This file tells apart the reasons for which a file has no second copy, since they put it at different risks.

// AtStakeOn divides the files of OnlyOn into those that a depot holds, and the rest.
func (r *Replica) AtStakeOn(id circle.DeviceID) (alone stakes.Files, deposited int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	only := r.onlyOn(id)
	held := only.Intersect(r.depot.offered())
	if id == r.self {
		held = r.deposited(only)
	}
	only = only.Minus(held)
	return stakes.Files{Count: only.Len(), Paths: somePaths(r.archive.tree, only)}, held.Len()
}

// arriving returns those of some unsynced versions that another member has written, and still has.
// This device is to be their second copy, and is not their only one.
func (r *Replica) arriving(thin causal.Set) (dots causal.Set) {
	a := &r.archive
	vouched := r.depot.listing.For(r.self)
	content, headers := vouched.Content, vouched.Headers
	for _, p := range r.book.Peers {
		content, headers = content.Union(p.Content), headers.Union(p.Headers)
	}
	dots = thin.Intersect(content.Union(thin.Intersect(headers).Minus(a.tree.Files)))
	return dots.Minus(a.own(dots))
}

// A TooLarge is the ErrDepotFull of a file for which even an empty depot has no room.
type TooLarge struct {
	Dot   causal.Dot
	Quota int64
	// InParts says that it crosses all the same, as far as another member collects it.
	InParts bool
}

func (e *TooLarge) Error() string {
	if e.InParts {
		return fmt.Sprintf("a file crosses the depot in parts, since that holds %s: switch another member on, and then this one again, or have both on at the same time", text.Bytes(e.Quota))
	}
	return fmt.Sprintf("a file is too large for the depot, which holds %s: have another member online at the same time, or ask for a larger --depot-size", text.Bytes(e.Quota))
}

// Is lets it be retried and waited for like any want of room.
func (e *TooLarge) Is(target error) bool { return target == ErrDepotFull }

// tooLarge names the file that the depot has refused for its size, if it is among some versions. It may have grown since.
func (r *Replica) tooLarge(among causal.Set) []string {
	if e, ok := errors.AsType[*TooLarge](r.depot.refusal); ok {
		return somePaths(r.archive.tree, r.heirsOf(e.Dot, among, func(old, v *folder.Version) bool {
			return hasContentOf(old, v) || v.File == old.File && v.Content.Size > old.Content.Size
		}))
	}
	return nil
}

// hasContentOf holds for a file that another has been moved over.
func hasContentOf(old, v *folder.Version) bool { return v.Content == old.Content }

// heirsOf returns a version if it is among some, and otherwise those of the first of them that have taken its place.
func (r *Replica) heirsOf(d causal.Dot, among causal.Set, inherits func(old, v *folder.Version) bool) (dots causal.Set) {
	tree := r.archive.tree
	if among.Has(d) {
		return causal.SetOf(d)
	} else if old := tree.Get(d); old != nil {
		for v := range tree.Each(causal.SetOf(among.Intersect(tree.Files).Take(step)...)) {
			if inherits(old, v) {
				dots.Add(v.Dot)
			}
		}
	}
	return dots
}
