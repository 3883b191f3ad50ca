package org

// Closed is the kind of notice that comes with a revocation. In it the root key says that of the Grants of the admin
// in Keys, only those in Upheld stand. They are Total in all, which may take several notices of one Time.
const Closed NoticeKind = 44

// MaxUpheld is how many ids one such notice has.
const MaxUpheld = 20_000

// Grants reports whether a notice is an admin's that lets someone in, or back in, or gives them more.
// What takes away is not among those: it stands, as a revoked admin's evictions do.
func (n *Notice) Grants() bool {
	switch n.Kind {
	case Enrolled, Reinstated, Allotted, Vouched, Named:
		return n.Admin != nil
	default:
		return false
	}
}
