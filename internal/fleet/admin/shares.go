package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	shelvesAtOnce = 32
	// shelfWait ends the wait for a hub whose disk is stuck.
	shelfWait = time.Minute
)

// Locking sets the policy for unlocking devices, and looks after their shares at the hubs.
type Locking struct{ base }

// Policy returns what the organisation's devices need in order to unlock. The
// error may be a *Partial.
func (lk *Locking) Policy(ctx context.Context) (string, error) {
	partial, err := lk.pool.consult(ctx)
	if err != nil {
		return "", err
	} else if err := lk.pool.checkPolicy(ctx, partial); err != nil {
		return "", err
	}
	if lk.self.register.Policy().NeedsHub() {
		return org.UnlockHub, partial.Err()
	}
	return org.UnlockLocal, partial.Err()
}

// SetPolicy signs a policy and gives it to the hubs. Each device follows it when
// it is next running and connected. The error may be a *Partial.
func (lk *Locking) SetPolicy(ctx context.Context, unlock string) error {
	k, err := lk.self.rootKeys()
	if err != nil {
		return err
	}
	current, err := lk.Policy(ctx)
	if _, failure := SplitPartial(err); failure != nil && !errors.Is(failure, ErrPolicyLost) || current == unlock && err == nil {
		return failure
	}
	policy := org.Statement{Kind: org.Ruled, Time: time.Now().Unix()}
	if last := lk.self.register.Policy(); last != nil {
		policy.Time = max(policy.Time, last.Time+1)
	}
	if unlock == org.UnlockHub {
		policy.Escrow = share.EscrowKey(k.current())
	}
	if err := lk.self.register.Take(policy.SignAsRoot(lk.lists.Hubs(), k.roots()...)); err != nil {
		return err
	}
	_, err = lk.Policy(ctx)
	return err
}

// A restorer remakes pieces with the root key.
type restorer struct {
	roots   []ed25519.PrivateKey
	recover func(share.Ticket) (share.Share, error)
	list    *org.HubList
	hubs    map[org.Key]*wire.Caller // those that answered at first
	failed  sync.Map                 // has the keys of those that have not since
}

// callHub returns a hub's answer, or nil. A hub that has failed once counts as absent.
func callHub[T any](ctx context.Context, r *restorer, hub org.Key, request wire.Message) *T {
	if !r.reaches(hub) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shelfWait)
	defer cancel()
	answer, err := wire.Call[T](ctx, r.hubs[hub], request)
	if err != nil {
		r.failed.Store(hub, true)
	}
	return answer
}

func (r *restorer) reaches(hub org.Key) bool {
	_, failed := r.failed.Load(hub)
	return r.hubs[hub] != nil && !failed
}

// shortfall returns a *Partial if some hubs have been absent, and ErrNoHub if all have.
func (r *restorer) shortfall(ctx context.Context) error {
	var present []reply[wire.Done]
	for _, hub := range r.list.Hubs {
		if r.reaches(hub.Key) {
			present = append(present, reply[wire.Done]{addr: hub.Addr})
		}
	}
	if present == nil {
		return cmp.Or(ctx.Err(), ErrNoHub)
	}
	return cmp.Or(ctx.Err(), absent(r.list, present).Err())
}

// newRestorer first gives the hubs this admin's evictions, which they may have lost.
func (lk *Locking) newRestorer(ctx context.Context) (*restorer, error) {
	k, err := lk.self.rootKeys()
	if err != nil {
		return nil, err
	}
	replies, err := each(ctx, lk.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		for _, l := range lk.pool.connect() {
			if l.is(hub) {
				return &wire.Done{}, lk.pool.stock(ctx, l, hub)
			}
		}
		return nil, errors.New("the hubs have changed: try again")
	})
	r := &restorer{roots: k.roots(), recover: share.Recoverer(k.roots()...), list: lk.lists.Hubs(), hubs: map[org.Key]*wire.Caller{}}
	for _, reply := range replies {
		if i, err := findHub(r.list, reply.addr); err == nil {
			r.hubs[r.list.Hubs[i].Key] = reply.caller
		}
	}
	return r, err
}

