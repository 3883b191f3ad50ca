package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// may spares this admin from signing what the hubs would refuse.
func (me *credentials) may(need org.Role) error {
	return me.register.CheckRole(me.cert, need, time.Now())
}

// Appoint is Add for someone with a role, whose certificate expires.
func (co *Colleagues) Appoint(ctx context.Context, name string, role org.Role, until time.Time, deliver func(file []byte) error) error {
	if _, err := ask[wire.Health](ctx, co.pool, &wire.Probe{}, everyHub); err != nil {
		return fmt.Errorf("check that the hubs know of roles: %w", err)
	}
	return co.add(name, role, until.Unix(), deliver)
}

// Renew lets a colleague serve until a later time, with the key that they have. Announce tells the hubs.
func (co *Colleagues) Renew(name string, until time.Time) error {
	k, err := co.self.rootKeys()
	if err != nil {
		return err
	}
	certs := co.certified(name)
	i := slices.IndexFunc(certs, co.self.register.IsAdmin)
	if i < 0 {
		return fmt.Errorf("no serving admin is called %q: `lockbox admin admins` lists them", name)
	}
	if expires, _ := co.self.register.Expiry(certs[i]); expires == 0 {
		return fmt.Errorf("the certificate of %q never expires: to give them a role, revoke them and add them again", name)
	} else if until.Unix() < expires {
		return fmt.Errorf("the certificate of %q lasts until %s already: to end it sooner, revoke them", name, spell(when(expires)))
	}
	renewal := org.Statement{Kind: org.Renewed, Time: time.Now().Unix(), Keys: []org.Key{certs[i].Key}, Expires: until.Unix()}
	return co.self.register.Take(renewal.SignAsRoot(co.lists.Hubs(), k.roots()...))
}

// showRenewal comes first on a connection, since a hub that has lost its disk knows only the certificate's own date.
func (me *credentials) showRenewal(ctx context.Context, hub *wire.Caller) {
	if _, renewal := me.register.Expiry(me.cert); renewal != nil {
		_, _ = wire.Call[wire.Done](ctx, hub, &wire.Notices{Notices: me.register.Grounded(renewal)}) // The next call reports a refusal.
	}
}
