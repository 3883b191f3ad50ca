package hub

import (
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// roleFor returns the least role that may make a request. One that is not listed needs an admin.
func roleFor(m wire.Message) org.Role {
	switch m.(type) {
	case *wire.Find, *wire.FindUsers, *wire.FindChanged, *wire.FindClosed, *wire.Fetch, *wire.Feed, *wire.Search, *wire.Locate,
		*wire.Outline, *wire.Itemise, *wire.Count, *wire.List, *wire.Survey,
		*wire.ListShares, *wire.ListLeft, *wire.ListSeals, *wire.ListStandbys, *wire.AskArrivals,
		*wire.ReadEvents, *wire.Acts, *wire.ListUnsealed,
		*wire.Probe, *wire.Whole, *wire.Steady, *wire.Bookmark, *wire.Check,
		*wire.CompareNotices, *wire.FetchNotices,
		*wire.Hubs, *wire.Notices, *wire.Receipts: // What these three carry has its own signer.
		return org.Auditor
	case *wire.Submit, *wire.Spend, *wire.Intend, *wire.ListRescues, *wire.ApproveRescue:
		return org.Helpdesk
	}
	return org.Admin
}

// forbidden refuses a request that a certificate gives no right to make.
func (d *desk) forbidden(admin *org.Cert, m wire.Message) error {
	switch m.(type) {
	case *wire.Hubs, *wire.Bookmark, *wire.Check, *wire.Receipts, *wire.Submit, *wire.Notices:
		if admin.Role.Covers(roleFor(m)) { // An expired key still refills a hub, with what has a receipt.
			return nil
		}
	}
	return d.register.CheckRole(admin, roleFor(m), time.Now())
}
