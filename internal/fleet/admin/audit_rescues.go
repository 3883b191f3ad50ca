package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// rescueApproved is the state of a request's row whose evidence is a helpdesk's approval. It has no kind of its own, since
// 0.3.1 calls a row of an unknown kind false before it has read that the format is new.
const rescueApproved = "rescue approved"

func openApproval(signed share.Signed[share.Approval], id circle.ID, root org.Key) (share.Approval, *org.Cert, error) {
	a, by, err := share.OpenApproval(signed)
	if err == nil && (by.Root != root || !by.Role.Covers(org.Helpdesk) || a.Machine.Circle != id) {
		err = errors.New("the approval is not a helpdesk's, for this circle")
	}
	return a, by, err
}

func compareApproved(a, b approved) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Rescue.Approval, b.Rescue.Approval))
}

// addApprovals follows addCircle.
func (s *sectionRows) addApprovals(d *dossier.Dossier, all []approved) {
	for _, a := range all {
		row := deviceRow(rowRequest, d, a.Machine.Device, a.Time.Time().Unix())
		row.By, row.MemberID, row.State, row.Evidence = "admin "+a.by.Name, a.by.Key.String(), rescueApproved, encode(a.Rescue.Approval)
		s[inChanges] = append(s[inChanges], row)
	}
}

// approvalsIn reads back what addApprovals wrote, and leaves out what does not verify.
func approvalsIn(rows []Row, id circle.ID, root org.Key) []approved {
	var held wire.Standby
	for _, row := range rows {
		if row.Kind == rowRequest && row.State == rescueApproved {
			held.Rescues = append(held.Rescues, share.Rescue{Approval: decode(row.Evidence)})
		}
	}
	return (&standbys{of: map[circle.ID]*wire.Standbys{id: {Held: []wire.Standby{held}}}}).approvals(id, root)
}

// hearRescues gets the approvals that the keepers of some circles remember.
func (a *auditor) hearRescues(ctx context.Context, dossiers []*dossier.Dossier) *standbys {
	var circles []circle.ID
	for _, d := range dossiers {
		if hasHadStandby(d.Log) {
			circles = append(circles, d.Log.ID())
		}
	}
	if a.format < rescuesFormat || len(circles) == 0 {
		return nil
	}
	return standbysIn(a.list, askWorking(ctx, a, listStandbys(circles)))
}

// askWorking calls the hubs that have not failed, and drops those that now do.
func askWorking[T any](ctx context.Context, a *auditor, exchange func(context.Context, *wire.Caller) (*T, error)) []reply[T] {
	hubs, _ := a.working(nil)
	replies, failures := round(ctx, a.pool.present(absent(a.list, hubs)), everyHub, fullQuorum, exchange)
	failed := map[*wire.Caller]error{}
	for _, h := range hubs {
		if !slices.ContainsFunc(replies, func(r reply[T]) bool { return r.addr == h.addr }) {
			failed[h.caller] = cmp.Or(cmp.Or(failures...), errReconnected)
		}
	}
	_, _ = a.working(failed)
	return replies
}
