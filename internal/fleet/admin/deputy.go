package admin

// What a server needs in order to hold colleagues' keys beside its own.

import (
	"fmt"

	"lockbox/internal/rules/org"
)

// HasRoot reports whether this home can appoint and revoke.
func (a *Admin) HasRoot() bool { return a.self.hasRoot }

// ConfigFor returns the configuration of another home, which this one's secret unlocks.
func (a *Admin) ConfigFor(home string) Config {
	return Config{Home: home, Secret: a.self.home.secret, Network: a.pool.network}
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
