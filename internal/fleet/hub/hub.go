// Package hub is an organisation's meeting point. Package client is a device's end of it.
//
// A hub holds circles' logs, introduces members to each other and relays their
// encrypted streams. Its depot holds file data for a while, and no key to any.
//
// Each circle has three keepers among the hubs, but any hub will serve its
// devices, once it has asked those. Hubs need no consensus, because all that they
// store merges by union. An eviction takes this path:
//
//	admin ─Submit→ each keeper: room.merge ─Log→ members ─Confirm→ room.hear
//	                 └→ disk, other keepers                        └→ disk, other keepers
package hub

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/heap"
	"lockbox/internal/fleet/budget"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

// Growth is for the garbage collector of a process that is a hub. Its heap is large and long-lived, and Go's default
// would let it double. See journal/hub-refills.md.
var Growth = heap.Growth{Room: 512 << 20, Least: 40, Most: 100}

// Config is all that a hub runs on.
type Config struct {
	File    []byte  // written by `lockbox admin hub-config`
	Disk    disk.FS // the hub's home
	Listen  string  // by default, the port of its listed address
	Metrics string  // where to serve /metrics and /healthz, if anywhere
	Network link.Network
	Logger  *slog.Logger
	Limits  Limits
	Depot   depot.Options
	Ready   func() // if not nil, called once the hub has refilled
	Yield   func() // as in budget.Budget

	Personal *Personal // if not nil, it takes the place of File
}

// Limits bounds what others can ask of a hub. A zero field has its default.
type Limits struct {
	Devices        int // connected at once; further ones go to another hub
	CirclesPerUser int
	AdminPerMinute int // evictions from one admin; further ones wait
	RelayMbit      int // relayed in all, shared equally among busy circles
	// Stripes is how many relayed streams there may be beyond the first two of each pair.
	Stripes int
	// Handshakes is how many devices shake hands at once.
	Handshakes int
	// Files is how many descriptors the hub may use, by default all that the process may.
	Files int
}

func (l Limits) withDefaults() Limits {
	files := cmp.Or(l.Files, descriptors())
	return Limits{
		Files:          files,
		Devices:        cmp.Or(l.Devices, min(60_000, budgetOf(files))),
		CirclesPerUser: cmp.Or(l.CirclesPerUser, 64),
		AdminPerMinute: cmp.Or(l.AdminPerMinute, 3000),
		RelayMbit:      cmp.Or(l.RelayMbit, 1000),
		Stripes:        cmp.Or(l.Stripes, min(4000, files/40)),
		Handshakes:     cmp.Or(l.Handshakes, turnsPerCore*runtime.GOMAXPROCS(0)),
	}
}

// server ties the parts of a running hub together.
type server struct {
	key     ed25519.PrivateKey
	addr    string // as listed
	network link.Network
	log     *slog.Logger
	limits  Limits

	personal *Personal // nil in an organisation
	register *register.Register
	list     *listFile
	store    *store
	peers    *peers
	relay    *relay
	desk     *desk
	shares   *shares
	depot    *depot.Depot
	memory   *vault.Memory
	events   *events
	metrics  metrics
	pauses   pauses
	budget   budget.Budget

	ready    atomic.Bool
	devices  atomic.Int64
	watchers atomic.Int64
	pipes    atomic.Int64 // from devices to the depot, by TCP
	lanes    atomic.Int64 // the same by QUIC, which take no descriptor
	turns    atomic.Pointer[turns]
	streams  atomic.Int64 // relayed or ringing
	overdue  atomic.Int32 // writes that have outlasted diskPatience
	broken   breakdown
}

