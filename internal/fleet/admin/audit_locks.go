package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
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

// lockEvidence are the kinds whose evidence is no part of a log.
var lockEvidence = []string{rowHubs, rowAccount}

// policyRow describes a notice of kind Ruled, Sized or Released.
func policyRow(n *org.Notice) Row {
	row := Row{Kind: rowPolicy, By: "the root key", Time: stamp(n.Time), State: "unlock " + org.UnlockLocal}
	if n.Kind == org.Released {
		row.Kind, row.User, row.DeviceID, row.State = rowRelease, n.User, n.Keys[0].String(), "may unlock once"
	} else if n.Kind == org.Sized {
		row.State = fmt.Sprint("depot size ", n.DepotSize)
	} else if n.NeedsHub() {
		row.State = "unlock " + org.UnlockHub
	}
	return row
}

// evicted lists the evicted devices, by user, circle and id.
func evicted(dossiers []*dossier.Dossier) (targets []target) {
	for _, d := range dossiers {
		for _, device := range d.Log.Devices() {
			if device.State == circle.Evicted {
				targets = append(targets, target{&view{Dossier: d}, device})
			}
		}
	}
	slices.SortFunc(targets, func(a, b target) int {
		return cmp.Or(cmp.Compare(a.User(), b.User()), circle.Compare(a.Log.ID(), b.Log.ID()), circle.Compare(a.device.ID, b.device.ID))
	})
	return targets
}

func evictedHomes(dossiers []*dossier.Dossier) (homes []share.Home) {
	for _, t := range evicted(dossiers) {
		homes = append(homes, share.HomeOf(t.Log.ID(), t.device.ID))
	}
	return homes
}

// rows answers for each evicted device. A nil testimony has none.
func (t *testimony) rows(format int, dossiers []*dossier.Dossier) []Row {
	if t == nil {
		return nil
	}
	rows := []Row{{Kind: rowHubs, State: NotCovered, Evidence: encode(t.list.Marshal())}}
	for _, hub := range t.absent {
		rows = append(rows, Row{Kind: rowSilent, By: "hub " + hub})
	}
	for _, e := range evicted(dossiers) {
		lock, row := t.lock(e.Dossier, e.device, time.Time{}, format, time.UTC), deviceRow(rowLock, e.Dossier, e.device.ID, 0)
		evidence := row
		if row.State = lock.State + ": " + lock.Summary; lock.State == Locked {
			row.Time = stamp(lock.LockedSince.Unix())
		}
		rows = append(rows, row)
		accounts := t.accounts[share.HomeOf(e.Log.ID(), e.device.ID)]
		slices.SortFunc(accounts, func(a, b share.Signed[share.Account]) int { return bytes.Compare(a, b) })
		for _, signed := range accounts {
			evidence.Kind, evidence.Evidence = rowAccount, encode(signed)
			rows = append(rows, evidence)
		}
	}
	return rows
}

// verifyTestimony reads back what rows wrote.
func verifyTestimony(root org.Key, made string, rows []Row) (t *testimony, err error) {
	for _, row := range rows {
		switch {
		case row.Kind == rowHubs && t == nil:
			t = &testimony{accounts: map[share.Home][]share.Signed[share.Account]{}}
			t.at, _ = time.Parse(time.RFC3339, made) // A bad one fails the comparison of rows.
			if t.list, err = org.ParseHubList(decode(row.Evidence)); err != nil || t.list.Root != root {
				return nil, errors.New("the report's hub list is not this organisation's")
			}
		case row.Kind == rowSilent && t != nil:
			t.absent = append(t.absent, strings.TrimPrefix(row.By, "hub "))
		case row.Kind == rowAccount && t != nil:
			t.add(decode(row.Evidence))
		}
	}
	return t, nil
}
