package replica

import (
	"fmt"

	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// format1Room is how many times its index of format 1 a home needs free. That is the peak
// when it first meets its peers, and holds their conversion of each version beside its own.
const format1Room = 4

// checkUpgrade refuses, before anything is written, a home whose conversion the disk has
// no room for. One that has been begun goes on, and a removed device converts nothing.
func checkUpgrade(cfg Config) error {
	if cfg.Salvage || !store.HasOldIndex(cfg.Disk, cfg.Tenure) {
		return nil
	} else if _, err := cfg.Disk.List(store.IndexDir(cfg.Tenure)); err == nil {
		return nil
	}
	if log, err := sidecar.ReadLog(cfg.Disk, cfg.Circle); err == nil {
		if self, known := log.Device(circle.IDOf(cfg.Sign)); known && self.State != circle.Member {
			return nil
		}
	}
	return store.CheckRoom(cfg.Disk, store.OldIndexDir(cfg.Tenure), format1Room)
}

// migrationFailed explains a disk that others have filled since checkUpgrade.
func migrationFailed(cfg Config, err error) error {
	if !store.IsFull(err) || !store.HasOldIndex(cfg.Disk, cfg.Tenure) {
		return err
	}
	return fmt.Errorf("the disk filled up while this home was being upgraded. Nothing is lost: free some space, and start again: %w", err)
}
