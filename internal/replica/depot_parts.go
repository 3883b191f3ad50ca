package replica

import "lockbox/internal/rules/causal"

// This file sends content that does not fit the depot, a range at a time.

// beginPart begins a load with the next part of some content that is due, and reports whether there was one
// that fits. It is for the bulk lane, and may let go of the lock.
func (s *DepotSession) beginPart(pick) bool { return false }

// inParts returns the versions that have begun to cross in parts, and so must end so.
func (r *Replica) inParts() causal.Set { return nil }
