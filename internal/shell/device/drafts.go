package device

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockbox/internal/shell/drafts"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
)

// draftPatience is how long a start waits for other devices on behalf of its drafts.
const draftPatience = 2 * time.Second

// Drafts returns the unsaved writes that earlier runs have left.
func (d *Device) Drafts() *drafts.Left { return d.drafts }

// saveDrafts saves what it can before anything reads the folder, and the rest when it can.
func (d *Device) saveDrafts() {
	if left, _ := d.drafts.Unsaved(); left != nil { // A member in reach may have changed their files.
		hearing, cancel := context.WithTimeout(d.ctx, draftPatience)
		_ = d.replica.Ready(hearing) // Otherwise that is a conflict.
		cancel()
	}
	brief, cancel := context.WithTimeout(d.ctx, draftPatience)
	defer cancel()
	if d.drafts.Try(brief) != nil {
		d.watcher.Go(func() { d.drafts.Run(d.ctx) })
	}
}

// draftKeys returns every key that a draft may be sealed under, the current one first.
func draftKeys(keys *identity.Keys) (all [][]byte) {
	for _, kem := range keys.KEMs() {
		all = append(all, identity.DeriveLocal(kem, drafts.KeyUse))
	}
	return all
}

// isAlone reports whether the home's circle has never had another device.
func (h *home) isAlone(keys *identity.Keys) bool {
	log, err := sidecar.ReadLogs(h.Disk, keys.Tenure, keys.Circle)
	return err == nil && len(log.Machines()) == 1
}

// distrustDrafts is for a join that keeps the key, and so has no drafts for resealLocal to mark.
func (h *home) distrustDrafts(keys *identity.Keys) error {
	key := keys.LocalKey(drafts.KeyUse)
	if err := drafts.RekeyBeside(h.Disk, key, key); err != nil {
		return fmt.Errorf("set aside the writes that were never saved: %w", err)
	}
	return nil
}

// resealLocal moves the drafts, and the files that others keep in the home, from its earlier keys.
func (h *home) resealLocal(keys *identity.Keys) error {
	for i, kem := range keys.OldKEM {
		old, rekey := (&identity.Keys{KEM: kem}).LocalKey, drafts.Rekey
		if (i > 0 || !keys.Renewing) && !h.isAlone(keys) { // It has joined again, and a thief may have made those writes.
			rekey = drafts.RekeyBeside
		}
		err := rekey(h.Disk, old(drafts.KeyUse), keys.LocalKey(drafts.KeyUse))
		if h.Reseal != nil {
			err = errors.Join(err, h.Reseal(h.Disk, old, keys.LocalKey))
		}
		if err != nil {
			return fmt.Errorf("put the home under its new key: %w", err)
		}
	}
	return nil
}
