package admin

// What a server needs in order to hold colleagues' keys beside its own.

import (
	"context"
	"fmt"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// HasRoot reports whether this home can appoint and revoke.
func (a *Admin) HasRoot() bool { return a.self.hasRoot }

// ConfigFor returns the configuration of another home, which this one's secret unlocks.
func (a *Admin) ConfigFor(home string) Config {
	return Config{Home: home, Secret: a.self.home.secret, Network: a.pool.network}
}

// OpenDeputy opens a home of ConfigFor. Its evictions are entered in this home's ledger too, so that they outlast its key.
func (a *Admin) OpenDeputy(home string) (*Admin, error) {
	deputy, err := Open(a.ConfigFor(home))
	if err != nil {
		return nil, err
	}
	deputy.self.principal = a.pool
	a.Brief(deputy)
	return deputy, nil
}

// Brief gives a deputy this home's hub list, if that is newer. Every hub that the deputy knows may be gone.
func (a *Admin) Brief(deputy *Admin) {
	list := a.Hubs()
	if !list.Replaces(deputy.Hubs()) {
		return
	}
	var changes [][]byte
	for _, n := range a.self.register.Changes() { // They show the list's root key to be the current one.
		changes = append(changes, n.Marshal())
	}
	_ = deputy.self.register.Take(changes...) // What cannot be saved is given again next time.
	deputy.lists.adopt(list)
}

// handUp gives a deputy's evictions in a log to the home that has opened it, which delivers those that are pending.
func (me *credentials) handUp(log *circle.Log, pending bool) error {
	if me.principal == nil {
		return nil
	}
	own := me.principal.self
	err := own.ledger.keep(log, own.register.IsAdmin)
	if !pending { // If that failed, it copies them from the hubs.
		return nil
	}
	me.principal.deferred.Add(1)
	return err
}

// Deliver returns nil once every hub has the register, and its part of the ledger.
func (a *Admin) Deliver(ctx context.Context) error {
	for _, l := range a.pool.connect() {
		hub, err := l.get(ctx)
		if err != nil {
			return err
		} else if err := a.pool.stock(ctx, l, hub); err != nil {
			return err
		}
	}
	return nil
}

// Attend is Connect for a home that need not keep copies of others' evictions.
func (a *Admin) Attend() {
	a.pool.connect()
	a.pool.tasks.Go(func() { a.Staff.keepEnforcing(a.pool.ctx) })
}

// AcceptInto is Accept, in a home of ConfigFor, for a file that must be from Appoint with some name and role. It returns the key.
func (a *Admin) AcceptInto(home string, file []byte, name string, role org.Role) (string, error) {
	k, _, err := parseInvitation(file)
	if err != nil {
		return "", err
	}
	switch cert, err := org.ParseCert(k.Cert); {
	case err != nil:
		return "", err
	case cert.Root != a.self.cert.Root || a.Colleagues.WithKey(cert.Key.String()).Revoked:
		return "", fmt.Errorf("the key of %q is revoked, or another organisation's", cert.Name)
	case cert.Name != name || cert.Role != role || !cert.Limited():
		return "", fmt.Errorf("that key has another name or role: make one with `lockbox admin add %s --role %v`", name, role)
	}
	other, err := Accept(a.ConfigFor(home), file)
	if err != nil {
		return "", err
	}
	defer other.Close()
	_ = a.self.register.Take(org.CertNotice(other.self.cert)) // Failing that, it comes by way of the hubs.
	return other.self.cert.Key.String(), nil
}

// WithKey returns a colleague as any process in this home last heard of them, or the zero value.
func (co *Colleagues) WithKey(key string) Colleague {
	_ = co.self.register.Refresh() // What is in memory will do.
	for _, c := range co.self.register.Admins() {
		if c.Key.String() == key {
			return co.describe(c)
		}
	}
	return Colleague{}
}
