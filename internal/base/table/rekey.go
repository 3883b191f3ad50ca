package table

import (
	"errors"
	"io/fs"

	"lockbox/internal/base/disk"
)

// Rekey moves a closed table's snapshot from an earlier key to cfg.Key, in one step. It
// does nothing to one that the earlier key does not open.
func Rekey(cfg Config, earlier [32]byte) error {
	manifest, err := disk.Salvage(cfg.Disk, cfg.Path+manifestSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	t := New(cfg)
	t.cfg.Key = earlier
	state, unopened := t.load(manifest)
	if unopened != nil {
		return nil //nolint:nilerr // It is under another key, or is damaged and will be rebuilt.
	}
	// The runs that were loaded keep their ciphers, and the merged one gets the new key.
	t.cfg.Key, t.frozen = cfg.Key, []*memory{new(memory)}
	if t.runs, err = t.writeRun(len(t.runs)); err == nil {
		err = t.writeManifest(state)
	}
	if err != nil {
		return err
	}
	return t.removeUnused(true)
}
