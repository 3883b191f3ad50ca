package proctest

import (
	"io"
	"strings"

	"lockbox/internal/front/api"
	"lockbox/internal/front/demo/machine"
)

// A Node is a machine whose failures end the test.
type Node struct {
	*machine.Machine
	world  *World
	holder string // the pid that keeps its network namespace, in an isolated world
}

// Result is how a command ended.
type Result = machine.Result

func machines(nodes []*Node) (list []*machine.Machine) {
	for _, n := range nodes {
		list = append(list, n.Machine)
	}
	return list
}

// Run runs a command that must succeed, and returns its output.
func (n *Node) Run(args ...string) string {
	n.world.t.Helper()
	return n.run(nil, args)
}

// run is Run with some input.
func (n *Node) run(stdin io.Reader, args []string) string {
	n.world.t.Helper()
	v, err := n.Output(stdin, args...)
	n.world.check(err)
	return v
}

// JSON runs a command with --json, and decodes its output into result.
func (n *Node) JSON(result any, args ...string) {
	n.world.t.Helper()
	n.world.check(n.Machine.JSON(result, args...))
}

// Init founds a circle.
func (n *Node) Init(flags ...string) {
	n.world.t.Helper()
	n.world.check(n.Machine.Init(flags...))
}

// UsePhrase makes the node's commands give this owner phrase.
func (n *Node) UsePhrase(phrase string) {
	n.world.t.Helper()
	n.world.check(n.Machine.UsePhrase(phrase))
}

// Invite returns a new invite code.
func (n *Node) Invite() string {
	n.world.t.Helper()
	v, err := n.Machine.Invite()
	n.world.check(err)
	return v
}

// Join joins the circle of a running sponsor. It does not start the device.
func (n *Node) Join(sponsor *Node, flags ...string) {
	n.world.t.Helper()
	n.world.check(n.Machine.Join(sponsor.Machine, flags...))
}

// Put saves content as path, and waits until it is synced.
func (n *Node) Put(path, content string) {
	n.world.t.Helper()
	n.run(strings.NewReader(content), []string{"put", "--timeout", Patience.String(), "--", "-", path})
}

// Save saves content as path, and waits only for this device's disk.
func (n *Node) Save(path, content string) {
	n.world.t.Helper()
	n.run(strings.NewReader(content), []string{"put", "--wait", "saved", "--", "-", path})
}

// Cat returns a file's content.
func (n *Node) Cat(path string) string {
	n.world.t.Helper()
	return n.Run("cat", "--", path)
}

// Status returns a running device's status.
func (n *Node) Status() api.Status {
	n.world.t.Helper()
	v, err := n.Machine.Status()
	n.world.check(err)
	return v
}

// Await waits until the device's status is as described.
func (n *Node) Await(description string, holds func(api.Status) bool) {
	n.world.t.Helper()
	n.world.check(n.Machine.Await(description, holds))
}
