// Package device runs one member of a circle. It is the shell around the
// replica, which makes every decision about files and epochs: it unlocks the
// home, gives the replica a clock, a disk and connections, and carries out the
// owner's changes of membership.
//
// Init and Join prepare a home, and Start runs it. Many devices can share a
// process.
package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// Config is a device's inputs. Only Home and Secret are required.
type Config struct {
	Home   string
	Secret identity.Secret
	// Key, if set, spares a home under the hub policy from asking its keepers. See With.
	Key *Key
	// Phrase, if set, asks for the owner phrase, which a restored share needs at its first unlock.
	Phrase func() (string, error)
	// Reseal, if set, moves files that the caller has sealed under Device.LocalKey from one
	// key to another. Start calls it, perhaps more than once, after the home gets new keys.
	Reseal func(home disk.FS, from, to func(use string) []byte) error
	// Listen is "host:port". By default it is the port of the last run.
	Listen string
	// Advertise is as in package mesh.
	Advertise string
	// Signer, if set, is a command that calls signer.Serve.
	Signer []string
	// Version is the program's, which an organisation's admins get to see.
	Version string
	// LAN turns on discovery by mDNS.
	LAN bool
	// LeaveOrg lets an enrolled home found a circle with no enrolment.
	LeaveOrg bool
	// Confirm, if set, is told what a home cannot take into another circle, in a sentence
	// that is safe to print. An error from it leaves the home as it is.
	Confirm func(warning string) error
	// UploadLimit and DownloadLimit are in bytes a second. See rateChoice for when they hold.
	UploadLimit, DownloadLimit int64
	// FollowMetered, if set, is as metered.Follow.
	FollowMetered func(ctx context.Context, tell func(bool))
	// CacheSize lets the device drop content that two others have. Where it or a field
	// of Retention is zero, the last run's holds.
	Retention folder.Retention
	CacheSize int64
	Logger    *slog.Logger
	// Tap receives the replica's audit stream.
	Tap func(replica.Event)

	Network link.Network
	Disk    disk.FS   // must lead to Home
	Rand    io.Reader // must be safe for concurrent use
	Now     func() time.Time
	Lag     func() time.Duration // as in pace.Gate

	// laterGuarded says that the keys have adopted the spare of a later membership, which is under the hub policy.
	laterGuarded bool

	exporting bool // Disk keeps its changes in memory, and may be a backup's
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Network == nil {
		c.Network = link.Internet{}
	}
	if c.Disk == nil {
		c.Disk = disk.Dir(c.Home)
	}
	if c.Rand == nil {
		c.Rand = rand.Reader
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	return c
}
