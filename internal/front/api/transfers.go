package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
)

// Transfers is how a device uses the network.
type Transfers struct {
	Paused  bool `json:"paused"`
	Metered bool `json:"metered"`
	// MeteredSetting is "yes", "no", or "auto" if the system decides.
	MeteredSetting string `json:"metered_setting,omitempty"`
	// The limits are in bytes a second. 0 is no limit.
	UploadLimit   int64 `json:"upload_limit"`
	DownloadLimit int64 `json:"download_limit"`
}

// A TransferChange leaves as it is whatever it does not give.
type TransferChange struct {
	Paused         *bool  `json:"paused,omitempty"`
	MeteredSetting string `json:"metered_setting,omitempty"`
	UploadLimit    *int64 `json:"upload_limit,omitempty"`
	DownloadLimit  *int64 `json:"download_limit,omitempty"`
}

const (
	pausedHere  = "This device is paused, so no files leave or arrive: run `lockbox resume`."
	meteredHere = "This device's link is metered, so it fetches only what is read: `lockbox metered no` fetches the rest."

	// meteredTimeout replaces defaultTimeout where only names can be synced.
	meteredTimeout = 5 * time.Second
)

var errNoTaker = errors.New("no other member takes a copy now")

// ChangeTransfers pauses, resumes, meters or limits the device. The change outlasts a restart.
func (c *Client) ChangeTransfers(ctx context.Context, change TransferChange) (Transfers, error) {
	return post[Transfers](ctx, c, "transfers", change)
}

func (s *circleServer) changeTransfers(r *http.Request) (Transfers, error) {
	change, err := readJSON[TransferChange](r)
	if err != nil {
		return Transfers{}, err
	}
	now, err := s.device.ChangeTransfers(device.TransferChange(change))
	if errors.Is(err, device.ErrBadTransfers) {
		err = badRequest("%v", err)
	}
	return Transfers(now), err
}

// Limits words the two limits.
func (t Transfers) Limits() string {
	words := func(limit int64) string {
		if limit == 0 {
			return "unlimited"
		}
		return "at most " + text.Bytes(limit) + "/s"
	}
	return "uploads " + words(t.UploadLimit) + ", downloads " + words(t.DownloadLimit)
}

// restraints says which pauses and metered links keep files from leaving, and which only from arriving.
func (s *Status) restraints(known device.Safety) (sending, fetching []string) {
	if s.Paused {
		return []string{pausedHere}, nil
	}
	for _, p := range known.Peers {
		if p.Paused {
			sending = append(sending, label(known, p.ID)+" is paused, so no files pass between it and this device until it is resumed.")
		} else if p.Metered {
			sending = append(sending, label(known, p.ID)+" is on a metered link, so it takes a copy only of what is read there.")
		}
	}
	if slices.Sort(sending); s.Metered {
		fetching = []string{meteredHere}
	}
	return sending, fetching
}

func (p *Poll) noteTransfers(known device.Status, here device.Transfers) {
	p.Metered = here.Metered
	for _, peer := range known.Peers {
		if name := text.Safe(known.Log.Label(peer.ID)); peer.Paused && slices.Contains(p.NotAsked, name) {
			p.Paused = append(p.Paused, name)
		}
	}
	slices.Sort(p.Paused)
}

func (c company) onlyMetered() bool { return c.device.Replica().OnlyMetered() }

// whyNoTaker names the members that are connected and take no copies. It returns nil if there are none.
func (c company) whyNoTaker() error {
	var paused, metered []circle.DeviceID
	for _, p := range c.device.Replica().Peers() {
		if p.Paused {
			paused = append(paused, p.ID)
		} else if p.Metered {
			metered = append(metered, p.ID)
		}
	}
	switch log := c.device.Log(); {
	case paused != nil:
		return fmt.Errorf("%w: Lockbox is paused on %s", errNoTaker, labels(log, paused))
	case metered != nil:
		return fmt.Errorf("%w: the link is metered on %s", errNoTaker, labels(log, metered))
	}
	return nil
}
