package content

import "slices"

// Equal reports whether two contents of one size can be read, and are equal.
// It gives up after so many steps, each over a hole or a megabyte.
func Equal(s Store, a, b Ref, steps int) bool {
	first, second := NewReader(s, a), NewReader(s, b)
	defer first.Close()
	defer second.Close()
	first.Frugal, second.Frugal = true, true
	ours, theirs := make([]byte, min(a.Size, 1<<20)), make([]byte, min(a.Size, 1<<20))
	for off := int64(0); off < a.Size; steps-- {
		end, hole, err := first.Run(off)
		if other, alsoHole, otherErr := second.Run(off); err != nil || otherErr != nil || steps == 0 {
			return false
		} else if hole && alsoHole {
			off = min(end, other)
			continue
		}
		n := min(int64(len(ours)), a.Size-off)
		if m, _ := first.ReadAt(ours[:n], off); int64(m) < n {
			return false
		} else if m, _ := second.ReadAt(theirs[:n], off); int64(m) < n || !slices.Equal(ours[:n], theirs[:n]) {
			return false
		}
		off += n
	}
	return true
}
