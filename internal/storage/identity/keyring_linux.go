package identity

import (
	"github.com/godbus/dbus/v5"
	"github.com/zalando/go-keyring"
	secrets "github.com/zalando/go-keyring/secret_service"
)

// An item is a secret in one of the desktop's keyrings.
type item struct {
	service *secrets.SecretService
	path    dbus.ObjectPath
	locked  bool
}

// findItem looks in all of them, and never prompts. The library looks only in the one that it
// would write to now, and that changes when the desktop makes another.
func findItem(account string) (_ item, found bool) {
	service, err := secrets.NewSecretService()
	if err != nil {
		return item{}, false
	}
	var open, locked []dbus.ObjectPath
	err = service.Object("org.freedesktop.secrets", "/org/freedesktop/secrets").
		Call("org.freedesktop.Secret.Service.SearchItems", 0, map[string]string{"service": keyringService, "username": account}).Store(&open, &locked)
	if all := append(open, locked...); err == nil && len(all) > 0 {
		return item{service, all[0], len(open) == 0}, true
	}
	return item{}, false
}

func readKeyring(account string) (string, error) {
	it, found := findItem(account)
	if !found { // Some keyrings list nothing until they are unlocked, which this asks for.
		return keyring.Get(keyringService, account)
	} else if err := it.service.Unlock(it.path); err != nil {
		return "", err
	}
	session, err := it.service.OpenSession()
	if err != nil {
		return "", err
	}
	defer func() { _ = it.service.Close(session) }() // It ends with the connection at the latest.
	secret, err := it.service.GetSecret(it.path, session.Path())
	if err != nil {
		return "", err
	}
	return string(secret.Value), nil
}

// wasDismissed reports whether a call failed because the keyring stayed locked.
func wasDismissed(account string, _ error) bool { return keyringLocked(account) == true }

func keyringIsOpen(account string) bool { return keyringLocked(account) == false }

// keyringLocked returns true or false, or nil if no keyring answers. It never prompts.
func keyringLocked(account string) any {
	if it, found := findItem(account); found {
		return it.locked
	}
	service, err := secrets.NewSecretService()
	if err != nil {
		return nil
	}
	locked, _ := service.GetLoginCollection().GetProperty("org.freedesktop.Secret.Collection.Locked")
	return locked.Value()
}
