package mount

import "log/slog"

// Options are what a mount needs besides the folder.
type Options struct {
	// Home is the device's, whose disk df reports on.
	Home string
	// Key is 32 bytes that seal what the mount keeps in Home: the versions that
	// programs have opened, and unsaved writes. Without one, those end with the mount.
	Key []byte
	// Helper is a command that calls RunHelper. Without one, inotify reports no
	// change from elsewhere, mapped writes wait for the kernel to send them, and a kill can hang.
	Helper []string
	// FollowSleep pauses the programs that use the mount while the machine suspends.
	FollowSleep bool
	Logger      *slog.Logger
}
