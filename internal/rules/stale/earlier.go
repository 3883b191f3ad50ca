package stale

import "slices"

// mostCompared is how many earlier versions IsMadeFromEarlier looks at.
const mostCompared = 8

// IsMadeFromEarlier reports whether a save's bytes show it to be a copy or an edit of one of some earlier versions, which
// are given newest first, and to lack what current has changed since. A wholly new text is not.
func IsMadeFromEarlier(current, save Content, read Source, earlier ...Content) bool {
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(c Content) bool { return c == current })
	if save == current || len(earlier) == 0 {
		return false
	}
	texts, ok := read.texts(current, save)
	if !ok {
		return false
	}
	now, saved := texts[0], texts[1]
	edits, ok := distance(now, saved)
	return slices.ContainsFunc(earlier[:min(len(earlier), mostCompared)], func(c Content) bool {
		old, found := read.texts(c)
		if !found || saved.contains(old[0], now) {
			return false
		}
		nearer := (!ok || old[0].mayBeWithin(edits-1, saved)) && len(old[0].sharedWith(saved)) > 0
		return nearer || saved.undoes(old[0], now)
	})
}
