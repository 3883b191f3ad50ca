package unlock

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// Discover returns the hub list of whichever hub answers at an address. Only a circle's log, in which
// the user's own phrase is live, shows that it is their organisation's.
func Discover(ctx context.Context, network link.Network, addr string) (*org.HubList, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	c, health, err := wire.Open[wire.Health](ctx, network, org.NewKey(), org.Hub{Addr: addr}, nil, &wire.Probe{}, nil)
	if err != nil {
		return nil, err
	}
	c.Close()
	list, err := org.ParseHubList(health.Hubs)
	if err != nil {
		return nil, fmt.Errorf("%s is no hub of an organisation: %w", addr, err)
	}
	return list, nil
}

// A Rescue is a machine's request for the shares of its user's standbys. No two calls of its functions overlap.
type Rescue struct {
	Network link.Network
	List    *org.HubList
	Key     ed25519.PrivateKey // the machine's
	User    string
	Name    string // the machine's
	Version string // of this program
	// Prove sets a proof's Owner, and signs it with that key. It is called for each connection.
	Prove func(share.Proof) (share.Signed[share.Proof], error)
	// Fits reports whether a share, with the phrase, gives a standby's key.
	Fits func(standby share.Home, s share.Share) bool
	// Progress, if set, is called once a keeper holds the request, and at each change.
	Progress func(Progress)
	// Patience is how long to bear with hubs that may yet find the circle, or their pieces. Only the context ends the wait for an approval.
	Patience time.Duration
}

// Progress is how far a rescue has got.
type Progress struct {
	Circle   circle.ID
	Code     string // for the user to read to the helpdesk
	Approved bool
	Lapsed   bool // an earlier approval of this machine has expired, and another is awaited
	Short    bool // too few keepers are in reach
}

// Rescued is what the keepers have given a machine.
type Rescued struct {
	List *org.HubList // the newest
	Log  *circle.Log  // all that those keepers have
	// Arrivals are their word on its joins.
	Arrivals circle.Arrivals
	// Standbys is never empty. It lacks any that serves and of which too few pieces came.
	Standbys []Standby
	// Pieces has all that came, in the order of the joins: those of standbys that no longer serve too.
	Pieces []standby.Pieces
	// Ahead is how far their clocks are ahead of this machine's.
	Ahead time.Duration
}

// A Standby is one whose share the machine has been given.
type Standby struct {
	Ticket share.Ticket
	Share  share.Share
	Lodged time.Time // when the keepers got the share, by their clocks; zero if they have forgotten
}

// The errors of a rescue that callers may tell apart. Any other refusal has the hub's words.
var (
	ErrWrongPhrase = errors.New("the hubs know no circle of that user with that owner phrase")
	ErrNoStandby   = errors.New("the circle has no standby")
	ErrSuspended   = errors.New("the user is suspended")
	ErrOffboarded  = errors.New("the user has been offboarded")
	ErrNoPieces    = errors.New("too few of the keepers have a piece of the standby's share: ask an admin to run `lockbox admin restore-shares`")
	// ErrNotApproved, or else share.ErrLapsed, comes with the context's error if that ends the wait for the helpdesk.
	ErrNotApproved = errors.New("the helpdesk has not approved this machine")
)

// errNewList ends an attempt that has learnt of other hubs.
var errNewList = errors.New("the list of hubs has changed")

// Run finds the circle, waits for the helpdesk's approval, and returns the shares. It changes no log.
func (r Rescue) Run(ctx context.Context) (*Rescued, error) {
	if err := errors.Join(org.CheckName(r.User), org.CheckName(r.Name)); err != nil {
		return nil, err
	}
	for a := (&attempt{Rescue: r, arrivals: circle.Arrivals{}}); ; {
		rescued, err := a.run(ctx)
		if err == nil {
			rescued.Ahead = a.keepersAhead(ctx)
		}
		if !errors.Is(err, errNewList) {
			return rescued, err
		}
	}
}

// An attempt asks all the hubs at once, since only its keepers know a user's circle, and goes on with those.
type attempt struct {
	Rescue

	mu       sync.Mutex // it also orders the calls of the Rescue's functions
	changed  chan struct{}
	circle   circle.ID
	approval share.Signed[share.Approval]
	approved chan struct{} // is closed when there first is one
	lapsed   bool
	words    map[org.Key]share.Signed[share.Word]
	given    map[org.Key]*wire.Rescued
	arrivals circle.Arrivals
	errs     map[org.Key]error // each hub's latest; nil until the first, and while it holds the request
	broken   error             // no proof can be had
	told     Progress
}

func (a *attempt) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	pace.Poke(a.changed)
}

