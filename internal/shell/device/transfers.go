package device

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/shell/link"
)

const (
	transfersFile = "transfers"
	// costWait bounds how long a start waits to hear whether the link is metered.
	costWait = time.Second
)

// What a user can say of whether the link is metered.
const (
	MeteredAuto = "auto"
	MeteredYes  = "yes"
	MeteredNo   = "no"
)

// ErrBadTransfers refuses a TransferChange.
var ErrBadTransfers = errors.New("metered must be auto, yes or no, and a limit cannot be negative")

// Transfers is how a device uses the network now.
type Transfers struct {
	Paused, Metered bool
	// MeteredSetting is what the user has said.
	MeteredSetting string
	// The limits are in bytes a second, or 0.
	UploadLimit, DownloadLimit int64
}

// A TransferChange leaves as it is whatever it has at zero.
type TransferChange struct {
	Paused                     *bool
	MeteredSetting             string
	UploadLimit, DownloadLimit *int64
}

// transferChoices is what the user has said to a running device. The home remembers it.
type transferChoices struct {
	Paused   bool       `json:"paused,omitempty"`
	Metered  string     `json:"metered,omitempty"`
	Upload   rateChoice `json:"upload,omitzero"`
	Download rateChoice `json:"download,omitzero"`
}

// A rateChoice is a limit, and the Config's that it has replaced. A service gives
// the same flag at every start, which must not undo a later choice.
type rateChoice struct {
	Rate     int64 `json:"rate"`
	Replaces int64 `json:"replaces,omitempty"`
}

func (c rateChoice) given(flag int64) int64 {
	if flag == 0 || flag == c.Replaces {
		return c.Rate
	}
	return flag
}

func (c transferChoices) check() error {
	if c.Metered != MeteredAuto && c.Metered != MeteredYes && c.Metered != MeteredNo || c.Upload.Rate < 0 || c.Download.Rate < 0 {
		return ErrBadTransfers
	}
	return nil
}

// throttle holds a device to its Transfers.
type throttle struct {
	up, down link.Limit

	mu            sync.Mutex
	chosen        transferChoices
	systemMetered bool
	now           Transfers
}

// startThrottle is called before the device has any connection.
func (d *Device) startThrottle() {
	t, chosen := &d.throttle, transferChoices{Metered: MeteredAuto}
	data, err := disk.ReadFile(d.home.Disk, transfersFile)
	if err == nil {
		err = json.Unmarshal(data, &chosen)
	}
	if err = cmp.Or(err, chosen.check()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.home.Logger.Warn("any pause and limits are forgotten, since their file cannot be read", "file", transfersFile, "error", err)
		chosen = transferChoices{Metered: MeteredAuto}
	}
	t.chosen = chosen
	d.applyThrottle()
	if follow := d.home.FollowMetered; follow != nil {
		heard := make(chan struct{}, 1)
		d.watcher.Go(func() {
			follow(d.ctx, func(metered bool) {
				t.mu.Lock()
				defer t.mu.Unlock()
				t.systemMetered = metered
				d.applyThrottle()
				pace.Poke(heard)
			})
		})
		select {
		case <-heard:
		case <-time.After(costWait):
		}
	}
}

func (d *Device) applyThrottle() {
	t, c, was := &d.throttle, d.throttle.chosen, d.throttle.now
	t.now = Transfers{
		Paused: c.Paused, Metered: c.Metered == MeteredYes || c.Metered == MeteredAuto && t.systemMetered, MeteredSetting: c.Metered,
		UploadLimit: c.Upload.given(d.home.UploadLimit), DownloadLimit: c.Download.given(d.home.DownloadLimit),
	}
	d.replica.SetMetered(t.now.Metered)
	if t.now.UploadLimit != was.UploadLimit || t.now.DownloadLimit != was.DownloadLimit {
		t.up.Set(t.now.UploadLimit)
		t.down.Set(t.now.DownloadLimit)
		d.replica.Reconnect()
	}
	d.replica.SetPaused(t.now.Paused)
}

// Transfers returns how the device uses the network now.
func (d *Device) Transfers() Transfers {
	d.throttle.mu.Lock()
	defer d.throttle.mu.Unlock()
	return d.throttle.now
}

// ChangeTransfers takes effect before it returns, even if it fails since the disk cannot store the change.
func (d *Device) ChangeTransfers(change TransferChange) (Transfers, error) {
	t := &d.throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.chosen
	if c.Metered = cmp.Or(change.MeteredSetting, c.Metered); change.Paused != nil {
		c.Paused = *change.Paused
	}
	if change.UploadLimit != nil {
		c.Upload = rateChoice{*change.UploadLimit, d.home.UploadLimit}
	}
	if change.DownloadLimit != nil {
		c.Download = rateChoice{*change.DownloadLimit, d.home.DownloadLimit}
	}
	if err := c.check(); err != nil || change == (TransferChange{}) {
		return t.now, err
	}
	t.chosen = c
	d.applyThrottle()
	if err := disk.WriteFile(d.home.Disk, transfersFile, must.Get(json.Marshal(c))); err != nil {
		return t.now, fmt.Errorf("the change holds only until this device stops: %w", err)
	}
	return t.now, nil
}
