package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// hubKey derives the key of a hub that is added, so that any copy of the root
// key's home, however old, can configure it.
func hubKey(root ed25519.PrivateKey, salt []byte, addr string) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, root.Seed())
	mac.Write(slices.Concat([]byte("lockbox hub key\x00"), salt, []byte(addr)))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// derivedKey returns the private key of a hub that one of some root keys added, or nil.
func (me *credentials) derivedKey(h org.Hub, roots ...ed25519.PrivateKey) ed25519.PrivateKey {
	for _, change := range me.register.Changes() {
		if !slices.ContainsFunc(change.Added, h.Is) {
			continue
		}
		for _, root := range roots {
			if key := hubKey(root, change.Salt, h.Addr); org.KeyOf(key) == h.Key {
				return key
			}
		}
	}
	return nil
}

func addHub(list *org.HubList, addr string, key ed25519.PrivateKey) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 || host == "" {
		return fmt.Errorf("%q is not a hub's address: give a host and a port, such as hub1.example.com:7400", addr)
	}
	if _, err := findHub(list, addr); err == nil {
		return fmt.Errorf("%s is in the hub list already", addr)
	}
	list.Hubs = append(list.Hubs, org.Hub{Addr: addr, Key: org.KeyOf(key)})
	return nil
}

func findHub(list *org.HubList, addr string) (int, error) {
	var addrs []string
	for i, h := range list.Hubs {
		if addrs = append(addrs, h.Addr); h.Addr == addr {
			return i, nil
		}
	}
	return 0, fmt.Errorf("%s is not in the hub list, which has %q", addr, addrs)
}

// An Operator configures the hubs, changes their list and refills them.
type Operator struct {
	base
	locking *Locking
}

// HubConfig returns the file that a listed hub starts from.
func (op *Operator) HubConfig(addr string) ([]byte, error) {
	k, err := op.self.rootKeys()
	if err != nil {
		return nil, err
	}
	list := op.lists.Hubs()
	i, err := findHub(list, addr)
	if err != nil {
		return nil, err
	}
	if key := op.self.derivedKey(list.Hubs[i], k.roots()...); key != nil {
		k.Hubs = append(k.Hubs, key)
	}
	for _, key := range k.Hubs {
		if org.KeyOf(key) == list.Hubs[i].Key {
			return hub.MarshalFile(key, list), nil
		}
	}
	return nil, fmt.Errorf("this home lacks the key of %s: give it a new one with `lockbox admin hubs replace`", addr)
}

// ChangeHubs removes and adds hubs in one new list. An address in both gets a new key.
func (op *Operator) ChangeHubs(ctx context.Context, remove, add []string) error {
	return op.Relist(ctx, HubChange{Remove: remove, Add: add})
}

// change publishes a list, and has the shares follow their keepers.
func (op *Operator) change(ctx context.Context, edit func(*draft) error, r removal) error {
	// Before, for a hub that has come up since the last change, and after, for this one.
	before := op.locking.moveShares(ctx, nil)
	defer op.locking.moveShares(ctx, before)
	op.pool.passOnMemory(ctx)
	for began, fewest := time.Now(), math.MaxInt; ; {
		err := op.pool.publish(ctx, edit, r)
		if left, ok := errors.AsType[lastCopies](err); ok && left.circles < fewest { // A large hub takes long, and is getting on.
			began, fewest = time.Now(), left.circles
		}
		mayPass := errors.Is(err, errPassing) && time.Since(began) <= settleWait || errors.Is(err, errAway) && time.Since(began) <= awayWait
		if mayPass && pace.Sleep(ctx, redialPause) {
			continue
		}
		if err != nil && !errors.Is(err, ErrUnpublished) { // They stay.
			op.pool.undrain(context.WithoutCancel(ctx), r)
		}
		return err
	}
}

