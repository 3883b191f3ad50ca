package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	callsAtOnce = 256
	maxSearch   = 1000
	// An admin's heartbeat waits for an echo, which may be behind long listings.
	adminPatience = 5 * wire.Heartbeat
	// disagreeAfter is far longer than a member takes to merge a change.
	disagreeAfter = 10 * time.Second
)

var errUnsteady = errors.New("it has yet to take over its share from the other hubs")

// desk answers admins.
type desk struct {
	*server
	ledgers      ledgers
	intents      intents
	receipts     sync.Map // the digests for which one has been shown
	acknowledged sync.Map // the admins who have been sent receipts for all their notices

	mu         sync.Mutex
	allowances map[org.Key]*rate.Limiter
}

func newDesk(s *server) *desk {
	return &desk{server: s, allowances: map[org.Key]*rate.Limiter{}, intents: intents{circles: map[circle.ID]map[org.Key]*wire.Intend{}}}
}

func (d *desk) allowance(admin org.Key) *rate.Limiter {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.allowances[admin] == nil {
		d.allowances[admin] = rate.NewLimiter(rate.Limit(d.limits.AdminPerMinute)/60, d.limits.AdminPerMinute)
	}
	return d.allowances[admin]
}

func (d *desk) serve(ctx context.Context, c *wire.Conn, key org.Key, certBytes []byte) *wire.Refusal {
	notAdmin := wire.Refuse(wire.Denied, "this admin has been revoked, or belongs to another organisation")
	cert, err := org.ParseCert(certBytes)
	if err != nil || cert.Key != key || !d.register.IsAdmin(cert) {
		return notAdmin
	}
	if refusal := d.unlisted(); refusal != nil {
		return refusal
	}
	if d.hasRoot(cert) { // It has just shown its list.
		d.peers.inform()
	}
	c.Patience = adminPatience
	c.Write(0, &wire.Done{})
	ctx, cancel := context.WithCancel(ctx)
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	defer func() { cancel(); _ = calls.Wait() }()
	for told := d.list.get(); ; {
		call, m, err := c.Read()
		if err != nil {
			return nil
		}
		if hubs, ok := m.(*wire.Hubs); ok {
			d.learnFromCaller(hubs.List)
		}
		if list := d.list.get(); list != told {
			c.Send(&wire.Hubs{List: list.Marshal()})
			told = list
		}
		if !d.register.IsAdmin(cert) {
			return notAdmin
		}
		if _, ping := m.(*wire.Ping); ping {
			c.Send(m)
			continue
		}
		calls.Go(func() error {
			reply := answer(d.handle(ctx, c, cert, m))
			if page, ok := reply.(*wire.Listings); ok && c.Before5() {
				page.LeaveOutStandbys()
			} else if ok {
				page.AddDeposited()
			}
			c.Write(call, reply)
			return nil
		})
	}
}