func (l *hubLink) is(caller *wire.Caller) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.caller == caller
}

// A generation is one of a home's tickets, and the hubs that have a sound piece of it.
type generation struct {
	signed share.Signed[share.Ticket]
	ticket share.Ticket
	sound  []org.Key
	beside []org.Key // those that have it as a displaced one
}

// A lodged is what the hubs have of one home.
type lodged struct {
	*generation // the latest that any hub has as its first
	// all has the rest too. A copy of a home may have renewed its keys, so the home may need any.
	all    map[share.Generation]*generation
	before []org.Key // those that have a piece as a release begins
	moved  bool      // it was standing just before a change of hubs
	whole  bool      // a hub has all of the share
	pieces int       // that are sound, even if not of the kind that the list calls for; a whole one counts twice
}

// standing reports whether the hubs could give the share back as they are. An accepted
// eviction leaves one piece at most, so remaking the others cannot undo one.
func (l *lodged) standing() bool { return l.pieces >= 2 }

// count notes the first ticket that a hub has of a home. An accepted eviction may leave spare pieces, so those do not count.
func (l *lodged) count(g *generation, held wire.Testimony) {
	if l.generation == nil || g.ticket.Generation > l.ticket.Generation {
		l.generation, l.pieces, l.whole = g, 0, false
	}
	if g == l.generation && held.Sound && !held.Spare {
		if l.pieces++; held.Whole {
			l.pieces, l.whole = l.pieces+1, true
		}
	}
}

// choose makes the generation that is to be released the home's own. A backup and a stolen disk may both have asked.
func (l *lodged) choose(keys []share.Generation) error {
	var asked []string
	for _, number := range slices.Sorted(maps.Keys(l.all)) {
		g, made := l.all[number], "its first keys"
		if slices.Contains(keys, number) {
			l.generation = g
			return nil
		} else if g.sound == nil && g.beside != nil { // The hubs only keep it for backups.
			continue
		} else if began := number.Began(); began != 0 {
			made = "those of " + spell(began.Time())
		}
		asked = append(asked, fmt.Sprintf("--keys %d for %s", number, made))
	}
	if len(keys) > 0 {
		return fmt.Errorf("no copy of that home has asked with those keys: give %s", strings.Join(asked, ", or "))
	} else if len(asked) > 1 {
		return fmt.Errorf("copies of that home have asked with different keys, and one may be a thief's. A backup has the keys of its day: give %s", strings.Join(asked, ", or "))
	}
	return nil
}

// tickets gathers the tickets that a question asks for.
func (r *restorer) tickets(ctx context.Context, question wire.ListShares) map[share.Home]*lodged {
	found := map[share.Home]*lodged{}
	question.Tickets = true
	keys := slices.Collect(maps.Keys(r.hubs))
	pages := make([]*wire.Shares, len(keys))
	var asking sync.WaitGroup
	for i, key := range keys {
		asking.Go(func() { pages[i] = callHub[wire.Shares](ctx, r, key, &question) })
	}
	asking.Wait()
	for i, page := range pages {
		if page == nil {
			continue
		}
		key, counted := keys[i], map[share.Home]bool{}
		for _, held := range page.Held {
			t, err := held.Ticket.Open()
			if err != nil {
				continue
			}
			if found[t.Home] == nil {
				found[t.Home] = &lodged{all: map[share.Generation]*generation{}}
			}
			l := found[t.Home]
			g := cmp.Or(l.all[t.Generation], &generation{signed: held.Ticket, ticket: t})
			if t.KnowsSites() { // A former keeper may have the ticket from before an upgrade.
				g.signed, g.ticket = held.Ticket, t
			}
			holders := &g.beside
			if l.all[t.Generation] = g; !counted[t.Home] {
				l.count(g, held.Testimony)
				holders, counted[t.Home] = &g.sound, true
			}
			if told := held.Testimony; (told.Sound || told.Unproven) && !told.Unchecked && told.Whole == share.Unsplit(r.list) {
				*holders = append(*holders, key)
			}
		}
	}
	return found
}

