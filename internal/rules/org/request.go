package org

import "slices"

// The notices that go with roles.
const (
	Renewed   NoticeKind = 20 + iota // the root key let the admins in Keys serve until Expires
	Requested                        // Admin asks to evict the device of each of Users, or to offboard those with no key
	Approved                         // Admin takes Request upon themselves
	Refused                          // Admin turns Request down, or takes it back
)

// wellFormedForRoles is wellFormed for a signed notice of those kinds.
func (n *Notice) wellFormedForRoles() bool {
	switch {
	case n.Admin == nil:
		return n.Kind == Renewed
	case n.Kind == Requested:
		odd := func(u Enrollee) bool { return CheckName(u.Name) != nil || u.IsPerson() != n.Users[0].IsPerson() }
		return n.Admin.Role.Covers(Helpdesk) && len(n.Users) > 0 && !slices.ContainsFunc(n.Users, odd)
	}
	return n.Kind == Approved && n.Admin.Role == Admin || n.Kind == Refused && n.Admin.Role.Covers(Helpdesk)
}

// IsPerson reports whether a row of a request stands for a person, and not for one device.
func (e Enrollee) IsPerson() bool { return e.Key == Key{} }
