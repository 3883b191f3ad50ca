package proctest

import (
	"context"
	"strings"

	"lockbox/internal/front/api"
)

// Deposit saves a file, and waits until it is deposited or synced.
func (n *Node) Deposit(path, content string) {
	n.world.t.Helper()
	n.run(strings.NewReader(content), []string{"put", "-", path, "--wait=deposited", "--timeout", Patience.String()})
}

// Sleep warns the device of a sleep, gives it all the time that it needs, and returns its status.
func (n *Node) Sleep() api.Status {
	n.world.t.Helper()
	s, err := n.API.Sleep(context.Background(), Patience)
	n.world.check(err)
	return s
}