func (a *attempt) run(ctx context.Context) (*Rescued, error) {
	list := a.List
	a.changed, a.approved, a.approval = make(chan struct{}, 1), make(chan struct{}), nil
	a.words, a.given, a.errs = map[org.Key]share.Signed[share.Word]{}, map[org.Key]*wire.Rescued{}, map[org.Key]error{}
	var askers sync.WaitGroup
	defer askers.Wait()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	for _, hub := range list.Hubs {
		askers.Go(func() { a.pester(asking, list, hub) })
	}
	var best *Rescued
	var enough <-chan time.Time
	var patience <-chan time.Time
	for approved, impatient := false, false; ; {
		if now := a.isApproved(); patience == nil || now != approved { // Patience begins again with the approval.
			patience, impatient, approved = time.After(a.Patience), false, now
		}
		select {
		case <-a.changed:
		case <-patience:
			impatient = true
		case <-enough:
			return best, nil
		case <-ctx.Done():
			return nil, a.unfinished(ctx.Err())
		}
		rescued, pending, err := a.review(list, impatient && a.isApproved() == approved)
		best = cmp.Or(rescued, best)
		if best == nil && err != nil {
			return nil, err
		} else if best != nil && (!pending || best.lacksNoPiece()) {
			return best, nil
		} else if best != nil && enough == nil { // The last keeper may have a piece of another standby.
			enough = time.After(roundTime)
		}
	}
}

func (r *Rescued) lacksNoPiece() bool {
	return len(r.Standbys) == len(r.Log.Serving()) && !slices.ContainsFunc(r.Pieces, func(p standby.Pieces) bool { return len(p.ByHub) < share.Needed(r.List) })
}

func (a *attempt) isApproved() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.approval != nil
}

// hubsToAsk is called with the lock.
func (a *attempt) hubsToAsk(list *org.HubList) []org.Hub {
	if a.circle == (circle.ID{}) {
		return list.Hubs
	}
	return keepers.Of(list, a.circle)
}

// review returns the shares that can be had now, and whether a hub has yet to say its last. Without any, it says why to give up, if it is time to.
func (a *attempt) review(list *org.HubList, impatient bool) (_ *Rescued, pending bool, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.List != list {
		return nil, true, errNewList
	}
	hubs, given := a.hubsToAsk(list), map[org.Key]*wire.Rescued{}
	var errs []error
	inReach := 0
	for _, hub := range hubs {
		switch {
		case a.given[hub.Key] != nil:
			given[hub.Key] = a.given[hub.Key]
		case a.errs[hub.Key] != nil:
			errs = append(errs, a.errs[hub.Key])
			continue
		default:
			pending = true
		}
		inReach++
	}
	if a.circle == (circle.ID{}) {
		if pending {
			return nil, true, a.broken
		}
		return nil, false, cmp.Or(a.broken, unfound(errs, len(keepers.First(hubs)), impatient))
	}
	a.report(inReach < share.Needed(list))
	if rescued := a.combine(given); rescued != nil {
		return rescued, pending, nil
	}
	return nil, pending, cmp.Or(a.broken, hopeless(errs, len(given), len(hubs), share.Needed(list), impatient))
}

func (a *attempt) report(short bool) {
	p := Progress{Circle: a.circle, Code: circle.RescueCode(a.circle, circle.IDOf(a.Key)), Approved: a.approval != nil, Short: short}
	p.Lapsed = a.lapsed && !p.Approved
	if p != a.told && a.Progress != nil {
		a.Progress(p)
	}
	a.told = p
}

// unfinished says what was still awaited when the context ended.
func (a *attempt) unfinished(err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.told.Code == "" || a.told.Approved:
		errs := []error{err}
		for _, hub := range a.hubsToAsk(a.List) {
			errs = append(errs, a.errs[hub.Key])
		}
		return fmt.Errorf("too few of the circle's keepers have answered: %w", errors.Join(errs...))
	case a.told.Lapsed:
		return fmt.Errorf("%w (%w)", share.ErrLapsed, err)
	}
	return fmt.Errorf("%w (%w)", ErrNotApproved, err)
}

// combine returns the shares that some keepers' answers give, or nil. The log is all of theirs together.
func (a *attempt) combine(given map[org.Key]*wire.Rescued) *Rescued {
	rescued := &Rescued{List: a.List, Log: circle.Empty(a.circle), Arrivals: maps.Clone(a.arrivals)}
	for _, m := range given {
		rescued.Log, _ = rescued.Log.Merge(m.Records) // It takes the valid ones.
	}
	if user := rescued.Log.Enrolment(); user == nil || user.Root != a.List.Root {
		return nil
	}
	for _, id := range rescued.Log.EveryStandby() {
		home, pieces := share.HomeOf(a.circle, id), map[org.Key]share.Piece{}
		var s Standby
		var lodged share.Time
		for hub, m := range given {
			for _, p := range m.Pieces {
				if t, err := p.Ticket.Open(); err == nil && t.Home == home && t.ForStandby() {
					s.Ticket, pieces[hub], lodged = t, p.Piece, share.Earliest(lodged, p.Lodged)
				}
			}
		}
		if len(pieces) > 0 {
			rescued.Pieces = append(rescued.Pieces, standby.Pieces{Ticket: s.Ticket, ByHub: pieces})
		}
		if !rescued.Log.Serves(id) {
			continue
		} else if lodged != 0 {
			s.Lodged = lodged.Time()
		}
		if whole, fits := share.Combine(pieces, func(candidate share.Share) bool { return a.Fits(home, candidate) }); fits {
			s.Share = whole
			rescued.Standbys = append(rescued.Standbys, s)
		}
	}
	if rescued.Standbys == nil {
		return nil
	}
	return rescued
}