// Run serves until ctx ends or the disk fails.
func Run(ctx context.Context, cfg Config) error {
	key, hubs, err := cfg.identity()
	if err != nil {
		return err
	}
	s := &server{
		personal: cfg.Personal, key: key, network: cfg.Network, limits: cfg.Limits.withDefaults(), broken: make(breakdown, 1),
		addr: hubs.Hubs[slices.IndexFunc(hubs.Hubs, func(h org.Hub) bool { return h.Key == org.KeyOf(key) })].Addr,
		log:  cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
	}
	s.budget.Yield = cfg.Yield
	// Listening comes before loading, so that a hub which restarts beside this
	// one waits for it instead of taking it for down.
	listener, err := s.listen(cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	var status net.Listener
	if cfg.Metrics != "" {
		if status, err = s.network.Listen(cfg.Metrics); err != nil {
			return fmt.Errorf("serve metrics: %w", err)
		}
		defer status.Close()
	}
	if s.register, err = register.Open(cfg.Disk, hubs.Root); err != nil {
		return err
	}
	s.register.Entered = s.logNotice
	if s.list, err = openListFile(cfg.Disk, hubs, s.register, s.log); err != nil {
		return err
	}
	s.peers, s.relay, s.desk = newPeers(s), newRelay(s), newDesk(s)
	marks, err := vault.OpenMarks(cfg.Disk, key)
	if err != nil {
		return err
	}
	s.shares = &shares{server: s, vault: vault.New(cfg.Disk, marks.Era), marks: marks, writing: make(chan struct{}, writesAtOnce)}
	if err := s.shares.checkHome(); err != nil {
		return err
	}
	if s.store, err = openStore(cfg.Disk, hubs.Root, s.peers, &s.metrics, s.log); err != nil {
		return err
	}
	if s.memory, err = vault.OpenMemory(cfg.Disk, marks.Era, s.store.intact); err != nil {
		return err
	}
	if s.events, err = openEvents(cfg.Disk, s); err != nil {
		return fmt.Errorf("open the record of events: %w", err)
	}
	defer s.events.close()
	if s.depot, err = depot.Open(ctx, cfg.Disk, depotHost{s}, &s.budget, cfg.Depot, s.log); err != nil {
		return err
	}
	defer s.depot.Close()
	_ = marks.Advance(s.list.get()) // So that the first hub to call is shown one. makeMarks reports a failure.
	s.log.Info("listening", "addr", listener.Addr().String(), "organisation", hubs.Org, "circles", s.store.circles.Load())

	// The disk outlasts the connections, to record their last contacts.
	saving, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	tasks, ctx := errgroup.WithContext(ctx)
	s.peers.start(ctx)
	tasks.Go(func() error { return s.store.wal.Run(saving, s.store.snapshot) })
	tasks.Go(func() error { return s.depot.Run(ctx) })
	tasks.Go(func() error { return s.broken.await(ctx) })
	tasks.Go(func() error { s.list.keepSaved(saving); return nil })
	tasks.Go(func() error {
		defer stopSaving()
		defer s.peers.running.Wait()
		var parts sync.WaitGroup
		parts.Go(func() { s.accept(ctx, listener) })
		parts.Go(func() {
			if err := s.serveUDP(ctx, listener.Addr().String()); err != nil {
				s.log.Warn("cannot listen on UDP, so devices will come back and deposit more slowly, and more of those behind NATs will be relayed", "err", err)
			}
		})
		parts.Go(func() { s.pauses.follow(ctx) })
		parts.Go(func() { s.timeCommits(ctx) })
		parts.Go(func() { s.followList(ctx) })
		parts.Go(func() { s.followRegister(ctx) })
		parts.Go(func() { s.shares.follow(ctx, s.shares.adviseAll) })
		parts.Go(func() { s.shares.follow(ctx, s.shares.sweep) })
		parts.Go(func() { s.shares.reoffer(ctx) })
		parts.Go(func() { s.shares.makeMarks(ctx) })
		parts.Go(func() { depotHost{s}.follow(ctx) })
		parts.Go(func() { s.store.beat(ctx) })
		parts.Go(func() { s.store.keepSeats(ctx, cfg.Disk) })
		parts.Go(func() { s.events.run(ctx, s.shares) })
		parts.Go(func() { s.peers.regroup(ctx) })
		parts.Go(func() { s.peers.recheck(ctx) })
		parts.Go(func() { s.peers.handOver(ctx) })
		parts.Go(func() { s.becomeReady(ctx, cfg.Ready) })
		parts.Wait()
		return nil
	})
	if status != nil {
		tasks.Go(func() error { return s.serveStatus(ctx, status) })
	}
	return tasks.Wait()
}

func (s *server) listen(addr string) (net.Listener, error) {
	if addr == "" {
		host, port, err := net.SplitHostPort(s.addr)
		if err != nil {
			return nil, err
		}
		// Any other listed address may be a router's, so take all of ours.
		if addr = ":" + port; host == "localhost" || net.ParseIP(host).IsLoopback() {
			addr = s.addr
		}
	}
	listener, err := s.network.Listen(addr)
	if err != nil {
		return nil, errors.Join(err, errors.New("choose another address with --listen"))
	}
	return listener, nil
}

func (s *server) becomeReady(ctx context.Context, ready func()) {
	reached, err := s.peers.refilled(ctx)
	if err != nil {
		return
	}
	owed := s.shares.refillAll(ctx)
	s.ready.Store(true)
	s.log.Info("ready", "circles", s.store.circles.Load(), "refilled_from", reached, "hubs", len(s.list.get().Hubs))
	if ready != nil {
		ready()
	}
	s.shares.keepRefilling(ctx, owed, reached)
}
