package org

// Allotted says that Admin lets each circle of User hold DepotSize at a depot, if that is more than every circle may.
// It is no Sized with a user, since a hub of 0.3.1 would take that for everyone's.
const Allotted NoticeKind = 41
