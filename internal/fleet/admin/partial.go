package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// A Partial says that an answer was built without some of the hubs, any of
// which may know of a circle, a join or an eviction that the others do not.
// Or it says that the hubs have lost their records, and no admin has vouched for them since.
//
// A method that returns one as its error returns what the other hubs know with it.
type Partial struct {
	Absent []string `json:"absent"` // addresses of the hubs that did not answer, or could not vouch for their answer
	Hubs   int      `json:"hubs"`   // in the list
	// Unheard counts the users who were enrolled before Forgotten, and of whom the hubs have had no circle since.
	Unheard   int       `json:"unheard_users,omitempty"`
	Forgotten time.Time `json:"records_lost,omitzero"`

	confined bool // to too few sites to have all of a circle's keepers
	// unrefilled says that no hub has heard from the root key's home since it lost its disk, so the register may lack anything.
	unrefilled bool
}

func (p *Partial) Error() string {
	var reasons []string
	if len(p.Absent) > 0 {
		reasons = append(reasons, fmt.Sprintf("it lacks whatever only %s may know", strings.Join(p.Absent, ", ")))
	}
	if !p.Forgotten.IsZero() {
		reasons = append(reasons, p.Doubt()+": once all have had time to connect, or if the hubs are new, run `lockbox admin hubs vouch`")
	}
	if p.unrefilled {
		reasons = append(reasons, "the hubs have new disks, and lack what other admins have done until `lockbox admin refill` has run in the root key's home")
	}
	return fmt.Sprintf("this answer is partial, from %d of %d hubs: %s", p.Hubs-len(p.Absent), p.Hubs, strings.Join(reasons, "; "))
}

// Doubt says what the hubs may have lost at Forgotten.
func (p *Partial) Doubt() string {
	doubt := fmt.Sprintf("%v of before %s, or first started then, so any circle that has been off since is unknown", ErrForgotten, spell(p.Forgotten))
	if p.Unheard > 0 {
		doubt += fmt.Sprintf(" (there are fewer circles than enrolments for %s: see `lockbox admin enrolments`)", text.Count(p.Unheard, "user"))
	}
	return doubt
}

// Err returns p as an error, which is nil if p is.
func (p *Partial) Err() error {
	if p == nil {
		return nil
	}
	return p
}

// couldHideACircle reports whether all the keepers of some circle may be absent.
func (p *Partial) couldHideACircle() bool {
	return p != nil && len(p.Absent) >= keepers.Count && !p.confined
}

// SplitPartial separates the error that comes with an answer from one that
// comes instead of it.
func SplitPartial(err error) (*Partial, error) {
	if p, ok := err.(*Partial); ok { //nolint:errorlint // One that is wrapped explains a failure.
		return p, nil
	}
	return nil, err
}

// IsPartial reports whether err, be it a failure or not, is owed to absent hubs.
func IsPartial(err error) bool {
	_, ok := errors.AsType[*Partial](err)
	return ok
}

// absent returns the listed hubs that gave no reply, or nil.
func absent[T any](list *org.HubList, replies []reply[T]) *Partial {
	p := &Partial{Hubs: len(list.Hubs)}
	var gone []org.Hub
	for _, hub := range list.Hubs {
		if !slices.ContainsFunc(replies, func(r reply[T]) bool { return r.addr == hub.Addr }) {
			p.Absent, gone = append(p.Absent, hub.Addr), append(gone, hub)
		}
	}
	if p.Absent == nil {
		return nil
	}
	p.confined = list.HasSites() && !keepers.CouldKeep(list, gone)
	return p
}
