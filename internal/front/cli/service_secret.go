package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/service"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

// A service cannot ask for a passphrase, so its home is in the keyring for as long as it is installed.

var (
	errNobody   = errors.New("a service cannot ask for a passphrase")
	errAttended = errors.New("a service could not open this home")
)

// installService first moves the home to the keyring if need be, and moves it back if no service comes of that.
func (e *env) installService(home string, spec service.Spec) (file string, _ error) {
	typed := e.secret()
	lent, err := e.unlockUnattended(home, typed)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errAttended, err)
	}
	if file, err = service.Install(spec); lent == nil {
		return file, err
	}
	if service.Installed(home) == nil && holding(home, func() error { return identity.TakeBack(disk.Dir(home), lent, typed) }) == nil {
		return file, err
	} else if identity.InKeyring(typed) {
		e.notef("This home now opens here without its recovery key, which still opens its backups.")
	} else {
		e.notef("The system keyring now unlocks this home, in place of its passphrase, until `lockbox service uninstall`.")
	}
	return file, err
}

// unlockUnattended makes sure that a home opens with nobody there to ask. It returns the new secret, if that took one.
func (e *env) unlockUnattended(home string, typed identity.Secret) (identity.Secret, error) {
	unattended := identity.Unlock(identity.User{Ask: func(string) ([]byte, error) { return nil, errNobody }, Interrupted: e.interrupted})
	_, err := identity.Load(disk.Dir(home), identity.KeysFile, unattended)
	switch _, guarded := errors.AsType[*identity.Guarded](err); {
	case guarded: // The local secret has opened it.
		return nil, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, device.ErrNoDevice
	case !errors.Is(err, errNobody):
		return nil, err
	}
	err = holding(home, func() error { return identity.Lend(disk.Dir(home), typed, unattended) })
	if none, ok := errors.AsType[*identity.NoSecretError](err); ok {
		return nil, fmt.Errorf("there is no system keyring, so put the home's passphrase in a file, and run this again with %s set to that (keyring: %w)",
			identity.UnlockFileVar, none.Keyring)
	} else if err != nil {
		return nil, fmt.Errorf("it must move to the system keyring: %w", err)
	}
	return unattended, nil
}

// restorePassphrase undoes unlockUnattended, if that took a passphrase away.
func (e *env) restorePassphrase(home string) (restored bool, _ error) {
	dir, present := disk.Dir(home), e.secret()
	if lent, err := identity.Lent(dir); err != nil {
		return false, err
	} else if !lent {
		if !identity.HasFormer(dir) {
			return false, nil
		}
		inKeyring, err := identity.KeysInKeyring(dir) // An earlier run was cut short.
		return !inKeyring, errors.Join(err, holding(home, func() error { return identity.FinishMove(dir) }))
	} else if never, err := identity.BeganInKeyring(dir, present); err != nil || never {
		return false, err
	}
	err := holding(home, func() error { return identity.TakeBack(dir, present, e.secret()) })
	return err == nil, err
}

// holding keeps any device out of a home during a change of its secret, since one would go on sealing with the old.
func holding(home string, change func() error) error {
	held, err := device.Hold(device.Config{Home: home}, share.Home{})
	if errors.Is(err, device.ErrInUse) {
		return errors.New("first stop `lockbox up`")
	} else if err != nil {
		return err
	}
	defer held.Release()
	return change()
}
