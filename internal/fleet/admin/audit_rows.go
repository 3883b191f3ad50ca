package admin

import (
	"cmp"
	"iter"
	"slices"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// compareNamed gives the order of circles in a report.
func compareNamed(a, b wire.Named) int {
	return cmp.Or(cmp.Compare(a.User, b.User), circle.Compare(a.Circle, b.Circle))
}

// sectionRows are some circles' rows, by section.
type sectionRows [sectionCount][]Row

// circleSections are those that addCircle adds to.
var circleSections = []int{inEvictions, inChanges, inRecords}

func (s *sectionRows) addCircle(format int, d *dossier.Dossier) {
	id := d.Log.ID().String()
	var changes []Row
	for _, r := range d.Log.Records() {
		s[inRecords] = append(s[inRecords], Row{Kind: rowRecord, Circle: id, Evidence: encode(r.Marshal())})
		if r.Kind == circle.Evict {
			s[inEvictions] = append(s[inEvictions], evictionRows(format, d, r)...)
		} else {
			changes = append(changes, changeRow(format, d, r))
		}
	}
	for _, request := range d.Requests {
		row := deviceRow(rowRequest, d, request.Member, request.Time)
		row.State, row.Evidence = "waiting", encode(request.Marshal())
		changes = append(changes, row)
	}
	if format > 1 {
		s[inChanges] = append(s[inChanges], changes...)
	}
}

func deviceRow(kind string, d *dossier.Dossier, id circle.DeviceID, unix int64) Row {
	device, _ := d.Log.Device(id)
	return Row{Kind: kind, User: d.User(), Device: device.Name, DeviceID: id.String(), Circle: d.Log.ID().String(), Time: stamp(unix)}
}

// changeRow describes a record that is no eviction.
func changeRow(format int, d *dossier.Dossier, r *circle.Record) Row {
	row := deviceRow(rowJoin, d, r.Subject, r.Time)
	switch r.Kind {
	case circle.Found:
		row.By, row.State, row.MemberID = "enrolment by admin "+r.Cert.Issuer.Name, "founded", r.Cert.Key.String()
	case circle.Join:
		row.By, row.State, row.MemberID = signer(d.Log, r), "joined", r.Member.String()
		if sponsor, _ := d.Log.Device(r.Member); format >= rescuesFormat && r.ForStandby() {
			row.State, row.Time = "standby", stamp(r.Date().Unix())
		} else if format >= rescuesFormat && sponsor.Standby {
			row.State = "rescued"
		}
	case circle.Phrase:
		row = deviceRow(rowPhrase, d, r.Member, r.Time)
		if row.By, row.State = signer(d.Log, r), "replaced"; r.Cert != nil {
			row.State = "forgotten, and approved"
		}
	default:
		row.Kind, row.State = rowLeave, "left"
	}
	return row
}

func evictionRows(format int, d *dossier.Dossier, r *circle.Record) []Row {
	about := deviceRow(rowEviction, d, r.Subject, 0)
	about.Eviction = r.ID.String()
	rows := []Row{about}
	rows[0].By, rows[0].State, rows[0].Time = signer(d.Log, r), cmp.Or(ending(d, r.ID), "open"), stamp(r.Time)
	devices := dossier.Awaited(d.Log, r.ID)
	if format > 1 {
		devices = append(devices, removed(d.Log, r.ID)...)
	} else if rows[0].State == NoMembers {
		rows[0].State = Complete
	}
	for _, m := range devices {
		c, row := d.Confirmation(r.ID, m.ID), about
		row.Kind, row.Member, row.MemberID, row.State = rowMember, m.Name, m.ID.String(), c.Stage.String()
		if c.Stage != 0 {
			row.Time, row.Evidence = stamp(c.Time), encode(c.Proof())
		}
		if m.State != circle.Member {
			if row.Kind = rowRemoved; c.Stage == 0 && format >= unconfirmedFormat {
				row.State = "did not confirm"
			} else if c.Stage == 0 {
				row.State = "never heard"
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// noticeRows describes the enrolments, their endings and the admins, with the evidence among them.
func noticeRows(format int, notices []*org.Notice) iter.Seq[Row] {
	slices.SortFunc(notices, register.Compare)
	notices = slices.CompactFunc(notices, func(a, b *org.Notice) bool { return a.ID == b.ID })
	revoked, requests := map[org.Key]bool{}, map[org.NoticeID]*org.Notice{}
	for _, n := range notices {
		if n.Kind == org.Requested && format >= answersFormat {
			requests[n.ID] = n
		}
		if n.List != nil {
			for _, key := range n.List.Revoked {
				revoked[key] = true
			}
		}
	}
	return func(yield func(Row) bool) {
		for _, n := range notices {
			for _, row := range append(rowsOfNotice(format, n, revoked), requestRowsOf(n, requests)...) {
				if !yield(row) {
					return
				}
			}
		}
	}
}

func noticeRow(n *org.Notice) Row { return Row{Kind: rowNotice, Evidence: encode(n.Marshal())} }

// requestRowsOf gives one of some requests, or an answer that counts, a row for each of that request's.
func requestRowsOf(n *org.Notice, requests map[org.NoticeID]*org.Notice) (rows []Row) {
	row, request := Row{Kind: rowAnswer, State: Granted}, requests[n.Request]
	switch {
	case n.Kind == org.Requested && requests[n.ID] != nil:
		if row, request = (Row{Kind: rowAsked, State: "to evict"}), n; n.Users[0].IsPerson() {
			row.State = "to offboard"
		}
	case n.Kind != org.Approved && n.Kind != org.Refused, request == nil, !register.MayAnswer(n.Admin, n.Kind, request):
		return nil
	case n.Kind == org.Refused:
		row.State = Declined
	}
	row.By, row.Time, row.MemberID, row.Eviction = "admin "+n.Admin.Name, stamp(n.Time), n.Admin.Key.String(), requestID(request.ID)
	for _, s := range subjectsOf(request) {
		row.User, row.DeviceID = s.User, s.DeviceID
		rows = append(rows, row)
	}
	return rows
}

func rowsOfNotice(format int, n *org.Notice, revoked map[org.Key]bool) []Row {
	rows := []Row{noticeRow(n)}
	if n.Kind == org.Ruled || n.Kind == org.Released || format >= policiesFormat && (n.Kind == org.Sized || n.Kind == org.Bounded || n.Rotates()) ||
		format >= rescuesFormat && n.Kind == org.Rescuing {
		rows = append(rows, policyRow(n))
	}
	if n.Admin == nil {
		return rows
	}
	row := Row{By: "admin " + n.Admin.Name, Time: stamp(n.Time), MemberID: n.Admin.Key.String()}
	switch n.Kind {
	case org.Certified:
		if row.Kind, row.State = rowAdmin, "active"; revoked[n.Admin.Key] {
			row.State = "revoked"
		}
		rows = append(rows, row)
	case org.Enrolled:
		for _, u := range n.Users {
			row.Kind, row.User, row.MemberID, row.State = rowEnrolment, u.Name, u.Key.String(), "expires "+cmp.Or(stamp(n.Expires), "never")
			rows = append(rows, row)
		}
	case org.Ended, org.Offboarded:
		row.Kind, row.User, row.State = rowEnding, n.User, "all ended"
		if n.Kind == org.Offboarded {
			row.State = "offboarded"
		} else if !n.Earlier && len(n.Keys) == 1 {
			row.State, row.MemberID = "ended", n.Keys[0].String()
		}
		rows = append(rows, row)
	default:
	}
	return rows
}
