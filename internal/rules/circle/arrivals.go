package circle

// An Arrival is when some witness, such as a hub, first held a record, in Unix seconds by the witness's clock. The record
// may be older than that, and is no younger, whatever date it has. Zero is no word.
//
// It is negated if the record was first held under a release that noted no such times. It had come by then, and maybe years
// before. That is no sign of a late record, and it shows that a witness who had it only afterwards was not the first.
type Arrival int64

// Unnoted returns the arrival of a record that had come by a time, but of which nobody noted when.
func Unnoted(by int64) Arrival { return Arrival(-by) }

// By returns the time by which the record had come.
func (a Arrival) By() int64 { return int64(max(a, -a)) }

// After reports whether the record is known to have come only after a time.
func (a Arrival) After(unix int64) bool { return a > 0 && a.By() > unix }

// Replaces reports whether a is the word that counts, of two on one record: the earlier, or else the one that was noted.
func (a Arrival) Replaces(other Arrival) bool {
	return a.By() > 0 && (other == 0 || a.By() < other.By() || a.By() == other.By() && a > other)
}

// Arrivals are those of the records that admit devices.
type Arrivals map[RecordID]Arrival

// Include adds another witness's word.
func (a Arrivals) Include(other Arrivals) {
	for id, at := range other {
		if at.Replaces(a[id]) {
			a[id] = at
		}
	}
}