func (d *desk) handle(ctx context.Context, c *wire.Conn, admin *org.Cert, m wire.Message) (wire.Message, error) {
	if err := d.forbidden(admin, m); err != nil {
		return nil, err
	}
	if offered, ok := m.(*wire.Notices); ok {
		d.awaitRivals(ctx, offered.Notices...)
		if err := d.holdNewNotices(ctx, c, admin, offered.Notices); err != nil {
			return nil, err
		} else if !d.register.IsAdmin(admin) {
			return nil, fmt.Errorf("the admin %q has been revoked", admin.Name)
		}
	}
	if offered, ok := m.(*wire.Notices); ok && admin.Limited() {
		if err := d.takeNotices(ctx, c, admin, offered.Notices); err != nil {
			return nil, err
		}
		m = &wire.Notices{} // All that follows any admin's call is still to do.
	}
	switch m := m.(type) {
	case *wire.Spend:
		return &wire.Done{}, d.chargeOrTry(ctx, admin, m.Removals, m.Trial)
	case *wire.Intend:
		if len(m.Devices) > circle.MaxMembers {
			return nil, wire.ErrUnexpected
		}
		return d.intents.swap(admin.Key, m), nil
	case *wire.Receipts:
		d.redeem(m)
		return &wire.Done{}, nil
	case *wire.Hubs:
		return &wire.Done{}, d.list.save()
	case *wire.Memory:
		if ro := d.peers.follow(); d.peers.steady.Load() != ro {
			return nil, errUnsteady
		} else if err := d.durable(ctx); err != nil {
			return nil, err
		}
		return &wire.Done{}, d.memory.ExtendLogs(m.Logs)
	case *wire.Whole:
		since, logs := d.memory.Since()
		return &wire.Memory{
			Since: since, Logs: logs, Met: d.memory.Met(), Refilled: d.ledgers.refilled(d.peers.follow(), d.store.has),
			PolicyLost: d.register.Policy() == nil && d.shares.knowsOfAny(), Intents: true, Uninformed: !d.memory.Informed(),
			Hears: d.peers.inReach(), StoreFailure: depotHost{d.server}.storeFailure(),
		}, nil
	case *wire.CompareNotices, *wire.FetchNotices, *wire.Notices:
		reply, err := d.register.Answer(m)
		if offered, ok := m.(*wire.Notices); ok && err == nil && !d.hasRoot(admin) {
			d.sendReceipts(c, actsAmong(admin, offered.Notices...))
		}
		d.list.catchUp()
		d.peers.change(func() {}) // A notice may show that the hub started from an old list.
		// No admin goes unlisted, and all that the reply names is then durable.
		return reply, cmp.Or(err, d.register.Take(org.CertNotice(admin)))
	case *wire.Submit:
		circles := map[circle.ID]bool{}
		for _, u := range m.Updates {
			circles[u.Circle] = true
		}
		defer d.acknowledge(c, admin, circles)
		return &wire.Done{}, d.submit(ctx, admin, m.Updates)
	case *wire.Find:
		index := d.find(m)
		if err := d.legible(c, index); err != nil && m.User != "" {
			return nil, err
		}
		return index, cmp.Or(d.doubt(len(index.Entries) == 0 && m.From == 0), d.backs(ctx, index))
	case *wire.FindUsers:
		index, lacking := d.findUsers(m.Users...)
		return index, cmp.Or(d.legible(c, index), d.doubt(lacking), d.backs(ctx, index))
	case *wire.Outline:
		return d.outline(ctx, m)
	case *wire.Itemise:
		return d.itemise(ctx, m)
	case *wire.Count:
		return d.count(m)
	case *wire.FindChanged:
		doubt := d.doubt(true) // First, since the hub may become whole meanwhile.
		return d.changed(m), doubt
	case *wire.Feed:
		return d.feed(m), nil
	case *wire.ReadEvents:
		return d.readEvents(m)
	case *wire.ListUnsealed:
		return d.listUnsealed(m), nil
	case *wire.Acts:
		return &wire.Done{}, d.recordActs(ctx, admin, m)
	case *wire.FindClosed:
		return d.findClosed(), nil
	case *wire.Fetch:
		return d.store.fetch(m.Have), nil
	case *wire.AskArrivals:
		return &wire.Arrivals{Joins: d.store.dossier(m.Circle).Arrivals()}, nil
	case *wire.Steady:
		if ro := d.peers.follow(); d.peers.steady.Load() != ro {
			return nil, errUnsteady
		}
		return &wire.Done{}, d.durable(ctx)
	case *wire.Bookmark:
		return d.ledgers.bookmark(d.peers.follow(), admin.Key, d.store.drops.Load(), m), nil
	case *wire.Check:
		if len(m.Records) == 0 { // It ends a refill.
			d.ledgers.note(d.peers.follow(), admin.Key, nil, true)
			d.acknowledgeNotices(c, admin)
			return &wire.Missing{}, nil
		}
		circles := map[circle.ID]bool{}
		for _, ref := range m.Records {
			circles[ref.Circle] = true
		}
		d.acknowledge(c, admin, circles) // The admin may have missed a receipt, or had none from an earlier release.
		missing := slices.DeleteFunc(m.Records, d.store.has)
		d.ledgers.note(d.peers.follow(), admin.Key, missing, false)
		return &wire.Missing{Records: missing}, d.durable(ctx)
	case *wire.ListShares:
		return d.shares.listShares(c, m)
	case *wire.ListLeft:
		return depotHost{d.server}.listLeft(m)
	case *wire.Drain:
		d.depot.Drain(m.On)
		return &wire.Done{}, nil
	case *wire.CheckStore:
		return &wire.Done{}, d.depot.CheckStore(ctx)
	case *wire.ListSeals:
		return d.shares.listSeals(m)
	case *wire.ListStandbys:
		return d.shares.listStandbys(m)
	case *wire.ListRescues:
		return d.listRescues(m), nil
	case *wire.ApproveRescue:
		return &wire.Done{}, d.approveRescue(ctx, m)
	case *wire.Restore:
		return d.shares.restore(ctx, admin, m)
	case *wire.Locate:
		found := d.store.devices.locate(m)
		return found, d.doubt(len(found.Users) == 0 || m.Serial != "")
	case *wire.Search:
		users := d.store.users.search(m.Text, min(int(m.Limit), maxSearch))
		return &wire.Users{Users: users}, d.doubt(len(users) == 0)
	case *wire.List:
		return d.listings(m.From, func(*room) bool { return true }), d.doubt(true)
	case *wire.Survey:
		return d.survey(), d.doubt(true)
	case *wire.Handover:
		return d.peers.holders(ctx), nil
	case *wire.Probe:
		if d.stalled() {
			return nil, errStalled
		}
		return &wire.Health{
			Hubs: d.list.get().Marshal(), Ready: d.unready() == nil && d.shares.lacking() == nil && d.memory.Informed() && d.depot.StoreFailure() == nil,
			Devices: int(d.devices.Load()), Circles: int(d.store.circles.Load()), Peers: d.peers.connected(),
		}, nil
	}
	return nil, wire.ErrUnexpected
}

