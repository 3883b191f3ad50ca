package proctest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"lockbox/internal/api"
)

// A Node is one machine: a home, an address, and at most one daemon. Commands
// may run concurrently, but not while the daemon is being started or stopped.
type Node struct {
	Name string
	Home string
	Addr string
	// ID and Phrase are set by Init and Join.
	ID     string
	Phrase string
	// Env is added to the environment of the node's processes.
	Env []string
	API *api.Client

	world   *World
	enter   []string // runs a program in the node's network
	command []string // starts the node's daemon
	daemon  *daemon
}

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Status         int
}

// Command returns a lockbox command for this node's home and network.
func (n *Node) Command(ctx context.Context, args ...string) *exec.Cmd {
	line := slices.Concat(n.enter, []string{n.world.Binary}, args)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Env = slices.Concat(os.Environ(), []string{"LOCKBOX_HOME=" + n.Home, "LOCKBOX_PHRASE_FILE="}, n.Env)
	return cmd
}

// Try runs a command that may fail. Stdin may be nil.
func (n *Node) Try(stdin io.Reader, args ...string) Result {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := n.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return Result{Stderr: err.Error(), Status: -1}
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Run runs a command that must succeed, and returns its output.
func (n *Node) Run(args ...string) string {
	n.world.t.Helper()
	return n.run(nil, args)
}

func (n *Node) run(stdin io.Reader, args []string) string {
	n.world.t.Helper()
	r := n.Try(stdin, args...)
	if r.Status != 0 {
		n.world.t.Fatalf("%s: lockbox %q exited %d: %s", n.Name, args, r.Status, r.Stderr)
	}
	return r.Stdout
}

// JSON runs a command with --json, and decodes its output into result.
func (n *Node) JSON(result any, args ...string) {
	n.world.t.Helper()
	n.world.check(json.Unmarshal([]byte(n.Run(append([]string{"--json"}, args...)...)), result))
}

// Init founds a circle.
func (n *Node) Init(flags ...string) {
	n.world.t.Helper()
	var founded struct{ Device, Phrase string }
	n.JSON(&founded, append([]string{"init", "--name", n.Name}, flags...)...)
	n.ID = founded.Device
	n.UsePhrase(founded.Phrase)
}

// UsePhrase makes the node's commands give this owner phrase.
func (n *Node) UsePhrase(phrase string) {
	n.Phrase = phrase
	n.Env = append(n.Env, "LOCKBOX_PHRASE_FILE="+n.world.WriteFile(n.Name+".phrase", phrase+"\n"))
}

// Invite returns a new invite code.
func (n *Node) Invite() string {
	n.world.t.Helper()
	var invite struct{ Code string }
	n.JSON(&invite, "invite")
	return invite.Code
}

// Join joins the circle of a running sponsor. It does not start the device.
func (n *Node) Join(sponsor *Node, flags ...string) {
	n.world.t.Helper()
	var joined struct{ Device string }
	n.JSON(&joined, append([]string{"join", sponsor.Invite(), "--name", n.Name}, flags...)...)
	n.ID = joined.Device
	n.UsePhrase(sponsor.Phrase)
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
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	status, err := n.API.Status(ctx)
	n.world.check(err)
	return status
}

// Await waits until the device's status is as described.
func (n *Node) Await(description string, holds func(api.Status) bool) {
	n.world.t.Helper()
	n.world.Eventually(n.Name+" "+description, func() error {
		if s := n.Status(); !holds(s) {
			return fmt.Errorf("its status is %+v", s)
		}
		return nil
	})
}
