package admin

import (
	"crypto/ed25519"
	"errors"
	"runtime"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
)

// credentials are who an admin is, and what their home holds.
type credentials struct {
	home     home
	key      ed25519.PrivateKey
	cert     *org.Cert
	ledger   ledger
	register *register.Register
	hasRoot  bool
	// principal is that of the server which holds this key for a token, or nil.
	principal *hubPool
}

// openCredentials unlocks a home, and returns its hub list too.
func openCredentials(cfg Config) (*credentials, *org.HubList, error) {
	h := newHome(cfg)
	k, err := h.keys()
	if err != nil {
		return nil, nil, err
	}
	runtime.GC() // So that the register takes the place of the 64 MiB in which the passphrase was hashed.
	me := &credentials{home: h, key: k.Admin, hasRoot: len(k.First) > 0, ledger: newLedger(h.dir, org.KeyOf(k.Admin))}
	if me.cert, err = org.ParseCert(k.Cert); err != nil {
		return nil, nil, err
	}
	me.ledger.receipted, me.ledger.ownOnly = !me.hasRoot, me.cert.Role != org.Admin
	list, err := ReadHubs(cfg.Home)
	if err != nil {
		return nil, nil, err
	}
	if list.Root != me.cert.Root {
		return nil, nil, errors.New("the home's hub list is another organisation's: restore the home from a backup")
	}
	_ = h.dir.Mkdir(ledgerDir) // A backup may have dropped it while it was empty. Its first use reports a failure.
	if me.register, err = register.Open(h.dir, me.cert.Root); err != nil {
		return nil, nil, err
	}
	me.register.Offering = me.ledger.showReceipts
	if list, err = me.resumeRotation(k, list); err != nil {
		return nil, nil, err
	}
	me.enterKnown(k, list)
	return me, list, nil
}

// enterKnown enters what the home knew before it had a register.
func (me *credentials) enterKnown(k *keys, list *org.HubList) {
	notices := [][]byte{org.CertNotice(me.cert)}
	for _, data := range k.Certified {
		if cert, err := org.DecodeCert(data); err == nil {
			notices = append(notices, org.CertNotice(cert))
		}
	}
	// A full disk must not keep an admin from looking. They are saved with the next.
	me.register.Note(list)
	_ = me.register.Take(notices...)
}

func (me *credentials) rootKeys() (*keys, error) {
	switch k, err := me.home.keys(); {
	case err != nil:
		return nil, err
	case len(k.First) == 0:
		return nil, errors.New("this needs the root key: run it in the home that `lockbox admin init` made")
	case org.KeyOf(k.Admin) != me.cert.Key:
		return nil, errors.New("the root key has been rotated since this command started: run it again")
	case org.KeyOf(k.current()) != me.register.CurrentRoot():
		return nil, errors.New("this home's root key has been replaced: use the home in which `lockbox admin root rotate` ran, or a later backup of it")
	default:
		return k, nil
	}
}
