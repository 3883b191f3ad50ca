// Package fusefs connects a mount to the kernel through FUSE, on Linux and macOS. It translates
// requests and notices, and decides nothing about files.
package fusefs

// Driver is a mount.Driver.
type Driver struct {
	// Helper is a command that calls RunHelper. Without one, inotify reports no
	// change from elsewhere, mapped writes wait for the kernel to send them, and a kill can hang.
	Helper []string
	// FollowSleep pauses the programs that use the mount while the machine suspends.
	FollowSleep bool
}
