package hub

// Release 0.4.0 reads a log only as far as a standby's revival, and takes that for all of it. It would offboard
// someone and leave their rescued machine in, so it is not let act on such a circle.

import (
	"errors"
	"slices"

	"lockbox/internal/shell/hub/wire"
)

var errRevived = errors.New("upgrade Lockbox on this machine: an admin has brought that user's standby back, and this release cannot read their circle since")

// legible refuses an earlier release the circles of some users, if any has a revival.
func (d *desk) legible(c *wire.Conn, index *wire.Index) error {
	if c.Before6() && slices.ContainsFunc(index.Entries, func(e wire.Entry) bool { return d.store.dossier(e.Circle).Log.Revived() }) {
		return errRevived
	}
	return nil
}
