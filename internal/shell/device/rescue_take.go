package device

// The part of a rescue that runs on the started device.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signer"
	"lockbox/internal/shell/unlock"
)

// rescuingFile has the device's id, from before its join is written until its rescue has done all that it can.
const rescuingFile = "identity/rescuing"

func (h *home) noteRescuing(id circle.DeviceID) error {
	return disk.WriteFile(h.Disk, rescuingFile, id[:])
}

// rescueCutShort reports whether a rescue of this device has begun, and has not ended.
func (d *Device) rescueCutShort(log *circle.Log) bool {
	if !log.Rescued(d.id) {
		return false
	}
	noted, _ := disk.ReadFile(d.home.Disk, rescuingFile) // A failing disk is reported elsewhere.
	return bytes.Equal(noted, d.id[:])
}

// AcceptEmptyFolder has a rescued device stop waiting for its folder, or for the rest of its rescue. If a member has a folder, that still comes.
func (d *Device) AcceptEmptyFolder() error {
	return errors.Join(d.replica.AcceptFolder(), disk.Discard(d.home.Disk, rescuingFile))
}

// settle tells the hubs, takes the inventories, and replaces a phrase that is known.
func (x *rescuer) settle(ctx context.Context, d *Device) error {
	telling, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	if err := d.Hub().Flush(telling); err != nil {
		return fmt.Errorf("no hub has confirmed this device's join, or the evictions, so run this again: %w", err)
	} else if self, _ := d.Log().Device(d.id); self.State != circle.Member {
		x.Membership = Membership{}
		return fmt.Errorf("the circle changed during the rescue, and this device is %v: run this again", self.State)
	}
	if len(d.Log().Serving()) == 0 && slices.ContainsFunc(x.Evicted, func(e circle.Device) bool { return e.Standby }) {
		x.NoStandby = x.replaceStandby(ctx, d)
	}
	if err := x.take(ctx, d); err != nil {
		return fmt.Errorf("this device is a member, but has not got the folder's names, so run this again: %w", err)
	}
	x.Filled, x.Standby = !d.Status().AwaitsFolder, len(d.Log().Serving()) > 0
	if err := x.replacePhrase(ctx, d); err != nil {
		return err
	}
	return disk.Discard(d.home.Disk, rescuingFile)
}

// replaceStandby follows the eviction of one that may be a thief's. With none, no later rescue could take what this one leaves.
func (x *rescuer) replaceStandby(ctx context.Context, d *Device) error {
	by := signer.Plain(x.Phrase, d.home.Rand)
	defer by.Close()
	owner, err := by.Key()
	if err != nil {
		return err
	}
	s, err := d.owner.draftStandby(ctx, d.Log(), owner, by)
	defer s.forget()
	if err != nil {
		return err
	} else if err := s.reserve(ctx, d.Log()); err != nil {
		return err
	} else if err := d.owner.store(s.join); err != nil {
		return err
	}
	d.owner.spread(ctx)
	return nil
}

// take gets the inventories from every keeper in reach, unless the first has heard from all the rest.
func (x *rescuer) take(ctx context.Context, d *Device) (err error) {
	hub, keys := d.Hub(), make([]replica.StandbyKey, len(x.keys))
	for i, k := range x.keys {
		keys[i] = replica.StandbyKey{ID: k.ID, KEM: k.KEM}
	}
	keepers := hub.Keepers()
	defer hub.Confine(nil)
	tour := func(asked []string) iter.Seq[string] {
		return func(visit func(string) bool) {
			for _, keeper := range d.answering(ctx, slices.DeleteFunc(slices.Clone(keepers), func(k org.Hub) bool { return slices.Contains(asked, k.Addr) })) {
				hub.Confine(&keeper)
				if !visit(keeper.Addr) {
					return
				}
			}
		}
	}
	x.Taken, err = d.replica.TakeInventories(ctx, keys, inventory.Cut{Before: x.loss.Since, Now: x.now()}, tour)
	for _, keeper := range keepers {
		if !x.Taken.Whole && !slices.Contains(x.Taken.From, keeper.Addr) {
			x.Unasked = append(x.Unasked, keeper.Addr)
		}
	}
	return err
}

// answering returns those of some hubs that answer now.
func (d *Device) answering(ctx context.Context, hubs []org.Hub) []org.Hub {
	var probes sync.WaitGroup
	for i := range hubs {
		probes.Go(func() {
			if _, err := unlock.Discover(ctx, d.home.Network, hubs[i].Addr); err != nil {
				hubs[i].Addr = ""
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(hubs, func(h org.Hub) bool { return h.Addr == "" })
}

func (x *rescuer) replacePhrase(ctx context.Context, d *Device) error {
	if !x.PhraseKnown || x.NewPhrase == nil || len(d.owner.standbyLosses(d.Log())) > 0 {
		return nil
	}
	proposal, err := d.owner.propose(ctx, x.Phrase, true)
	if err != nil {
		return err
	} else if x.NewPhrase(proposal.Phrase) != nil {
		return nil // The user has declined, and the result says what is left to do.
	}
	change, err := d.owner.ConfirmPhrase(ctx, proposal.ID)
	if err != nil {
		return fmt.Errorf("the old phrase is still the owner's, so run `lockbox phrase`: %w", err)
	}
	x.PhraseChanged, x.Standby, x.NoStandby = true, change.NoStandby == nil, change.NoStandby
	return nil
}
