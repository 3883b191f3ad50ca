// Package admin is what an organisation's admins do: enrol users, evict lost
// devices, follow each eviction to its end, and choose the hubs.
//
// An admin takes no hub's word for a record or a confirmation. It asks every
// hub that it can reach, merges and verifies what they hold, and counts for
// itself how many have stored an eviction. What it signs goes first into its
// own ledger, from which it refills any hub that lacks it.
package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// Config says where an admin's home is and how to reach the hubs.
type Config struct {
	Home    string
	Secret  identity.Secret
	Network link.Network
}

// An Admin is safe for concurrent use, and several processes may share a home.
// It connects to the hubs when first it needs them, and stays connected.
type Admin struct {
	Evictor    *Evictor
	Phrases    *Phrases
	Rescues    *Rescues
	Staff      *Staff
	Fleet      *Fleet
	Feed       *Feed
	Locking    *Locking
	Colleagues *Colleagues
	Approvals  *Approvals
	Operator   *Operator
	base
}

// base is what each of an admin's jobs works with.
type base struct {
	self  *credentials
	lists *hubLists
	pool  *hubPool
	logs  *library
}

// Init makes an organisation's root key, its hubs' keys and a first admin, who
// has the organisation's name. Its users can be rescued.
func Init(cfg Config, name string, hubAddrs []string) (*Admin, error) {
	if len(hubAddrs) == 0 {
		return nil, errors.New("an organisation needs at least one hub")
	}
	k := &keys{First: org.NewKey(), Admin: org.NewKey()}
	cert, err := org.CertifyAdmin(k.First, name, org.KeyOf(k.Admin))
	if err != nil {
		return nil, err
	}
	k.Cert, k.Certified = cert.Marshal(), [][]byte{cert.Marshal()}
	draft := org.HubList{Org: name, Serial: 1}
	for _, addr := range hubAddrs {
		key := org.NewKey()
		if err := addHub(&draft, addr, key); err != nil {
			return nil, err
		}
		k.Hubs = append(k.Hubs, key)
	}
	list, err := draft.Sign(k.First)
	if err != nil {
		return nil, err
	}
	a, err := create(cfg, k, list)
	if err != nil {
		return nil, err
	} else if err := a.signRescuePolicy(k, RescuePolicy{On: true, Size: usualStandbySize}); err != nil {
		return nil, errors.Join(fmt.Errorf("the organisation is made, but rescues are off until you run `lockbox admin policy --standby on`: %w", err), a.Close())
	}
	return a, nil
}

func create(cfg Config, k *keys, list *org.HubList) (*Admin, error) {
	if err := newHome(cfg).create(k, list); err != nil {
		return nil, err
	}
	return Open(cfg)
}

// Open unlocks an admin's home.
func Open(cfg Config) (*Admin, error) {
	self, list, err := openCredentials(cfg)
	if err != nil {
		return nil, err
	}
	lists := &hubLists{self: self, list: list}
	pool := newHubPool(self, lists, cfg.Network)
	b := base{self, lists, pool, newLibrary(pool)}
	a := &Admin{base: b, Evictor: &Evictor{b}, Phrases: &Phrases{b}, Rescues: &Rescues{b}, Locking: &Locking{b}, Colleagues: &Colleagues{b}}
	a.Fleet = &Fleet{b, a.Evictor, a.Locking}
	a.Feed = newFeed(b, cfg.Home)
	a.Staff = &Staff{base: b, evictor: a.Evictor}
	a.Approvals = &Approvals{b, a.Staff}
	a.Operator = &Operator{b, a.Locking}
	return a, nil
}

// Connect starts to keep the hubs and the ledger stocked from each other, and to enforce offboardings, until Close.
func (a *Admin) Connect() {
	a.Attend()
	a.logs.copying.Store(true)
	a.pool.tasks.Go(func() { a.logs.keepCopying(a.pool.ctx) })
}

// Close drops the connections.
func (a *Admin) Close() error {
	a.pool.close()
	return nil
}

// Name returns the admin's name.
func (a *Admin) Name() string { return a.self.cert.Name }

// Role returns the admin's role.
func (a *Admin) Role() org.Role { return a.self.cert.Role }

// May says why this admin lacks a role's rights, or returns nil.
func (a *Admin) May(role org.Role) error { return cmp.Or(a.Superseded(), a.self.may(role)) }

// Revoked reports whether a hub list that this home has seen revokes its admin.
func (a *Admin) Revoked() bool {
	return slices.Contains(a.lists.Hubs().RevokedAdmins(), a.self.cert.Key)
}

// Superseded fails if this is the root key's home, and its admin has been revoked, which only a rotation does.
func (a *Admin) Superseded() error {
	if !a.self.hasRoot {
		return nil
	}
	if a.self.register.IsAdmin(a.self.cert) {
		return nil
	}
	return errors.New("the root key has been rotated, and this admin's key with it: start this command again, in the home that has the new ones")
}

// HubInReach returns the address of a hub to give to a user: one that is connected, if any is.
func (b base) HubInReach() string {
	if up := b.pool.connected(); len(up) > 0 {
		return up[0].hub.Addr
	}
	return b.lists.Hubs().Hubs[0].Addr
}

// Hubs returns the newest hub list known, which names the organisation and its root key.
func (a *Admin) Hubs() *org.HubList { return a.lists.Hubs() }
