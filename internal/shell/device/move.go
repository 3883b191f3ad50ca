package device

import (
	"errors"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/identity"
)

// confirmMove asks before a home that lacks some of its folder enters another circle,
// where nobody can supply the rest, and mends what it can. keys are nil for a new home.
func (h *home) confirmMove(keys *identity.Keys) error {
	if keys == nil {
		return nil
	} else if err := h.confirmLacks(keys); err != nil {
		return err
	}
	return h.mend(keys, replica.Mend, "to the new circle")
}

// confirmReturn mends what only this home has, before it joins its own circle again.
func (h *home) confirmReturn(keys *identity.Keys) error {
	return h.mend(keys, replica.MendUnshared, "when it joins again")
}

func (h *home) mend(keys *identity.Keys, mend func(replica.Config, disk.FS) error, when string) error {
	err := mend(h.replicaConfig(keys), disk.CopyOnWrite(disk.Dir(h.Home)))
	if err == nil || h.Confirm == nil {
		return nil
	} else if errors.Is(err, replica.ErrLostEnd) {
		return h.Confirm("This home has lost the newest segment of its store, or part of one, so the last changes that it had not synced are lost, " +
			"and their files may be missing or older. If you have a later backup of this home, put that back first.")
	}
	return h.Confirm("This home's index may be damaged, and cannot be repaired, so files that still read may be lost " + when + " (" +
		text.Safe(err.Error()) + "). To keep them, run `lockbox export` first.")
}

func (h *home) confirmLacks(keys *identity.Keys) error {
	if h.Confirm == nil {
		return nil
	}
	cfg := h.replicaConfig(keys)
	cfg.Disk, cfg.Salvage, cfg.Offline, cfg.Wake = disk.CopyOnWrite(disk.Dir(h.Home)), true, true, func(replica.Job) {}
	r, err := replica.Open(cfg)
	if err != nil {
		return h.Confirm("This home's files cannot be checked: " + text.Safe(err.Error()) + ".")
	}
	defer r.Close()
	const advice = " To keep everything, start this device near another member and run `lockbox pin /`, or use a member that has it all."
	if err := r.ShowEarlierTenures(); err != nil {
		h.Logger.Debug("cannot read the files from before this device last joined", "error", err) // They count as not caught up.
	}
	if err := h.confirmUncollected(r.Log(), keys.ID); err != nil {
		return err
	}
	if n := r.Status().Absent; n > 0 {
		return h.Confirm("This device lacks the content of " + text.Count(n, "file") + ", which will be lost to the new circle." + advice + otherMembers(r.Log(), keys.ID))
	} else if r.Incomplete() {
		return h.Confirm("This device has not caught up, so files may be lost to the new circle." + advice + otherMembers(r.Log(), keys.ID))
	} else if err := r.Stale(""); err != nil {
		return h.Confirm("In the new circle " + err.Error() + "." + advice + otherMembers(r.Log(), keys.ID))
	} else if n := r.HistoryElsewhere(); n > 0 {
		return h.Confirm("This device lacks the content of " + text.Count(n, "old or deleted version") + ", which will be lost to the new circle." +
			" A pin fetches no history, so to keep that use a member that has no cache size." + otherMembers(r.Log(), keys.ID))
	}
	return nil
}

// confirmUncollected speaks for the depot, which a stopped device cannot ask.
func (h *home) confirmUncollected(log *circle.Log, self circle.DeviceID) error {
	adopted, _ := Adoption(h.Disk) // One that does not parse names no hub to collect from.
	if log.Enrolment() == nil && (adopted == nil || adopted.Hub.Addr == "") || !log.Live(self) || len(log.Machines()) < 2 {
		return nil
	}
	return h.Confirm("Changes that wait for this device in the depot will be lost to the new circle. " +
		"Unless you just have, start it and run `lockbox sync` first, and `lockbox recover` if `lockbox status` says so.")
}

func otherMembers(log *circle.Log, self circle.DeviceID) string {
	var names []string
	for _, d := range log.Devices() {
		if d.State == circle.Member && d.ID != self {
			names = append(names, text.Safe(log.Label(d.ID)))
		}
	}
	if names == nil {
		return ""
	}
	return " Keep the homes of " + strings.Join(names, " and ") + " until you have what you need from them: `lockbox export` reads one."
}
