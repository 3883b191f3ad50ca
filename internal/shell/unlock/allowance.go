package unlock

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io/fs"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/share"
)

const (
	allowanceFile = "identity/offline"
	// exposedFile is empty. It says that the share has been on the disk, and so may be in a free block.
	exposedFile = "identity/exposed"
	// askedFile is empty too. It says that this very home has asked the keepers for an allowance.
	askedFile        = "identity/asked"
	allowanceVersion = 1
	allowanceHeader  = 10
)

// An Allowance is the share, kept on the home's disk under the local secret alone.
type Allowance struct {
	Until time.Time
	// Released says that the root key gave it to a removed device. It ends at the next lock, export or join.
	Released bool

	data []byte
}

// Allow writes an allowance.
func Allow(home disk.FS, asker ed25519.PrivateKey, s share.Share, a Allowance) error {
	header := binary.BigEndian.AppendUint64([]byte{allowanceVersion, 0}, uint64(share.At(a.Until)))
	if a.Released {
		header[1] = 1
	}
	if err := disk.WriteFile(home, exposedFile, nil); err != nil {
		return err
	}
	return disk.WriteFile(home, allowanceFile, s.Wrap(asker.Seed(), header))
}

// Allowed returns the home's allowance, or nil. It needs no secret, and erases
// one that has ended. After an error the share may still be on the disk.
func Allowed(home disk.FS, now time.Time) (*Allowance, error) {
	data, err := disk.ReadFile(home, allowanceFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, disk.Discard(home, allowanceFile+disk.TempSuffix)
	} else if err != nil {
		return nil, err
	}
	if len(data) > allowanceHeader && data[0] == allowanceVersion {
		if until := share.Time(binary.BigEndian.Uint64(data[2:])).Time(); now.Before(until) {
			return &Allowance{Until: until, Released: data[1] == 1, data: data}, nil
		}
	}
	return nil, Disallow(home)
}

// Disallow erases any allowance.
func Disallow(home disk.FS) error {
	return errors.Join(disk.Discard(home, allowanceFile+disk.TempSuffix), disk.Remove(home, allowanceFile))
}

// Exposed reports whether the home's share has been on its disk, or may have been.
func Exposed(home disk.FS) bool {
	_, err := disk.ReadFile(home, exposedFile)
	return !errors.Is(err, fs.ErrNotExist)
}

// NoteAsking precedes a request for an allowance, and reports whether Asked will remember it.
func NoteAsking(home disk.FS) bool { return disk.WriteFile(home, askedFile, nil) == nil }

// Asked reports whether the home may have asked for an allowance since it took up its share.
func Asked(home disk.FS) bool {
	_, err := disk.ReadFile(home, askedFile)
	return !errors.Is(err, fs.ErrNotExist)
}

// Forget is Disallow for a home that has taken up a new share.
func Forget(home disk.FS) error {
	if err := Disallow(home); err != nil {
		return err
	}
	return errors.Join(disk.Remove(home, exposedFile), disk.Discard(home, askedFile))
}

// Share opens the allowance.
func (a *Allowance) Share(asker ed25519.PrivateKey) (share.Share, error) {
	return share.Unwrap(asker.Seed(), a.data[:allowanceHeader], a.data[allowanceHeader:])
}
