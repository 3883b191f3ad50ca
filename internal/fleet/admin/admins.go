package admin

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	adminLabel = "LOCKBOX ADMIN"
	// firstMetHeader passes on the time in firstMetFile, where earlier releases ignore it.
	firstMetHeader = "First-Met"
)

// invitation is the content of the file that makes someone an admin.
type invitation struct {
	_    struct{} `cbor:",toarray"`
	Keys []byte
	Hubs []byte
}

// Colleagues adds, lists and revokes admins.
type Colleagues struct{ base }

// Add certifies another admin, and passes deliver the file for Accept, which
// holds their private key. If deliver fails, the name stays free.
func (co *Colleagues) Add(name string, deliver func(file []byte) error) error {
	return co.add(name, org.Admin, 0, deliver)
}

func (co *Colleagues) add(name string, role org.Role, expires int64, deliver func(file []byte) error) error {
	return co.self.home.locked(func() error {
		k, err := co.self.rootKeys()
		if err != nil {
			return err
		}
		list, err := ReadHubs(string(co.self.home.dir))
		if err != nil {
			return err
		}
		if err := co.self.register.Refresh(); err != nil {
			return err
		}
		if slices.ContainsFunc(co.certified(name), co.self.register.IsAdmin) {
			return fmt.Errorf("there is an admin called %q already: choose another name, or revoke that one first", name)
		}
		key := org.NewKey()
		cert, err := org.Appoint(k.First, name, org.KeyOf(key), role, expires)
		if err != nil {
			return err
		}
		if k.Later != nil { // Since the rotation, a certificate counts only if a list names it.
			if list, err = co.lists.signNext(k, func(d *draft) error { d.Admins = append(d.Admins, cert.ID()); return nil }); err != nil {
				return err
			}
		}
		body, err := cbor.Marshal(invitation{Keys: (&keys{Admin: key, Cert: cert.Marshal()}).marshal(), Hubs: list.Marshal()})
		// Noted first, so that no admin exists who cannot be revoked by name.
		k.Certified = append(k.Certified, cert.Marshal())
		if err := errors.Join(err, co.self.home.saveKeys(k)); err != nil {
			return err
		}
		headers := map[string]string{}
		if met := co.self.home.firstMet(); met > 0 {
			headers[firstMetHeader] = strconv.FormatInt(met, 10)
		}
		if err := deliver(pem.EncodeToMemory(&pem.Block{Type: adminLabel, Headers: headers, Bytes: body})); err != nil {
			k.Certified = k.Certified[:len(k.Certified)-1]
			return errors.Join(err, co.self.home.saveKeys(k))
		}
		return co.self.register.Take(org.CertNotice(cert))
	})
}

// Accept makes an admin's home from the file that Add delivered.
func Accept(cfg Config, file []byte) (*Admin, error) {
	k, list, err := parseInvitation(file)
	if err != nil {
		return nil, err
	}
	a, err := create(cfg, k, list)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(file)
	if met, err := strconv.ParseInt(block.Headers[firstMetHeader], 10, 64); err == nil {
		a.self.home.saveFirstMet(min(met, time.Now().Unix()))
	}
	return a, nil
}

func parseInvitation(file []byte) (*keys, *org.HubList, error) {
	errForeign := errors.New("not a new admin's file: ask for one from `lockbox admin add`")
	var in invitation
	if block, _ := pem.Decode(file); block == nil || block.Type != adminLabel || cbor.Unmarshal(block.Bytes, &in) != nil {
		return nil, nil, errForeign
	}
	k, err := parseKeys(in.Keys)
	if err != nil {
		return nil, nil, err
	}
	cert, certErr := org.ParseCert(k.Cert)
	list, listErr := org.ParseHubList(in.Hubs)
	if certErr != nil || listErr != nil || cert.Key != org.KeyOf(k.Admin) || !list.IsAdmin(cert) {
		return nil, nil, errors.Join(errForeign, certErr, listErr)
	}
	return k, list, nil
}

// ErrUnclosed means that an admin is revoked, but that what they grant at a hub which has yet to hear may stand.
var ErrUnclosed = errors.New("the hubs in reach may have lost some of their enrolments and reinstatements")

