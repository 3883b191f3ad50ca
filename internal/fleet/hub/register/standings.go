package register

import (
	"cmp"
	"context"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A Standing is a user's last suspension, and the notice that has the last word on it.
// It is zero for someone who has had none.
type Standing struct {
	org.Turn
	Notice *org.Notice
	Since  int64 // the date of the turn's first revision that is known

	first uint32 // that revision
	heard int64  // when this register first held a notice of the turn
}

// Suspended reports whether the suspension is in force.
func (s Standing) Suspended() bool { return s.Notice != nil && s.Notice.Kind == org.Suspended }

// Activated reports whether the directory, and not only an admin, has ended the suspension.
func (s Standing) Activated() bool { return !s.Suspended() && s.Revision > 0 }

// Overruled reports whether an admin has ended some turn, or a later one, and has had the last word. Zero is no turn.
func (s Standing) Overruled(turn uint32) bool {
	return turn != 0 && s.Number >= turn && !s.Suspended() && !s.Activated()
}

// standings are by folded name.
type standings map[string]Standing

func (all standings) add(n *org.Notice, heard int64) {
	for _, turn := range n.Turns {
		name := dossier.Fold(turn.Name)
		s := all[name]
		if turn.Number > s.Number {
			s = Standing{turn, n, n.Time, turn.Revision, heard}
		} else if turn.Number < s.Number {
			continue
		}
		if cmp.Or(cmp.Compare(n.Kind, s.Notice.Kind), cmp.Compare(turn.Revision, s.Revision), Compare(n, s.Notice)) > 0 {
			s.Turn, s.Notice = turn, n
		}
		if cmp.Or(cmp.Compare(turn.Revision, s.first), cmp.Compare(n.Time, s.Since)) < 0 {
			s.Since, s.first = n.Time, turn.Revision
		}
		s.heard = min(s.heard, heard)
		all[name] = s
	}
}

// Standing returns a user's.
func (r *Register) Standing(user string) Standing {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.roll.standings[dossier.Fold(user)]
}

// StandingOf is Standing for a circle's enrolment, which may be nil.
func (r *Register) StandingOf(user *org.Cert) Standing {
	if user == nil {
		return Standing{}
	}
	return r.Standing(user.Name)
}

// Suspensions returns those that are in force, in no order.
func (r *Register) Suspensions() (all []Standing) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, s := range r.roll.standings {
		if s.Suspended() {
			all = append(all, s)
		}
	}
	return all
}

// PullOne is Pull for a notice that a hub has named. The zero id names none.
func (r *Register) PullOne(ctx context.Context, hub *wire.Caller, id org.NoticeID) error {
	if id == (org.NoticeID{}) || r.get(id) != nil {
		return nil
	}
	page, err := wire.Call[wire.Notices](ctx, hub, &wire.FetchNotices{IDs: []org.NoticeID{id}})
	if err != nil {
		return err
	}
	return r.enter(page.Notices...)
}
