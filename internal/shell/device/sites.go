package device

import (
	"encoding/json"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/keepers"
)

// sitesFile has the hubs' sites, the nearest first, so that a device which starts need not wait to find out.
const sitesFile = "sites"

// sites returns none if the file is missing or unsound, since they are measured again at each start.
func (h *home) sites() (near keepers.Nearness) {
	if data, err := disk.ReadFile(h.Disk, sitesFile); err != nil || json.Unmarshal(data, &near) != nil {
		return nil
	}
	return near
}

func (h *home) saveSites(near keepers.Nearness) {
	if err := disk.WriteHint(h.Disk, sitesFile, must.Get(json.Marshal(near))); err != nil {
		h.Logger.Warn("cannot save which site is nearest", "error", err)
	}
}
