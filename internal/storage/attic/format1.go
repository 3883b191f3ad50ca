package attic

import (
	"fmt"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// Migration reads a tenure's own index of format 1. It returns nil if only the removal of that
// is left to do. filled says whether format 1 had called the store filled, and the result
// whether it still is. With shownOnly, nothing stands in for what is lost.
func (h Home) Migration(tenure [8]byte, filled, shownOnly bool) (m *format1.Migration, stillFilled bool, err error) {
	dir := store.OldIndexDir(tenure)
	if partly, err := store.PartlyRemoved(h.Disk, dir); partly || err != nil {
		return nil, false, err
	}
	index, err := format1.Read(h.Disk, dir, h.KEM[:1])
	if err != nil {
		return nil, false, err
	}
	if h.Alone && !shownOnly {
		index.StandInForLost()
	}
	walker, erased := h.Stock.Walker(nil), false
	whole := func(ref content.Ref) bool {
		ok := walker.Whole(ref)
		erased = erased || !ok
		return ok
	}
	noPacks := len(h.Stock.Chunks.Packs()) == 0
	m = index.Migrate(whole, h.Alone || filled && !noPacks, h.Now)
	return m, filled && (!noPacks || !erased || h.Alone), walker.Err
}

// format1Room is how many times its index of format 1 a home needs free. That is the peak
// when it first meets its peers, and holds their conversion of each version beside its own.
const format1Room = 4

// CheckUpgrade refuses, before anything is written, a home whose conversion the disk has
// no room for. One that has been begun goes on, and a removed device converts nothing.
func CheckUpgrade(fsys disk.FS, tenure [8]byte, id circle.ID, self circle.DeviceID) error {
	if !store.HasOldIndex(fsys, tenure) {
		return nil
	} else if _, err := fsys.List(store.IndexDir(tenure)); err == nil {
		return nil
	}
	if log, err := sidecar.ReadLog(fsys, id); err == nil {
		if device, known := log.Device(self); known && device.State != circle.Member {
			return nil
		}
	}
	return store.CheckRoom(fsys, store.OldIndexDir(tenure), format1Room)
}

// UpgradeFailed explains a disk that others have filled since CheckUpgrade.
func UpgradeFailed(fsys disk.FS, tenure [8]byte, err error) error {
	if !store.IsFull(err) || !store.HasOldIndex(fsys, tenure) {
		return err
	}
	return fmt.Errorf("the disk filled up while this home was being upgraded. Nothing is lost: free some space, and start again: %w", err)
}
