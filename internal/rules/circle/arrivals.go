package circle

// Arrivals say when some witness, such as a hub, first held the records that admit devices. They are in Unix
// seconds, by the witness's clock. A record may be older than that, and is no younger, whatever date it has.
type Arrivals map[RecordID]int64

// Include adds another witness's word. The earlier time counts.
func (a Arrivals) Include(other Arrivals) {
	for id, at := range other {
		if at > 0 && (a[id] == 0 || at < a[id]) {
			a[id] = at
		}
	}
}
