package mount

import "log/slog"

// Options are what a mount needs besides the folder.
type Options struct {
	// Home is the device's, whose disk df reports on.
	Home string
	// Key is 32 bytes that seal the record, in Home, of the versions that programs
	// have opened. Without one, that record ends with the mount.
	Key    []byte
	Logger *slog.Logger
}
