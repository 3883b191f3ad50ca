package admin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
)

// The kinds of row that the unlock policy adds to a report.
const (
	rowPolicy  = "policy"
	rowRelease = "release" // the root key let a removed device unlock
	rowHubs    = "hubs"    // the hub list, by which accounts are checked
	rowSilent  = "silent"  // a hub that gave no accounts
	rowLock    = "lock"    // whether an evicted device has been unlocked
	rowAccount = "account" // one hub's signed account of it, as evidence
)

// policyRow describes a notice of kind Ruled, Sized, Bounded, Rescuing or Released, or a rotation.
func policyRow(n *org.Notice) Row {
	row := Row{Kind: rowPolicy, By: "the root key", Time: stamp(n.Time), State: "unlock " + org.UnlockLocal}
	if n.Kind == org.Released {
		row.Kind, row.User, row.DeviceID, row.State = rowRelease, n.User, n.Keys[0].String(), "may unlock once"
	} else if n.Kind == org.Sized {
		row.State = fmt.Sprint("depot size ", n.DepotSize)
	} else if n.Kind == org.Rescuing {
		row.State = event.RescuePolicy(n)
	} else if n.Rotates() {
		row.State, row.MemberID = "root key rotated", n.List.CurrentRoot().String()
	} else if n.Kind == org.Bounded {
		row.State = n.Bounds.String()
	} else if n.NeedsHub() {
		row.State = "unlock " + org.UnlockHub
	}
	return row
}

// bareLockRows name a circle's evicted devices, by id, and say nothing of them yet.
func bareLockRows(format int, d *dossier.Dossier) (rows []Row) {
	for _, device := range d.Log.Devices() {
		if device.State == circle.Evicted && (!device.Standby || format < rescuesFormat) {
			rows = append(rows, deviceRow(rowLock, d, device.ID, 0))
		}
	}
	return rows
}

func (r *Row) home() share.Home { return share.HomeOf(decodeID(r.Circle), decodeID(r.DeviceID)) }

func (t *testimony) witnessRows() []Row {
	rows := []Row{{Kind: rowHubs, State: NotCovered, Evidence: encode(t.list.Marshal())}}
	for _, hub := range t.absent {
		rows = append(rows, Row{Kind: rowSilent, By: "hub " + hub})
	}
	return rows
}

// lockRows answers for the device of a bare row.
func (t *testimony) lockRows(format int, bare Row) []Row {
	lock, row := t.lock(bare.User, decodeID(bare.Circle), circle.Device{ID: decodeID(bare.DeviceID), Name: bare.Device}, presence{}, format, time.UTC), bare
	if row.State = lock.State + ": " + lock.Summary; lock.State == Locked {
		row.Time = stamp(lock.LockedSince.Unix())
	}
	return append([]Row{row}, t.accountRows(bare)...)
}

func (t *testimony) accountRows(bare Row) (rows []Row) {
	accounts := t.accounts[bare.home()]
	slices.SortFunc(accounts, func(a, b share.Signed[share.Account]) int { return bytes.Compare(a, b) })
	for _, signed := range accounts {
		bare.Kind, bare.Evidence = rowAccount, encode(signed)
		rows = append(rows, bare)
	}
	return rows
}

// verifyWitnesses reads back what witnessRows wrote. Without any, the testimony is nil.
func verifyWitnesses(root org.Key, made string, rows []Row) (t *testimony, err error) {
	if len(rows) == 0 {
		return nil, nil
	}
	t = &testimony{}
	t.at, _ = time.Parse(time.RFC3339, made) // A bad one fails the comparison of rows.
	if t.list, err = org.ParseHubList(decode(rows[0].Evidence)); err != nil || t.list.Root != root {
		return nil, errors.New("the report's hub list is not this organisation's")
	}
	for _, row := range rows[1:] {
		t.absent = append(t.absent, strings.TrimPrefix(row.By, "hub "))
	}
	return t, nil
}
