// Package reseal wraps stored envelopes for this device alone, under its newest key. It works
// on the files of an index that is not open, in any format. Each segment is replaced in one
// step, so the work can be cut short, and fits in the reserve.
package reseal

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// Keys are a device's. The fields are as in replica.Config.
type Keys struct {
	Sign   ed25519.PrivateKey
	KEM    []hpke.PrivateKey
	Former []circle.DeviceID
	Inbox  hpke.PrivateKey
	Rand   io.Reader
	// Salvage says that the disk keeps nothing that is written, so no block is lost by going on without it.
	Salvage bool
}

// TableKey returns the key of a tenure's table, which has every name and content key.
func (k Keys) TableKey(tenure [8]byte) [32]byte {
	if k.Inbox == nil {
		return tableKey(k.Sign.Seed(), tenure)
	}
	return tableKey(must.Get(k.KEM[0].Bytes()), tenure)
}

func tableKey(secret []byte, tenure [8]byte) [32]byte {
	return sha256.Sum256(slices.Concat([]byte("lockbox index key 2\x00"), secret, tenure[:]))
}

// Index reseals one index directory, and adds the segments that it replaces to done.
func (k Keys) Index(fsys disk.FS, dir string, reserve *store.Reserve, done *atomic.Uint64) error {
	if err := disk.Remove(fsys, store.SuccessorName(dir)); err != nil {
		return err
	}
	return k.segments(fsys, dir, reserve, done)
}

// unreadSuffix ends the name of an empty file beside a segment of which the last try could not read all.
const unreadSuffix = ".unread"

// segments gives up the blocks that it cannot read only if an earlier call could not either. An error
// may pass, and the segment may have the only copy of a save.
func (k Keys) segments(fsys disk.FS, dir string, reserve *store.Reserve, done *atomic.Uint64) error {
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	var putOff error
	err = store.SalvageSegments(fsys, dir, func(name string, data []byte, unread int) error {
		note := name + unreadSuffix
		failedBefore := slices.Contains(names, path.Base(note))
		resealed, err := k.segment(data, store.IsOldIndex(dir))
		switch {
		case errors.Is(err, envelope.ErrNotRecipient):
			return nil // These are not its keys, and the right ones may yet be put back.
		case err != nil || bytes.Equal(resealed, data):
		case unread > 0 && !failedBefore && !k.Salvage:
			putOff = fmt.Errorf("part of %s cannot be read, and the next try goes on without it: check the disk: %w",
				name, syscall.EIO)
			return reserve.ForEviction(func() error { return store.Touch(fsys, note) })
		default:
			done.Add(1)
			successor := store.SuccessorName(dir)
			err = reserve.ForEviction(func() error { return disk.WriteFileVia(fsys, successor, name, resealed) })
		}
		if err == nil && failedBefore {
			err = disk.Remove(fsys, note)
		}
		return err
	})
	return cmp.Or(err, putOff)
}

// Store leaves nothing in a home's store that an earlier key opens, if the store has a key of
// its own. It is called before the store is opened.
func (k Keys) Store(fsys disk.FS, tenure [8]byte) error {
	if k.Inbox == nil || len(k.KEM) == 1 {
		return nil
	}
	dirs, err := store.IndexDirs(fsys)
	if err != nil {
		return err
	}
	reserve, err := store.OpenReserve(fsys)
	for _, dir := range dirs {
		if err == nil && dir != store.IndexDir(tenure) {
			err = discardTables(fsys, dir)
		} else if err == nil {
			k.table(fsys, tenure)
		}
		if err == nil {
			err = k.segments(fsys, dir, reserve, new(atomic.Uint64))
		}
	}
	if err != nil {
		return fmt.Errorf("put the store under its new key: %w", err)
	}
	return nil
}

// table keeps what only the table knows, such as who else has each file. If the disk
// has no room for that, the table does not open under the new key, and is rebuilt.
func (k Keys) table(fsys disk.FS, tenure [8]byte) {
	secrets := [][]byte{k.Sign.Seed()}
	for _, kem := range k.KEM[1:] {
		secrets = append(secrets, must.Get(kem.Bytes()))
	}
	cfg := table.Config{Disk: fsys, Path: path.Join(store.IndexDir(tenure), "table"), Key: k.TableKey(tenure), Rand: k.Rand}
	for _, secret := range secrets {
		_ = table.Rekey(cfg, tableKey(secret, tenure))
	}
}

// discardTables removes an earlier tenure's index, which is never read again.
func discardTables(fsys disk.FS, dir string) error {
	names, err := fsys.List(dir)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "table") {
			err = disk.Remove(fsys, path.Join(dir, name))
		}
	}
	return err
}
