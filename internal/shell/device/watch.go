package device

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/identity"
)

// watch follows the replica until the device must stop, and returns why. An
// idle device notices at the mesh's next tick that its disk has gone, and a busy
// one at its next fsync, before it acknowledges anything.
func (d *Device) watch(stillThere func() error) error {
	var logged replica.Standing
	var outdated []circle.DeviceID
	var damaged int
	for ticked := false; ; {
		changed := d.replica.Changed(replica.Membership)
		if err := d.replica.Err(); err != nil {
			return errors.Join(err, stillThere(), d.disconnect())
		}
		log, status := d.standing()
		d.latch.notice(log)
		d.observe(log, status)
		if status.Epoch != logged.Epoch {
			d.contacts.arrivals(log, d.home.Now())
		}
		if ticked {
			d.saveContacts()
			ticked = false
		}
		if status.State != logged.State || status.Epoch != logged.Epoch {
			d.home.Logger.Info("membership", "state", status.State, "epoch", d.Log().EpochString(), "members", len(d.Log().Members()))
			logged = status
		}
		for _, id := range status.Outdated {
			if !slices.Contains(outdated, id) {
				d.home.Logger.Warn("a member runs an older Lockbox, and cannot sync until it is upgraded", "member", log.Label(id))
			}
		}
		if status.Damaged > damaged {
			d.home.Logger.Warn("some files are damaged on this disk, and come back only if a member has them: `lockbox verify` names them", "files", status.Damaged)
		}
		outdated, damaged = status.Outdated, status.Damaged
		if err := d.retireKeys(status); err != nil {
			d.home.Logger.Warn("cannot erase old keys yet", "error", err)
		}
		if err := d.adopter.follow(status); err != nil {
			return errors.Join(err, d.disconnect())
		}
		select {
		case <-d.adopter.changed:
		case <-changed:
			if n := d.net.Load(); n != nil && n.hub != nil {
				n.hub.Changed()
			}
		case <-d.tick:
			if err := cmp.Or(stillThere(), d.ignored.err()); err != nil {
				return errors.Join(err, d.disconnect())
			}
			ticked = true
		case <-d.ctx.Done():
			d.observe(d.standing())
			d.saveContacts()
			return nil
		}
	}
}

// retireKeys erases each key that has done its last job: a returning device's
// old ones once its store is rewrapped, and the signing key of one that has
// left once the leave is durable elsewhere.
func (d *Device) retireKeys(status replica.Standing) error {
	d.saving.Lock()
	unlock := sync.OnceFunc(d.saving.Unlock)
	defer unlock()
	keys := *d.keys.Load()
	switch self, _ := d.Log().Device(d.id); {
	case d.superseded.Load():
		return nil
	case len(keys.OldKEM) > 0 && self.State == circle.Member && !status.Returning && !d.underOldKey:
		keys.OldKEM, keys.Renewing = nil, false
	case keys.Sign != nil && self.State == circle.Left && d.owner.leaveIsKnown():
		if err := disk.Discard(d.home.Disk, identity.NextFile); err != nil { // An unfinished renewal has the key too.
			return err
		}
		keys.Sign = nil
	default:
		return nil
	}
	h := d.home
	if err := errors.Join(disk.Discard(h.Disk, identity.JoiningFile), keys.Save(h.Disk, identity.KeysFile, h.Secret)); err != nil {
		return err
	}
	d.keys.Store(&keys)
	if unlock(); keys.Sign != nil {
		return nil
	}
	defer close(d.owner.keyDestroyed)
	return d.disconnect()
}
