package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
)

// lastDate is later than any clock, right or wrong, and leaves room for every notice that could follow.
const lastDate = 1 << 62

// ErrNotLarger refuses a user's quota that would change nothing.
var ErrNotLarger = errors.New("a user's own quota must be larger than every circle's")

// A Quota is how much each circle of one user may hold at a depot.
type Quota struct {
	User  string `json:"user"`
	Bytes int64  `json:"bytes"` // zero while the depots are off
	// Given is what an admin has given the user, if any has. It counts while it is more than every circle may hold.
	Given int64     `json:"given,omitempty"`
	By    string    `json:"by,omitempty"`
	Time  time.Time `json:"time,omitzero"`
}

func (q Quota) String() string {
	switch q.Bytes {
	case 0:
		return "The depots take no deposits from anyone."
	case q.Given:
		return fmt.Sprintf("Each circle of %s may hold %s in the depots, by leave of %s.", text.Safe(q.User), text.Bytes(q.Bytes), text.Safe(q.By))
	}
	return fmt.Sprintf("Each circle of %s may hold %s in the depots, like any other.", text.Safe(q.User), text.Bytes(q.Bytes))
}

// KnownQuota returns a user's quota as this home last heard it.
func (st *Staff) KnownQuota(user string) Quota {
	q := Quota{User: user, Bytes: st.self.register.Quota(user)}
	if n := st.self.register.Allotment(user); n != nil && n.DepotSize > 0 {
		q.Given, q.By, q.Time = n.DepotSize, n.Admin.Name, when(n.Time)
	}
	return q
}

// Quotas lists one user's quota or, with no user, all that admins have given. The error may be a *Partial.
func (st *Staff) Quotas(ctx context.Context, user string) ([]Quota, error) {
	partial, err := st.pool.consult(ctx)
	if err != nil {
		return nil, err
	} else if user != "" {
		if user, err = st.spelling(ctx, user); err != nil {
			return nil, err
		}
		return []Quota{st.KnownQuota(user)}, partial.Err()
	}
	quotas := []Quota{}
	for _, n := range st.self.register.Allotments() {
		quotas = append(quotas, st.KnownQuota(n.User))
	}
	return quotas, partial.Err()
}

// spelling returns a user's name as it was enrolled, or says that nobody has it.
func (st *Staff) spelling(ctx context.Context, user string) (string, error) {
	if entries := st.self.register.Entries(user); len(entries) > 0 {
		return entries[0].Name, nil
	} else if user == "" { // To gather, that would mean everyone.
		return "", ErrNoUser
	}
	views, _, err := st.logs.gather(ctx, user, everyHub) // Release 0.1.0 listed no enrolment.
	if err != nil {
		return "", err
	}
	return views[0].User(), nil
}

// SetQuota gives a user a larger quota, or with zero takes that back. The error may be a *Partial.
func (st *Staff) SetQuota(ctx context.Context, user string, size int64) (Quota, error) {
	if err := st.self.may(org.Admin); err != nil {
		return Quota{}, err
	}
	partial, err := st.pool.consult(ctx)
	if err == nil {
		user, err = st.spelling(ctx, user)
	}
	if err != nil {
		return Quota{}, err
	}
	if usual, _ := st.self.register.DepotSize(); size != 0 && size <= usual {
		return Quota{}, fmt.Errorf("%w, which is %s: give more, or 0 for that", ErrNotLarger, text.Bytes(usual))
	} else if q := st.KnownQuota(user); q.Given == size && (partial.Err() == nil || st.hasAllotted(user)) {
		return q, partial.Err()
	}
	allotted := org.Statement{Kind: org.Allotted, Time: time.Now().Unix(), User: user, DepotSize: size}
	if last := st.self.register.Allotment(user); last != nil && last.Time < lastDate {
		allotted.Time = max(allotted.Time, last.Time+1)
	} else if last != nil && st.self.register.IsAdmin(last.Admin) {
		return Quota{}, fmt.Errorf("nothing was signed, since %q has set that quota under a date that no other can follow: revoke that admin first", last.Admin.Name)
	}
	if err := st.self.register.Take(allotted.SignAsAdmin(st.self.cert, st.self.key)); err != nil {
		return Quota{}, err
	}
	if partial, err = st.pool.consult(ctx); err != nil {
		return Quota{}, fmt.Errorf("the quota is signed, and will reach the hubs with this admin's next command: %w", err)
	}
	q := st.KnownQuota(user)
	if q.Given != size {
		return q, fmt.Errorf("another admin's quota for %s has a later date, and stands: run this again", text.Safe(user))
	}
	return q, partial.Err()
}

// hasAllotted reports whether this key has had the last word on a user's quota. Anyone else's is signed over while
// a hub is absent, since that may have a later one.
func (st *Staff) hasAllotted(user string) bool {
	last := st.self.register.Allotment(user)
	return last != nil && last.Admin.Key == st.self.cert.Key
}
