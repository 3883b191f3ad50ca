package org

import "slices"

// The notices that withhold unlocking, and allow it again.
const (
	Suspended  NoticeKind = 30 + iota // Admin began each of Turns, or changed when it is due
	Reinstated                        // Admin ended each of Turns
)

// A Turn is one suspension of one user. Its numbers order it, so that no clock does.
type Turn struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Number   uint32 // from 1, for each user
	Revision uint32 // of Due; in a reinstatement, 1 if the directory calls the user active
	Due      int64  // Unix seconds before which the user is not offboarded; 0 if that is not planned
}

func wellFormedTurns(turns []Turn) bool {
	return len(turns) > 0 && !slices.ContainsFunc(turns, func(t Turn) bool { return t.Number == 0 || CheckName(t.Name) != nil })
}
