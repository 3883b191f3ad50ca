package identity

import secrets "github.com/zalando/go-keyring/secret_service"

// wasDismissed reports whether a call failed because the keyring stayed locked.
func wasDismissed(error) bool { return keyringLocked() == true }

func keyringIsOpen() bool { return keyringLocked() == false }

// keyringLocked returns true or false, or nil if no keyring answers. It never prompts.
func keyringLocked() any {
	service, err := secrets.NewSecretService()
	if err != nil {
		return nil
	}
	locked, _ := service.GetLoginCollection().GetProperty("org.freedesktop.Secret.Collection.Locked")
	return locked.Value()
}
