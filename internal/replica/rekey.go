package replica

import (
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// inbox returns the key that peers wrap for.
func (c *Config) inbox() hpke.PrivateKey {
	if c.Inbox != nil {
		return c.Inbox
	}
	return c.KEM[0]
}

// indexKey returns the key of the index, which has every name and content key.
func (c *Config) indexKey() [32]byte {
	if c.Inbox == nil {
		return c.indexKeyFrom(c.Sign.Seed())
	}
	return c.indexKeyFrom(must.Get(c.KEM[0].Bytes()))
}

func (c *Config) indexKeyFrom(secret []byte) [32]byte {
	return sha256.Sum256(slices.Concat([]byte("lockbox index key 2\x00"), secret, c.Tenure[:]))
}

// rekey leaves nothing in the store that an earlier key opens, before the store is
// opened. It works a segment at a time, so it can be cut short and fits in the reserve.
func rekey(r *Replica) error {
	cfg := &r.cfg
	if cfg.Inbox == nil || len(cfg.KEM) == 1 {
		return nil
	}
	dirs, err := store.IndexDirs(cfg.Disk)
	if err != nil {
		return err
	}
	reserve, err := store.OpenReserve(cfg.Disk)
	for _, dir := range dirs {
		if err == nil && dir != store.IndexDir(cfg.Tenure) {
			err = discardTables(cfg.Disk, dir)
		} else if err == nil {
			rekeyTable(cfg, dir)
		}
		if err == nil {
			err = rekeySegments(r, dir, reserve)
		}
	}
	if err != nil {
		return fmt.Errorf("put the store under its new key: %w", err)
	}
	return nil
}

// rekeyTable keeps what only the index knows, such as who else has each file. If the disk
// has no room for that, the index does not open under the new key, and is rebuilt.
func rekeyTable(cfg *Config, dir string) {
	secrets := [][]byte{cfg.Sign.Seed()}
	for _, kem := range cfg.KEM[1:] {
		secrets = append(secrets, must.Get(kem.Bytes()))
	}
	for _, secret := range secrets {
		_ = table.Rekey(table.Config{Disk: cfg.Disk, Path: path.Join(dir, "table"), Key: cfg.indexKey(), Rand: cfg.Rand}, cfg.indexKeyFrom(secret))
	}
}

func rekeySegments(r *Replica, dir string, reserve *store.Reserve) error {
	fsys := r.cfg.Disk
	return store.EachSegment(fsys, dir, func(name string, data []byte) error {
		resealed, err := resealSegment(r, data, store.IsOldIndex(dir))
		if errors.Is(err, envelope.ErrNotRecipient) {
			return nil // None of this home's keys opens it.
		} else if err != nil || slices.Equal(resealed, data) {
			return err
		}
		return reserve.ForEviction(func() error { return disk.WriteFileVia(fsys, store.SuccessorName(dir), name, resealed) })
	})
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
