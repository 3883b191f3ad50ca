package hub

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

var errRevived = errors.New("upgrade Lockbox on this machine: an admin has brought that user's standby back, and this release cannot read their circle since")

// legible refuses an earlier release the circles of some users, if any has a revival. Release 0.4.0 reads a log only as
// far as that, and takes it for the whole. It would offboard someone and leave their rescued machine in.
func (d *desk) legible(c *wire.Conn, index *wire.Index) error {
	if c.Before6() && slices.ContainsFunc(index.Entries, func(e wire.Entry) bool { return d.store.dossier(e.Circle).Log.Revived() }) {
		return errRevived
	}
	return nil
}

// mayRevive reports whether an admin's revival is taken from a device or a helpdesk. Its date is the signer's own, so the admin must serve now.
func (s *server) mayRevive(admin *org.Cert) bool {
	return s.register.IsAdmin(admin) && !s.register.Expired(admin, time.Now())
}
