package replica

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// WroteHere reports whether a version by an author was written with this very home. One that a
// peer has brought under this device's name was not: the home has been put back from a backup, or
// copied. Programs here may then know as little of it as of another device's. Call it inside View.
func (r *Replica) WroteHere(author circle.DeviceID, d causal.Dot) bool {
	return author == r.self && !r.archive.returned.Has(d)
}
