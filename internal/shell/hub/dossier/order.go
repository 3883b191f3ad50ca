package dossier

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// Closes reports whether a verified notice is an offboarding that closes a circle. It goes by the
// two alone, so a device can check it, and an old order cannot touch someone who has come back.
func Closes(n *org.Notice, log *circle.Log) bool {
	user := log.Enrolment()
	if user == nil || n.Kind != org.Offboarded || n.Root() != user.Root || Fold(n.User) != Fold(user.Name) {
		return false
	}
	founded := log.Records()[0].Time
	return slices.Contains(n.Keys, user.Key) || n.Earlier && founded > 0 && founded < n.Time
}
