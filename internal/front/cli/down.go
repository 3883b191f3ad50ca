package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
)

const (
	downPoll = 20 * time.Millisecond
	// downPatience is how long a process may have the home without answering, as one does that starts or stops.
	downPatience = time.Minute
)

type downCmd struct{}

func (downCmd) Run(ctx context.Context, e *env) error {
	home, err := e.home(deviceRole)
	if err != nil {
		return err
	}
	stopped, err := stopDevice(ctx, home)
	if err != nil {
		return err
	}
	return e.result(map[string]bool{"stopped": stopped}, func() {
		if stopped {
			e.printf("The device has stopped.")
		} else {
			e.printf("No device is running in %s.", home)
		}
	})
}

// stopDevice returns once the home is free, and says whether it was in use. It
// works on any release that has the call, since an upgrade is a reason to stop.
func stopDevice(ctx context.Context, home string) (stopped bool, _ error) {
	client := api.NewClient(home)
	for start := time.Now(); ; stopped = true {
		err := client.Down(ctx)
		if _, refused := errors.AsType[*api.Error](err); refused && !stopped || errors.Is(err, fs.ErrPermission) {
			return false, err
		} else if errors.Is(err, api.ErrNotRunning) && !device.InUse(home) && !betweenImages(home) {
			return stopped, nil
		} else if err != nil && time.Since(start) > downPatience {
			return false, fmt.Errorf("a lockbox that does not answer still has %s: end its process", home)
		} else if !pace.Sleep(ctx, downPoll) {
			return false, ctx.Err()
		}
	}
}
