package cli

import (
	"context"
	"fmt"
	"net"

	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
)

// findHub says what is wrong with the address that a user has given for a rescue, before they type their phrase for nothing.
func findHub(ctx context.Context, addr string) error {
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return usageError(fmt.Errorf("%q is not a hub's address, which has a host and a port, such as hub1.example.com:7400: ask your helpdesk for one", addr))
	} else if _, err := unlock.Discover(ctx, link.Internet{}, addr); err != nil {
		return fmt.Errorf("%w. Check this machine's network, or ask your helpdesk for the address of another hub", err)
	}
	return nil
}
