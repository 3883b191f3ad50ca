// Package machine runs the lockbox program as child processes, each with a home
// and an address of its own, so that one computer can stand in for several.
package machine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lockbox/internal/front/api"
)

// Patience bounds every wait. It is generous, since it only says how long a
// failure takes to show on a busy computer.
const Patience = 2 * time.Minute

// UnlockFile names the file, beside the homes, that holds their one passphrase.
const UnlockFile = "unlock"

// A Machine is a home, an address, and at most one daemon. Commands may run
// concurrently, but not while the daemon is being started or stopped.
type Machine struct {
	Name string
	Home string
	Addr string
	// ID and Phrase are set by Init and Join.
	ID     string
	Phrase string
	// Env is added to the environment of the machine's processes.
	Env []string
	API *api.Client

	// Program is the path of lockbox, and Wrapper a command line that runs it.
	Program string
	Wrapper []string
	// Serve has the arguments that start the daemon.
	Serve []string
	// Detached lets the daemon outlive this process.
	Detached bool

	daemon *daemon
}

// New returns a machine with no address yet, whose files go in dir.
func New(program, dir, name string) *Machine {
	home := filepath.Join(dir, name)
	return &Machine{
		Name: name, Home: home, API: api.NewClient(home), Program: program, Serve: []string{"up", "--no-lan"},
		Env: []string{"LOCKBOX_UNLOCK_FILE=" + filepath.Join(dir, UnlockFile)},
	}
}

// given has the addresses that FreeAddr has tried. One is free until its machine starts, but not for another.
var given sync.Map

// FreeAddr returns an unused loopback address, below the ports that the system
// hands out by itself.
func FreeAddr() (addr string, err error) {
	for range 100 {
		addr = net.JoinHostPort(loopbackHost(), strconv.Itoa(20000+rand.IntN(12000)))
		if _, taken := given.LoadOrStore(addr, nil); taken {
			continue
		}
		var l net.Listener
		if l, err = net.Listen("tcp", addr); err == nil {
			return addr, l.Close()
		}
	}
	return "", fmt.Errorf("no free port: %w", err)
}

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Status         int
}

// Command returns a lockbox command for this machine's home.
func (m *Machine) Command(ctx context.Context, args ...string) *exec.Cmd {
	line := slices.Concat(m.Wrapper, []string{m.Program}, args)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Env = slices.Concat(os.Environ(), []string{"LOCKBOX_HOME=" + m.Home, "LOCKBOX_PHRASE_FILE=", "LOCKBOX_NO_NOTIFY=1", noSystemBus}, m.Env)
	return cmd
}

// Try runs a command that may fail. Stdin may be nil.
func (m *Machine) Try(stdin io.Reader, args ...string) Result {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := m.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return Result{Stderr: err.Error(), Status: -1}
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Output runs a command that should succeed, and returns what it printed.
func (m *Machine) Output(stdin io.Reader, args ...string) (string, error) {
	r := m.Try(stdin, args...)
	if r.Status != 0 {
		return "", fmt.Errorf("%s: lockbox %q exited %d: %s%.4000s", m.Name, args, r.Status, r.Stderr, r.Stdout)
	}
	return r.Stdout, nil
}

// Run is Output for a command that reads nothing, and whose output is not needed.
func (m *Machine) Run(args ...string) error {
	_, err := m.Output(nil, args...)
	return err
}

// JSON runs a command with --json, and decodes its output into result.
func (m *Machine) JSON(result any, args ...string) error {
	out, err := m.Output(nil, append([]string{"--json"}, args...)...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(out), result)
}

// noSystemBus keeps a machine's mount from asking the real logind to delay sleep.
const noSystemBus = "DBUS_SYSTEM_BUS_ADDRESS=unix:path=" + os.DevNull
