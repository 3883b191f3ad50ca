package admin

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/hub/dossier"
	"lockbox/internal/org"
)

const adminLabel = "LOCKBOX ADMIN"

// invitation is the content of the file that makes someone an admin.
type invitation struct {
	_    struct{} `cbor:",toarray"`
	Keys []byte
	Hubs []byte
}

// Add certifies another admin, and passes deliver the file for Accept, which
// holds their private key. If deliver fails, the name stays free.
func (a *Admin) Add(name string, deliver func(file []byte) error) error {
	return a.home.locked(func() error {
		k, err := a.rootKeys()
		if err != nil {
			return err
		}
		list, err := ReadHubs(string(a.home.dir))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(k.certified(name), list.IsAdmin) {
			return fmt.Errorf("there is an admin called %q already: choose another name, or revoke that one first", name)
		}
		key := org.NewKey()
		cert, err := org.CertifyAdmin(k.Root, name, org.KeyOf(key))
		if err != nil {
			return err
		}
		body, err := cbor.Marshal(invitation{Keys: (&keys{Admin: key, Cert: cert.Marshal()}).marshal(), Hubs: list.Marshal()})
		// Noted first, so that no admin exists who cannot be revoked by name.
		k.Certified = append(k.Certified, cert.Marshal())
		if err := errors.Join(err, a.home.saveKeys(k)); err != nil {
			return err
		}
		if err := deliver(pem.EncodeToMemory(&pem.Block{Type: adminLabel, Bytes: body})); err != nil {
			k.Certified = k.Certified[:len(k.Certified)-1]
			return errors.Join(err, a.home.saveKeys(k))
		}
		return nil
	})
}

// Accept makes an admin's home from the file that Add delivered.
func Accept(cfg Config, file []byte) (*Admin, error) {
	k, list, err := parseInvitation(file)
	if err != nil {
		return nil, err
	}
	return create(cfg, k, list)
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

// Revoke makes the hubs refuse an admin. The records that it signed stay valid.
func (a *Admin) Revoke(ctx context.Context, name string) error {
	return a.publish(ctx, func(k *keys, list *org.HubList) error {
		certs := k.certified(name)
		if len(certs) == 0 {
			return fmt.Errorf("no admin is called %q", name)
		}
		for _, cert := range certs {
			if cert.Key == a.cert.Key {
				return errors.New("the admin who holds the root key cannot be revoked")
			}
			if list.IsAdmin(cert) {
				list.Revoked = append(list.Revoked, cert.Key)
			}
		}
		return nil
	})
}

func (k *keys) certified(name string) (certs []*org.Cert) {
	for _, data := range k.Certified {
		if cert, err := org.DecodeCert(data); err == nil && dossier.Fold(cert.Name) == dossier.Fold(name) {
			certs = append(certs, cert)
		}
	}
	return certs
}