// holders returns the hubs that have a piece of a home's share, even one from a release.
func (r *restorer) holders(ctx context.Context, home share.Home) (keys []org.Key) {
	for key := range r.hubs {
		page := callHub[wire.Shares](ctx, r, key, &wire.ListShares{Homes: []share.Home{home}})
		if page == nil {
			continue
		}
		for _, held := range page.Held {
			if account, err := held.Account.Open(); err == nil && account.Home == home && account.Holds {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// takers returns the hubs that are to have pieces. For one use those are the three that the home
// asks, since more would make two unlocks.
func (r *restorer) takers(t share.Ticket, once bool) []org.Hub {
	if once && !t.KnowsSites() {
		return keepers.WithoutSites(r.list, t.Home.Circle)
	}
	return t.Holders(r.list)
}

// deposit gives pieces to the keepers that lack them, and adds those that take them to sound.
func (r *restorer) deposit(ctx context.Context, homes map[share.Home]*lodged, once bool) map[share.Home]bool {
	batches, changed := map[org.Key]*share.Restoration{}, map[share.Home]bool{}
	for hub := range r.hubs {
		batches[hub] = &share.Restoration{Root: r.list.CurrentRoot(), Hub: hub, Once: once}
	}
	for home, l := range homes {
		secret := sync.OnceValues(func() (share.Share, error) { return r.recover(l.ticket) })
		inReach := slices.DeleteFunc(r.takers(l.ticket, once), func(h org.Hub) bool {
			return !r.reaches(h.Key) || l.ticket.ForStandby() && r.hubs[h.Key].Before5()
		})
		if l.whole && len(inReach) < share.Needed(r.list) { // One piece would take the whole share's place.
			continue
		}
		if i := slices.IndexFunc(inReach, func(h org.Hub) bool { return slices.Contains(l.before, h.Key) }); i > 0 {
			inReach[0], inReach[i] = inReach[i], inReach[0] // A release takes the place of one that is still unused.
		}
		for _, hub := range inReach {
			if !once && slices.Contains(l.sound, hub.Key) {
				continue
			}
			if s, err := secret(); err == nil { // A device that sealed nonsense harms only itself.
				batches[hub.Key].Deposits = append(batches[hub.Key].Deposits, s.Deposit(r.list, l.signed, home, hub.Key))
			}
			if !once && !l.standing() && !l.moved {
				batches[hub.Key].Lost = append(batches[hub.Key].Lost, home)
			}
			if once && share.Unsplit(r.list) { // Each whole share would be an unlock of its own.
				break
			}
		}
		if !once {
			r.addBeside(batches, l, inReach)
		}
	}
	for hub, batch := range batches {
		if batch.Deposits == nil && batch.Beside == nil {
			continue
		}
		restored := callHub[wire.Restored](ctx, r, hub, &wire.Restore{Restoration: share.Sign(*batch, r.roots[len(r.roots)-1])})
		if restored == nil {
			continue
		}
		for _, home := range restored.Homes {
			if l := homes[home]; l != nil {
				l.sound, changed[home] = append(l.sound, hub), true
			}
		}
	}
	return changed
}

// addBeside adds the pieces of a home's other generations that some keepers lack, the latest first.
func (r *restorer) addBeside(batches map[org.Key]*share.Restoration, l *lodged, hubs []org.Hub) {
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(l.all))) {
		g := l.all[number]
		secret := sync.OnceValues(func() (share.Share, error) { return r.recover(g.ticket) })
		for _, hub := range hubs {
			has := slices.Contains(g.sound, hub.Key) || slices.Contains(g.beside, hub.Key)
			if g == l.generation || has {
				continue
			}
			if s, err := secret(); err == nil {
				batches[hub.Key].Beside = append(batches[hub.Key].Beside, s.Deposit(r.list, g.signed, g.ticket.Home, hub.Key))
			}
		}
	}
}

// restore gives each keeper the pieces that it lacks, of the members whose ticket is on any
// hub and that may selects. It returns for how many homes it did so. Calls of may do not overlap.
func (r *restorer) restore(ctx context.Context, may func(share.Home, *lodged) bool) (homes int) {
	var mu sync.Mutex
	var shelves errgroup.Group
	shelves.SetLimit(shelvesAtOnce)
	for shelf := range vault.Shelves {
		shelves.Go(func() error {
			found := r.tickets(ctx, wire.ListShares{Shelf: uint8(shelf)})
			mu.Lock()
			maps.DeleteFunc(found, func(home share.Home, l *lodged) bool { return !may(home, l) })
			mu.Unlock()
			changed := r.deposit(ctx, found, false)
			mu.Lock()
			defer mu.Unlock()
			homes += len(changed)
			return nil
		})
	}
	_ = shelves.Wait()
	return homes
}

// RestoreShares gives each keeper the pieces that it lacks, and returns for how many homes
// it did so. A share that the hubs have lost may be an evicted device's, so it is remade only
// once they have had the ledger of every admin, but those named in without. The error may be
// a *Partial, or an ErrForgotten.
func (lk *Locking) RestoreShares(ctx context.Context, without ...string) (homes int, err error) {
	r, err := lk.newRestorer(ctx)
	if err != nil {
		return 0, err
	}
	awaited, err := lk.awaitedAdmins(ctx, without)
	if err != nil {
		return 0, err
	}
	var damage error
	withheld := 0
	homes = r.restore(ctx, func(home share.Home, l *lodged) bool {
		switch lost := lk.self.ledger.damage(func(id circle.ID) bool { return id == home.Circle }); {
		case l.standing():
			return true
		case lost != nil: // That record may be this very device's eviction.
			damage = fmt.Errorf("the shares of one circle were left out, since %w", lost)
		case awaited != nil:
			withheld++
		default:
			return true
		}
		return false
	})
	if withheld > 0 {
		err = fmt.Errorf("%w of %s, which an admin may have evicted: have %s run `lockbox admin refill`, and run this again. To go on without an admin's evictions, give --without NAME",
			ErrForgotten, text.Count(withheld, "device"), strings.Join(awaited, " and "))
	}
	act := Act{Action: "shares.restore", Detail: text.Count(homes, "device")}
	if len(without) > 0 {
		act.Detail += ", without the evictions of " + text.Count(len(without), "admin")
	}
	return homes, cmp.Or(err, damage, r.shortfall(ctx), lk.pool.record(ctx, act))
}

// awaitedAdmins names the other admins whose ledgers some hub has yet to be given, and the
// revoked ones whose evictions this ledger may lack.
func (lk *Locking) awaitedAdmins(ctx context.Context, without []string) (names []string, err error) {
	_ = lk.logs.inherit(ctx, nil) // Whoever it leaves unsettled is named.
	others := slices.DeleteFunc(lk.self.register.Admins(), func(c *org.Cert) bool {
		return c.Key == lk.self.cert.Key || c.Role == org.Auditor || lk.self.ledger.inherited(c.Key)
	})
	for _, name := range without {
		named := func(c *org.Cert) bool { return dossier.Fold(c.Name) == dossier.Fold(name) }
		if !slices.ContainsFunc(lk.self.register.Admins(), named) {
			return nil, fmt.Errorf("no admin is called %q: `lockbox admin admins` lists them", name)
		}
		others = slices.DeleteFunc(others, named)
	}
	m, err := lk.pool.recall(ctx)
	for _, c := range others {
		if !lk.self.register.IsAdmin(c) {
			names = append(names, c.Name+" (who is revoked, and so cannot)")
		} else if !m.refilledBy(c.Key) {
			names = append(names, c.Name)
		}
	}
	return names, err
}

// moveShares keeps sleeping devices' shares with their keepers as the hubs change. It moves
// only those that are standing, and returns them, or that were just before the change. The
// rest stay as they are, for RestoreShares.
func (lk *Locking) moveShares(ctx context.Context, before map[share.Home]bool) (standing map[share.Home]bool) {
	if !lk.HasShares() {
		return nil
	}
	standing = map[share.Home]bool{}
	if r, err := lk.newRestorer(ctx); err == nil {
		r.restore(ctx, func(home share.Home, l *lodged) bool {
			standing[home], l.moved = l.standing(), before[home]
			return l.standing() || l.moved
		})
	}
	return standing
}

// Release lets a removed device's home unlock once more, within share.ReleaseLasts.
// The home must have asked a hub. The release is in the register before any piece leaves.
// If copies of the home have asked with different keys, one generation must be given. The error may be a *Partial.
func (lk *Locking) Release(ctx context.Context, user, nameOrID string, keys ...share.Generation) (Device, error) {
	r, err := lk.newRestorer(ctx)
	if err != nil {
		return Device{}, err
	}
	t, _, err := lk.logs.find(ctx, Clue{User: user, Device: nameOrID})
	if err != nil {
		return Device{}, err
	}
	device, home := t.preview(nil).Target, share.HomeOf(t.Log.ID(), t.device.ID)
	if t.device.Standby {
		return device, errors.New("that is a standby, which has no home to unlock: its owner makes another with `lockbox standby on`")
	} else if t.device.State == circle.Member {
		return device, fmt.Errorf("%s is a member, and needs no release: if it cannot unlock, run `lockbox admin restore-shares`", t.device.Name)
	}
	found := r.tickets(ctx, wire.ListShares{Homes: []share.Home{home}})
	if _, err := SplitPartial(r.shortfall(ctx)); err != nil {
		return device, err
	}
	if maps.DeleteFunc(found, func(h share.Home, _ *lodged) bool { return h != home }); len(found) == 0 {
		return device, fmt.Errorf("%s has not asked a hub since it was removed: have its owner run `lockbox unlock` or `lockbox up` on it, and try again", t.device.Name)
	}
	if err := found[home].choose(keys); err != nil {
		return device, err
	}
	before := r.holders(ctx, home)
	if earlier := time.Unix(lk.self.register.ReleasedAt(t.device.ID), 0); time.Since(earlier) < share.ReleaseLasts && before == nil &&
		share.Unsplit(r.list) && slices.ContainsFunc(r.list.Hubs, func(h org.Hub) bool { return !r.reaches(h.Key) }) {
		return device, fmt.Errorf("%w: the absent hub may still have the release of %s, and a second would let the home open twice: "+
			"start that hub or remove it, or wait until %s", ErrNoHub, spell(earlier), spell(earlier.Add(share.ReleaseLasts)))
	}
	notice := org.Statement{Kind: org.Released, Time: time.Now().Unix(), User: t.User(), Keys: []org.Key{org.Key(t.device.ID)}}
	for _, ending := range lk.self.register.Endings(t.User()) { // An offboarding ends any release that is not later.
		notice.Time = max(notice.Time, ending.Time+1)
	}
	if s := lk.self.register.Standing(t.User()); s.Suspended() { // So does a suspension, while it lasts.
		notice.Time = max(notice.Time, s.Since+1)
	}
	if err := lk.self.register.Take(notice.SignAsRoot(r.list, r.roots...)); err != nil {
		return device, err
	}
	if _, err := lk.pool.consult(ctx); err != nil {
		return device, err
	}
	found[home].sound, found[home].before = nil, before
	r.deposit(ctx, found, true)
	if len(found[home].sound) < share.Needed(r.list) {
		err = fmt.Errorf("%w: too few of its keepers took the release, so try again when they are back", ErrNoHub)
	}
	return device, cmp.Or(err, r.shortfall(ctx))
}