// doubt refuses an answer that claims to leave nothing out, if this hub cannot
// know that. It still shows the circles that it has, so that evictions go on and
// can be followed.
func (d *desk) doubt(claimsAll bool) error {
	if claimsAll && !d.peers.whole.Load() {
		return errors.New("every hub in reach has restarted, and may lack what the absent ones hold: start another hub, remove any that is gone for good, or name a user that these know")
	}
	return nil
}

// submit returns nil once every record is durable here. The logs are checked side
// by side, since in a storm each goroutine gets only its share of the cores.
func (d *desk) submit(ctx context.Context, admin *org.Cert, updates []dossier.Update) error {
	var merges errgroup.Group
	merges.SetLimit(callsAtOnce)
	for _, u := range updates {
		if err := d.allowance(admin.Key).Wait(ctx); err != nil {
			return errors.Join(err, merges.Wait())
		}
		merges.Go(func() error { return d.merge(ctx, admin, u) })
	}
	if err := merges.Wait(); err != nil {
		return err
	}
	return d.durable(ctx)
}

// backs is durable for an index. Each eviction begins with one, so it waits for promises only
// if it shows an eviction that a member has yet to see.
func (d *desk) backs(ctx context.Context, index *wire.Index) error {
	if slices.ContainsFunc(index.Entries, func(e wire.Entry) bool { return d.store.dossier(e.Circle).Open() }) {
		return d.durable(ctx)
	} else if err := d.store.wal.Wait(ctx); err != nil {
		return d.failed(err)
	}
	return nil
}

// durable returns nil once all that has been queued is on the disk, and this hub has kept its promises.
func (d *desk) durable(ctx context.Context) error {
	if err := d.store.wal.Wait(ctx); err != nil {
		return d.failed(err)
	}
	return d.peers.keepPromises(ctx)
}

func (d *desk) merge(ctx context.Context, admin *org.Cert, u dossier.Update) error {
	if err := d.holdNewRecords(ctx, admin, u); err != nil {
		return err
	} else if !d.register.IsAdmin(admin) {
		return fmt.Errorf("the admin %q has been revoked", admin.Name)
	}
	r := d.store.open(u.Circle)
	defer d.store.release(r)
	if err := d.vetRecords(ctx, admin, r, u); err != nil {
		return err
	}
	err := r.merge(dossier.Update{Records: u.Records}, nil)
	// No copy of this hub's disk from now on has a piece for an evicted device.
	if diskErr := d.shares.eraseRemoved(r.dossier().Log); diskErr != nil {
		return d.failed(diskErr)
	} else if err != nil {
		return err
	}
	d.metrics.submissions.Add(1)
	d.log.Info("admin submitted records", "admin", admin.Name, "user", r.dossier().User(),
		"circle", r.id.String(), "epoch", r.dossier().Log.EpochString())
	return nil
}

func (d *desk) find(m *wire.Find) *wire.Index {
	if m.User == "" {
		return d.index(m.From, func(r *room) bool { return len(r.dossier().Evictions) > 0 })
	}
	index, _ := d.findUsers(m.User)
	return index
}

// findUsers also reports whether any of them has no circle here.
func (d *desk) findUsers(users ...string) (index *wire.Index, lacking bool) {
	index = &wire.Index{}
	for _, user := range users {
		rooms := d.store.users.circlesOf(user)
		lacking = lacking || len(rooms) == 0
		for _, r := range rooms {
			index.Entries = append(index.Entries, r.entry())
		}
	}
	return index, lacking
}

func (r *room) entry() wire.Entry {
	// Taking the room's lock afterwards means that all in this dossier has
	// been queued for the disk.
	current := r.dossier()
	return wire.Entry{Circle: r.id, Digest: current.Digest, Evictions: current.Evictions, Online: r.onlineMembers()}
}

func (d *desk) index(from uint16, wanted func(*room) bool) *wire.Index {
	page := &wire.Index{}
	page.Next = d.store.page(from, func(r *room) bool {
		if !wanted(r) {
			return false
		}
		page.Entries = append(page.Entries, r.entry())
		return true
	})
	return page
}

func (d *desk) listings(from uint16, wanted func(*room) bool) *wire.Listings {
	page := &wire.Listings{}
	page.Next = d.store.page(from, func(r *room) bool {
		if !wanted(r) {
			return false
		}
		page.Circles = append(page.Circles, r.dossier().Listing(r.onlineMembers()))
		return true
	})
	return page
}

func (d *desk) survey() *wire.Fleet {
	fleet := &wire.Fleet{Users: len(d.store.users.all()), Circles: int(d.store.circles.Load())}
	then := time.Now().Add(-disagreeAfter)
	for r := range d.store.all {
		current := r.dossier()
		members := len(current.Log.Members())
		fleet.Devices += members
		fleet.Online += len(r.onlineMembers())
		if members == 1 {
			fleet.Alone = append(fleet.Alone, wire.Named{Circle: r.id, User: current.User()})
		}
		if r.disagrees(then) {
			fleet.Disagreeing = append(fleet.Disagreeing, wire.Named{Circle: r.id, User: current.User()})
		}
	}
	return fleet
}
