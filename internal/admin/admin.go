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
	"errors"
	"sync"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/register"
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
	home     home
	key      ed25519.PrivateKey
	cert     *org.Cert
	ledger   ledger
	register *register.Register
	hasRoot  bool

	placements  placements
	noticeTurns chan struct{}

	network link.Network
	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	mu       sync.Mutex
	list     *org.HubList
	rival    uint64 // the highest serial that two lists are known to share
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
		key := org.NewKey()
		if err := addHub(&draft, addr, key); err != nil {
			return nil, err
		}
		k.Hubs = append(k.Hubs, key)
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
		home: h, key: k.Admin, hasRoot: len(k.Root) > 0, ledger: ledger{h.dir}, network: cfg.Network,
		noticeTurns: make(chan struct{}, noticesAtOnce), links: map[org.Hub]*hubLink{}, dossiers: map[circle.ID]*dossier.Dossier{},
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
	if err := a.openRegister(k); err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a, nil
}

// openRegister also enters what the home knew before it had a register.
func (a *Admin) openRegister(k *keys) (err error) {
	if a.register, err = register.Open(a.home.dir, a.cert.Root); err != nil {
		return err
	}
	notices := [][]byte{org.CertNotice(a.cert)}
	for _, data := range k.Certified {
		if cert, err := org.DecodeCert(data); err == nil {
			notices = append(notices, org.CertNotice(cert))
		}
	}
	// A full disk must not keep an admin from looking. They are saved with the next.
	_, _ = a.register.Take(notices...), a.register.Note(a.list)
	return nil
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