// Relist makes a change of hubs, unless that would lose a circle or endanger an unlock share.
func (op *Operator) Relist(ctx context.Context, c HubChange) error {
	site, remove, add := c.Site, c.Remove, c.Add
	return op.change(ctx, func(d *draft) error {
		list := &d.HubList
		for _, addr := range remove {
			i, err := findHub(list, addr)
			if err != nil {
				return err
			}
			if len(remove) == 1 {
				site = cmp.Or(site, list.Hubs[i].Site)
			}
			d.change.Retired = append(d.change.Retired, list.Hubs[i].Key)
			if !slices.ContainsFunc(d.running, func(r reply[standing]) bool { return r.addr == addr }) {
				d.change.Unreached = append(d.change.Unreached, list.Hubs[i].Key)
			}
			list.Hubs = slices.Delete(list.Hubs, i, i+1)
		}
		for _, addr := range add {
			if err := addHub(list, addr, hubKey(d.root, d.change.Salt, addr)); err != nil {
				return err
			}
			list.Hubs[len(list.Hubs)-1].Site = site
			d.change.Added = append(d.change.Added, list.Hubs[len(list.Hubs)-1])
		}
		if len(list.Hubs) == 0 {
			return errors.New("that is the last hub: add another first")
		} else if op.locking.HasPolicy() { // A device that has slept through its end still needs its share.
			// A standby's alone is no reason to refuse: it locks nobody out, and RestoreShares remakes it from the ticket of a keeper that stays.
			return keepsShares(d, op.self.register.Changes(), c.Without)
		}
		return nil
	}, removal{c.leaving(), c.Without})
}

// Unreached reports whether a hub did not answer when it was removed.
func (op *Operator) Unreached(hub org.Key) bool { return op.self.register.Unreached(hub) }

// A standing is what a running hub says before the list is changed.
type standing struct {
	*wire.Health
	steady bool
	memory *wire.Memory
	// The rest is known only of a hub that is to leave.
	lastCopies int         // circles whose parcels may be in no other depot
	holders    [][]org.Key // as in wire.Holders
}

// errPassing is worth waiting out: a new keeper is ready before the old one has learnt that it is.
var errPassing = errors.New("has yet to pass some circles' work to another keeper")

// lastCopies is errPassing for a depot.
type lastCopies struct {
	addr    string
	circles int
}

func (e lastCopies) Error() string {
	return fmt.Sprintf("the depot of %s %v, or misses part of it (circles to go: %d): start the other hubs, mend its disk or bucket, "+
		"or wait, and try again. To give that work up, stop it first", e.addr, errPassing, e.circles)
}

func (lastCopies) Unwrap() error { return errPassing }

// keepsLogs refuses a list that drops a hub which may have some circle's last copy. Hubs
// take nothing from one that is unlisted, so what it alone holds would go with it. Every circle
// needs a keeper that stays and is steady, and the hub must be in touch with the others.
func keepsLogs(last, next *org.HubList, running []reply[standing]) error {
	dropped := func(addr string) bool { _, err := findHub(next, addr); return err != nil }
	if len(running) == 0 && slices.ContainsFunc(last.Hubs, func(h org.Hub) bool { return dropped(h.Addr) }) {
		return fmt.Errorf("%w, so none can say whether that one has a circle's last copy: check the network or, if all are gone for good, first add and start a new one", ErrNoHub)
	}
	doubtful := len(last.Hubs)
	for _, r := range running {
		if !dropped(r.addr) && r.value.steady {
			doubtful--
		}
	}
	for _, r := range running {
		switch {
		case !dropped(r.addr) || r.value.Circles == 0:
		case doubtful >= len(keepers.First(last.Hubs)):
			return fmt.Errorf("no other hub is ready to take over some circles from %s: let the others connect and refill, add one, or first remove those that are gone for good", r.addr)
		case r.value.Peers == 0:
			return fmt.Errorf("%s is cut off from the other hubs, and may have circles that they lack: connect it or, to give those up, stop it first", r.addr)
		case r.value.strands(last, next):
			return fmt.Errorf("%s %w: connect it to the hubs that stay or, to give those circles up, stop it first", r.addr, errPassing)
		case r.value.lastCopies > 0:
			return lastCopies{r.addr, r.value.lastCopies}
		}
	}
	return nil
}

