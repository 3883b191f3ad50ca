package content

import "slices"

// A Range is the bytes of a file from From up to, and not including, To.
type Range struct{ From, To int64 }

// Ranges are in ascending order. None is empty, and no two touch. The methods never change their receiver.
type Ranges []Range

// All returns the ranges of a whole file.
func All(size int64) Ranges { return Ranges(nil).With(Range{0, size}) }

// Size counts the bytes.
func (s Ranges) Size() (size int64) {
	for _, r := range s {
		size += r.To - r.From
	}
	return size
}

// With returns the union.
func (s Ranges) With(more ...Range) Ranges {
	for _, r := range more {
		if r.From >= r.To {
			continue
		}
		i := slices.IndexFunc(s, func(x Range) bool { return x.To >= r.From })
		if i < 0 {
			i = len(s)
		}
		j := i
		for ; j < len(s) && s[j].From <= r.To; j++ {
			r = Range{min(r.From, s[j].From), max(r.To, s[j].To)}
		}
		s = slices.Concat(s[:i], Ranges{r}, s[j:])
	}
	return s
}

// Minus returns the bytes that other lacks.
func (s Ranges) Minus(other Ranges) (rest Ranges) {
	for _, r := range s {
		for _, cut := range other {
			if cut.To <= r.From || cut.From >= r.To {
				continue
			} else if cut.From > r.From {
				rest = append(rest, Range{r.From, cut.From})
			}
			r.From = cut.To
		}
		if r.From < r.To {
			rest = append(rest, r)
		}
	}
	return rest
}

// Intersect returns the bytes that other has too.
func (s Ranges) Intersect(other Ranges) Ranges { return s.Minus(s.Minus(other)) }

// Includes reports whether s has all of other's bytes.
func (s Ranges) Includes(other Ranges) bool { return len(other.Minus(s)) == 0 }

// Overlaps reports whether s has any of r's bytes.
func (s Ranges) Overlaps(r Range) bool {
	return slices.ContainsFunc(s, func(x Range) bool { return x.From < r.To && r.From < x.To })
}
