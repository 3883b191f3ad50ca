package cli

import (
	"context"
	"fmt"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
)

const (
	// installWait leaves time for a keyring's prompt, or for an index to be rebuilt.
	installWait = 2 * time.Minute
	// managerPoll is how often the manager is asked whether the process is still there.
	managerPoll = 2 * time.Second
)

// awaitService returns once the device of a service that has just been installed answers, or is known not to start.
// It returns false and no error if the manager starts nothing now.
func awaitService(ctx context.Context, client *api.Client, home string, spec service.Spec) (runs bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, installWait)
	defer cancel()
	const failed = "the service is installed, but the device does not start. Mend that and run this again, or run `lockbox service uninstall`"
	for state, asked := service.Begun, time.Now(); ; {
		if time.Since(asked) > managerPoll { // First, since a process leaves its reason before it ends.
			state, asked = service.StateOf(home), time.Now()
		}
		_, err := client.Status(ctx)
		switch why := service.Failure(spec); {
		case err == nil:
			return true, nil
		case why != "":
			return false, fmt.Errorf("%s: %s", failed, why)
		case state == service.Ended:
			return false, fmt.Errorf("%s: see %s", failed, service.LogOf(home))
		case state == service.Ignored:
			return false, nil
		case !pace.Sleep(ctx, startPoll):
			return false, waitError(fmt.Errorf("the service is installed, but the device has yet to answer: see %s", service.LogOf(home)))
		}
	}
}
