package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

type recoveryKeyCmd struct{}

func (recoveryKeyCmd) Run(e *env) error {
	home, err := e.home(deviceRole)
	if err != nil {
		return err
	}
	key, err := identity.RecoveryKey(disk.Dir(home), e.secret())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", home, device.ErrNoDevice)
	} else if err != nil {
		return err
	}
	return e.result(map[string]string{"recovery_key": key}, func() {
		e.printf("%s", key)
		e.notef("This opens any copy of %s. Keep it with the owner phrase, away from this device and its backups.", home)
		e.notef("To use it, type it when asked for the home's secret, or put it in the file that %s names.", identity.UnlockFileVar)
		e.notef("A copy from before `service uninstall` in 0.3.0 or earlier, or `service install` in 0.2.0 or earlier, may have another key. `lockbox --home COPY recovery-key`, on this machine, prints that.")
	})
}

// describeSeal names what seals a home, and says whether that must be typed.
func describeSeal(inKeyring bool) (seal string, typed bool) {
	if inKeyring {
		return "a secret in the keyring of the machine that set it up", false
	} else if file := os.Getenv(identity.UnlockFileVar); file != "" {
		return "the secret in " + file, false
	}
	return "the passphrase that you chose", true
}

// showSeal says what a backup of a new home will need.
func (e *env) showSeal(m device.Membership, secret identity.Secret) {
	seal, _ := describeSeal(identity.InKeyring(secret))
	if m.Guarded {
		e.printf("This home is sealed by %s, and by your organisation's hubs. A backup of it needs both.", seal)
		return
	}
	e.printf("This home is sealed by %s. The owner phrase does not open a backup of it.", seal)
	if identity.Recovered(secret) {
		e.printf("Keep the recovery key that you gave. It opens this home and its backups, and is asked for wherever that secret is missing.")
		e.printf("To move the home to the keyring here, run `lockbox service install` and type it.")
		return
	}
	e.printf("If you will make backups, run `lockbox recovery-key` and keep what it prints.")
}
