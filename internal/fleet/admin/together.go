package admin

// After the hubs have lost records, a member that has not connected since may have admitted a namesake of any other.
// Evicting that member holds out all that it admitted unseen, and so ends the doubt. Devices that are lost
// together would each wait for the other's eviction, so their names are taken if all of them are to go at once.

import (
	"context"
	"slices"
	"sync"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// An unsettled is the error of a name that is doubted only for some silent members' sake.
type unsettled struct {
	error
	choice choice
	silent []circle.DeviceID
}

// settledBy reports whether every silent member is among some devices that are to be evicted.
func (u *unsettled) settledBy(going []circle.DeviceID) bool {
	return !slices.ContainsFunc(u.silent, func(id circle.DeviceID) bool { return !slices.Contains(going, id) })
}

// failUnsettled makes a bad row of each of one user's whose name rests on evictions that are not planned.
func failUnsettled(rows []*Outcome) {
	for {
		var going []circle.DeviceID
		for _, o := range rows {
			if o.Result == Planned {
				going = append(going, decodeID(o.DeviceID))
			}
		}
		i := slices.IndexFunc(rows, func(o *Outcome) bool {
			return o.Result == Planned && o.unsettled != nil && !o.unsettled.settledBy(going)
		})
		if i < 0 {
			return
		}
		rows[i].fail(rows[i].unsettled)
	}
}

// A lobby is where evictions that were ordered singly wait for each other. Only a call that is still under way
// counts, since one that has been refused may no longer be wanted.
type lobby struct {
	mu      sync.Mutex
	waiting map[*unsettled]chan struct{}
}

// meet reports whether the evictions of all the silent members are ordered too, within hubWait.
func (l *lobby) meet(ctx context.Context, u *unsettled) bool {
	ctx, cancel := context.WithTimeout(ctx, hubWait)
	defer cancel()
	met := l.enter(u)
	select {
	case <-met:
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, unmet := l.waiting[u]
	delete(l.waiting, u)
	return !unmet
}

// enter lets out all who wait in u's circle, if u is the last that they wait for.
func (l *lobby) enter(u *unsettled) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	met := make(chan struct{})
	l.waiting[u] = met
	var party []*unsettled
	var going []circle.DeviceID
	for other := range l.waiting {
		if other.choice.Log.ID() == u.choice.Log.ID() {
			party, going = append(party, other), append(going, other.choice.device.ID)
		}
	}
	if slices.ContainsFunc(party, func(other *unsettled) bool { return !other.settledBy(going) }) {
		return met
	}
	slices.SortFunc(going, circle.Compare)
	var company []org.Enrollee
	for _, id := range slices.Compact(going) {
		company = append(company, org.Enrollee{Name: u.choice.User(), Key: org.Key(id)})
	}
	for _, other := range party {
		other.choice.company = company
		close(l.waiting[other])
		delete(l.waiting, other)
	}
	return met
}

// rowsInCompany returns what must be within an admin's limit for the target to go.
func (t choice) rowsInCompany() []org.Enrollee {
	if t.company == nil || t.rows() == nil {
		return t.rows()
	}
	return t.company
}
