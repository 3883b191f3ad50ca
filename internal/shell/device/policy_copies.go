package device

import (
	"bytes"
	"context"
	"fmt"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
)

// These hold the root key's newest notices, so that they outlast the hubs' disks and the admins' homes.
const (
	unlockPolicyFile = "unlock-policy"
	fleetPolicyFile  = "fleet-policy"
)

// keepPolicies saves the policies that a hub has told of, and gives back those that it lacks.
func (h *home) keepPolicies(ctx context.Context, hubs unlock.Hubs, told *wire.Policy) error {
	lacked := &wire.Policy{
		Notice: h.keepNewer(unlockPolicyFile, told.Notice, hubs.List(), org.ParsePolicy),
		Bounds: h.keepNewer(fleetPolicyFile, told.Bounds, hubs.List(), org.ParseBounds),
	}
	if lacked.Notice == nil && lacked.Bounds == nil {
		return nil
	} else if err := hubs.Remind(ctx, lacked); err != nil {
		return fmt.Errorf("give the hubs back the organisation's policy: %w", err)
	}
	return nil
}

// keepNewer leaves in a file the newer of its notice and another. It returns the file's, if that was newer.
func (h *home) keepNewer(file string, told []byte, list *org.HubList, parse func([]byte, *org.HubList) (*org.Notice, error)) []byte {
	kept, _ := disk.ReadFile(h.Disk, file) // It is one copy of many.
	if bytes.Equal(kept, told) {
		return nil
	}
	theirs, invalid := parse(told, list)
	if ours, err := parse(kept, list); err == nil && (invalid != nil || ours.Time > theirs.Time) {
		return kept
	} else if invalid == nil {
		_ = disk.WriteFile(h.Disk, file, told) // Or the next advice does.
	}
	return nil
}