// Revoke makes the hubs refuse an admin. The records that it signed stay valid, and
// since its ledger can refill no hub, its evictions are entered in this one.
// Of the admin who holds the root key, it only closes the former keys that a rotation has left open.
// Announce says afterwards which hubs have yet to hear. With an ErrUncopied or an ErrUnclosed the revocation stands.
func (co *Colleagues) Revoke(ctx context.Context, name string) error {
	before, _ := co.pool.recall(ctx) // A new list makes the hubs forget who has refilled them.
	var unclosed error
	err := co.pool.publish(ctx, func(d *draft) error {
		certs := co.certified(name)
		if len(certs) == 0 {
			return fmt.Errorf("no admin is called %q: `lockbox admin admins` lists them", name)
		}
		if own := func(c *org.Cert) bool { return c.Key == co.self.cert.Key }; slices.ContainsFunc(certs, own) {
			certs = slices.DeleteFunc(certs, func(c *org.Cert) bool { return co.self.register.IsAdmin(c) || co.self.register.ClosedAt(c.Key) != 0 })
			if len(certs) == 0 {
				return errors.New("the admin who holds the root key cannot be revoked")
			}
		}
		for _, cert := range certs {
			switch {
			case len(d.running) == 0 || co.self.register.ClosedAt(cert.Key) != 0: // Without a hub, this home may lack many honest grants.
			case co.self.register.IsAdmin(cert) && !co.haveGrantsOf(cert.Key, d.running):
				unclosed = fmt.Errorf("%q is revoked, but %w: have the other admins run `lockbox admin refill`, and then run `lockbox admin revoke` again, "+
					"which voids any that are still missing (%w)", name, ErrUnclosed, ErrForgotten)
			default:
				d.closing = append(d.closing, cert.Key)
			}
			if co.self.register.IsAdmin(cert) {
				d.Revoked = append(d.Revoked, cert.Key)
				d.Admins = slices.DeleteFunc(d.Admins, func(id org.CertID) bool { return id == cert.ID() })
			}
		}
		return nil
	}, removal{})
	if errors.Is(err, ErrUnpublished) {
		return fmt.Errorf("%w. Run this again then, or what that admin grants at a hub which has yet to hear may stand", err)
	} else if err != nil {
		return err
	}
	err = co.logs.inherit(ctx, &before)
	if err == nil || !slices.ContainsFunc(co.certified(name), co.logs.unsettled) {
		return unclosed
	}
	return errors.Join(fmt.Errorf("%q is revoked, but %w: %w", name, ErrUncopied, err), unclosed)
}

// haveGrantsOf reports whether one of some hubs has lost nothing since an admin was appointed, or has been refilled by them.
func (co *Colleagues) haveGrantsOf(admin org.Key, hubs []reply[standing]) bool {
	return slices.ContainsFunc(hubs, func(r reply[standing]) bool {
		return co.remembersAllOf(admin, r.value.memory) || slices.Contains(r.value.memory.Refilled, admin)
	})
}

// remembersAllOf reports whether a hub has lost nothing since an admin was appointed.
func (b base) remembersAllOf(admin org.Key, hub *wire.Memory) bool {
	return hub.Logs <= max(b.self.register.CertifiedAt(admin), b.self.home.firstMet())
}

func (co *Colleagues) certified(name string) []*org.Cert {
	return slices.DeleteFunc(co.self.register.Admins(), func(c *org.Cert) bool { return dossier.Fold(c.Name) != dossier.Fold(name) })
}

// A Colleague is an admin, past or present.
type Colleague struct {
	Name    string    `json:"admin"`
	Key     string    `json:"key"`
	Revoked bool      `json:"revoked"`
	Self    bool      `json:"self"`
	Role    string    `json:"role"`
	Expires time.Time `json:"expires,omitzero"` // zero for an admin with no limit
	Expired bool      `json:"expired,omitempty"`
}

// Admins lists the organisation's admins. The error may be a *Partial.
func (co *Colleagues) Admins(ctx context.Context) ([]Colleague, error) {
	partial, err := co.pool.consult(ctx)
	if err != nil {
		return nil, err
	}
	var admins []Colleague
	for _, c := range co.self.register.Admins() {
		admins = append(admins, co.describe(c))
	}
	return admins, partial.Err()
}

func (co *Colleagues) describe(c *org.Cert) Colleague {
	expires, _ := co.self.register.Expiry(c)
	return Colleague{
		c.Name, c.Key.String(), !co.self.register.IsAdmin(c), c.Key == co.self.cert.Key,
		c.Role.String(), when(expires), co.self.register.Expired(c, time.Now()),
	}
}
