package mount

import "log/slog"

// Options are what a mount needs besides the folder.
type Options struct {
	// Home is the device's, whose disk df reports on.
	Home string
	// Key is 32 bytes that seal what the mount keeps in Home: the versions that
	// programs have opened, and unsaved writes. Without one, those end with the mount.
	Key []byte
	// Driver connects the mount to the system.
	Driver Driver
	// After is a mount on the same directory that has been suspended, or nil. Start takes it over.
	After  *Mount
	Logger *slog.Logger
}
