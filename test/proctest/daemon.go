package proctest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// Up starts the node's device or hub, and waits until it serves.
func (n *Node) Up(flags ...string) {
	n.world.t.Helper()
	n.world.check(n.Machine.Up(flags...))
}

// Stop asks the daemon to stop, and checks that it does so cleanly.
func (n *Node) Stop() {
	n.world.t.Helper()
	n.signal(syscall.SIGTERM)
	if status := n.Exited(); status != 0 {
		n.world.t.Fatalf("%s exited %d when asked to stop", n.Name, status)
	}
}

// Kill ends the daemon at once, as a crash would.
func (n *Node) Kill() {
	n.world.t.Helper()
	n.world.check(n.Machine.Kill())
}

// Pause freezes the daemon with its connections open. The signal goes to one thread,
// and the rest run on until that one has its turn, so Pause waits for them all.
func (n *Node) Pause() {
	n.world.t.Helper()
	n.signal(pauseSignal)
	n.world.Eventually(n.Name+" is frozen", func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID()))
		for _, thread := range threads {
			if status, _ := os.ReadFile(thread); awake.Match(status) { // It may have ended.
				return fmt.Errorf("%s shows that it is not", thread)
			}
		}
		return err
	})
}

// awake leaves out a thread that waits for a disk, which will stop as it returns.
var awake = regexp.MustCompile(`(?m)^State:\s+[RS]`)

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(resumeSignal) }

// Unfreeze is Resume for cleaning up, when the daemon may be in any state.
func (n *Node) Unfreeze() { _ = n.Signal(resumeSignal) }

// Exited waits until the daemon ends, and returns its exit status.
func (n *Node) Exited() int {
	n.world.t.Helper()
	v, err := n.Machine.Exited()
	n.world.check(err)
	return v
}

func (n *Node) signal(s os.Signal) {
	n.world.t.Helper()
	n.world.check(n.Signal(s))
}

// end stops the daemon in whatever state it is.
func (n *Node) end() {
	n.Unfreeze()
	n.Close()
}
