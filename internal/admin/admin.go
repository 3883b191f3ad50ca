// Package admin is what an organisation's admins do: enrol users, evict lost
// devices, follow each eviction to its end, and choose the hubs.
//
// An admin takes no hub's word for a record or a confirmation. It asks every
// hub that it can reach, merges and verifies what they hold, and counts for
// itself how many have stored an eviction. What it signs goes first into its
// own ledger, from which it refills any hub that lacks it.
package admin

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"sync"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/identity"
	"lockbox/internal/link"
	"lockbox/internal/org"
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
	home   home
	key    ed25519.PrivateKey
	cert   *org.Cert
	ledger ledger

	placements placements

	network link.Network
	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	mu       sync.Mutex
	list     *org.HubList
	links    map[org.Hub]*hubLink
	linked   *org.HubList                   // the list that links follows
	ordered  []*hubLink                     // in its order
	dossiers map[circle.ID]*dossier.Dossier // verified already
}

// Init makes an organisation's root key, its hubs' keys and a first admin, who
// has the organisation's name.
func Init(cfg Config, name string, hubAddrs []string) (*Admin, error) {
	if len(hubAddrs) == 0 {
		return nil, errors.New("an organisation needs at least one hub")
	}
	k := &keys{Root: org.NewKey(), Admin: org.NewKey()}
	cert, err := org.CertifyAdmin(k.Root, name, org.KeyOf(k.Admin))
	if err != nil {
		return nil, err
	}
	k.Cert, k.Certified = cert.Marshal(), [][]byte{cert.Marshal()}
	draft := org.HubList{Org: name, Serial: 1}
	for _, addr := range hubAddrs {
		if err := k.addHub(&draft, addr); err != nil {
			return nil, err
		}
	}
	list, err := draft.Sign(k.Root)
	if err != nil {
		return nil, err
	}
	return create(cfg, k, list)
}

func create(cfg Config, k *keys, list *org.HubList) (*Admin, error) {
	if err := newHome(cfg).create(k, list); err != nil {
		return nil, err
	}
	return Open(cfg)
}

// Open unlocks an admin's home.
func Open(cfg Config) (*Admin, error) {
	h := newHome(cfg)
	k, err := h.keys()
	if err != nil {
		return nil, err
	}
	a := &Admin{
		home: h, key: k.Admin, ledger: ledger{h.dir}, network: cfg.Network,
		links: map[org.Hub]*hubLink{}, dossiers: map[circle.ID]*dossier.Dossier{},
	}
	if a.cert, err = org.ParseCert(k.Cert); err != nil {
		return nil, err
	}
	if a.list, err = ReadHubs(cfg.Home); err != nil {
		return nil, err
	}
	if a.list.Root != a.cert.Root {
		return nil, errors.New("the home's hub list is another organisation's: restore the home from a backup")
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a, nil
}

// Close drops the connections.
func (a *Admin) Close() error {
	a.mu.Lock() // No link starts after this.
	a.cancel()
	a.mu.Unlock()
	a.tasks.Wait()
	return nil
}

// Name returns the admin's name.
func (a *Admin) Name() string { return a.cert.Name }

// Hubs returns the newest hub list known, which names the organisation and its root key.
func (a *Admin) Hubs() *org.HubList {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.list
}

// Enrol returns a user's enrolment file. It needs no hub.
func (a *Admin) Enrol(user string) ([]byte, error) {
	list := a.Hubs()
	if !list.IsAdmin(a.cert) {
		return nil, errors.New("this admin has been revoked")
	}
	enrolment, err := org.Enrol(rand.Reader, a.cert, a.key, user, list)
	if err != nil {
		return nil, err
	}
	return enrolment.Marshal(), nil
}