// Refill waits until every hub that can be reached holds its part of the ledger, and
// returns how many those are. Any other call starts the same work, but does not
// wait for much of it. Refill then enters the hubs' evictions in the ledger, since a home
// that has been restored lacks its own latest ones. The error may be a *Partial.
func (op *Operator) Refill(ctx context.Context) (hubs int, err error) {
	var unreached error
	var stocked []reply[wire.Done]
	var expired bool
	for list := (*org.HubList)(nil); list != op.lists.Hubs(); { // A list that is learnt on the way changes each hub's part.
		var links []*hubLink
		list, links = op.pool.roster()
		stocked, unreached, err = nil, nil, nil
		for _, l := range links {
			caller, absence := l.get(ctx)
			if absence != nil {
				unreached = errors.Join(unreached, absence)
			} else if failure := whileWell(ctx, l, caller, func(ctx context.Context) error { return op.pool.stock(ctx, l, caller) }); failure != nil && (caller.Ended() || errors.Is(failure, errUnwell)) {
				unreached = errors.Join(unreached, failure)
			} else if failure != nil && !errors.Is(failure, ErrOnlyLedger) {
				err = errors.Join(err, failure)
			} else {
				stocked, expired = append(stocked, reply[wire.Done]{addr: l.hub.Addr}), expired || failure != nil
			}
		}
	}
	if expired {
		err = errors.Join(err, op.self.ledger.damage(func(circle.ID) bool { return true }))
		return len(stocked), errors.Join(cmp.Or(err, ErrOnlyLedger), unreached)
	}
	var copied []reply[wire.Index]
	if len(stocked) > 0 {
		var failure error
		if copied, failure = op.logs.copyEvictions(ctx); failure != nil {
			err = errors.Join(err, fmt.Errorf("copy the hubs' evictions into the ledger: %w", failure))
		}
	}
	if len(stocked) == len(op.lists.Hubs().Hubs) {
		op.pool.passOnMemory(ctx)
		_ = op.logs.inherit(ctx, nil) // RestoreShares names an admin whom it leaves unsettled.
	}
	err = errors.Join(err, op.self.ledger.damage(func(circle.ID) bool { return true }))
	if len(stocked) > 0 {
		err = errors.Join(err, op.pool.checkPolicy(ctx, absent(op.lists.Hubs(), stocked)))
	}
	if err != nil || len(stocked) == 0 || wire.Refused(unreached, wire.Denied) {
		return len(stocked), errors.Join(err, unreached)
	}
	return len(stocked), cmp.Or(absent(op.lists.Hubs(), stocked), absent(op.lists.Hubs(), copied)).Err()
}

var errUnwell = errors.New("cannot store anything")

// whileWell makes calls that may rightly take long, and ends them once the hub says that its disk hangs.
func whileWell(ctx context.Context, l *hubLink, hub *wire.Caller, calls func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var probing sync.WaitGroup
	defer probing.Wait()
	defer cancel(nil)
	probing.Go(func() {
		for pace.Sleep(ctx, standInWait) {
			if _, err := wire.Call[wire.Health](ctx, hub, &wire.Probe{}); wire.Refused(err, wire.Full) {
				cancel(fmt.Errorf("hub %s %w: %w", l.hub.Addr, errUnwell, err))
			}
		}
	})
	err := calls(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Announce gives each hub the notices that it lacks, and takes those that this
// home does. It tries once, and returns nil if every hub has them all on disk.
func (op *Operator) Announce(ctx context.Context) *Unheard { return op.pool.announce(ctx) }
