package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

// The freezer needs every process to be outside a request to the mount, and to
// stay there. No machine is suspended: logind is a fake, on a private bus.
func TestProgramsPauseForSleep(t *testing.T) {
	need(t, "dbus-daemon", "bash", "script") // not parallel: this process must not get paused too
	w := proctest.New(t)
	a, logind := newDevice(t, w, "laptop"), w.Logind()
	a.Env = append(a.Env, logind.Env)
	a.Init()
	a.up()

	// A shell with job control would go on at once if it saw its job stop.
	w.WriteFile("copy", `echo $$ > "$2"; until [ -e "$1" ]; do : > busy; done`)
	job := a.start(`exec script -qec "bash -mc 'sh $1 $2 $3; echo ended with \$?'" /dev/null`, w.Path("copy"), w.Path("enough"), w.Path("pid"))
	var pid string
	w.Eventually("the job runs", func() error {
		written, _ := os.ReadFile(w.Path("pid"))
		if pid = strings.TrimSpace(string(written)); pid == "" {
			return errors.New("it has not started")
		}
		return nil
	})
	stopped := func() bool {
		status, err := os.ReadFile("/proc/" + pid + "/status")
		must(t, err)
		return strings.Contains(string(status), "State:\tT")
	}
	for range 2 {
		released := logind.Inhibited("Pausing the programs that use the folder")
		logind.Announce(true)
		w.Eventually("the job is paused", func() error { return errIf(!stopped(), "it runs") })
		if released(); !stopped() {
			t.Fatal("the job has resumed before the sleep")
		}
		logind.Announce(false)
		w.Eventually("the job goes on", func() error { return errIf(stopped(), "it is stopped") })
	}
	w.WriteFile("enough", "")
	if said := job.await("ended with 0"); len(said) > 0 {
		t.Errorf("the shell said %q", said)
	}
}

// A parent such as script stops when it learns that its child has. On a busy machine
// that can be after the waking.
func TestParentThatStopsLateIsContinued(t *testing.T) {
	t.Run("left running", func(t *testing.T) { parentStopsLate(t, false) })
	t.Run("paused first", func(t *testing.T) { parentStopsLate(t, true) })
}

func parentStopsLate(t *testing.T, pausedFirst bool) {
	need(t, "dbus-daemon")
	w := proctest.New(t)
	a, logind := newDevice(t, w, "laptop"), w.Logind()
	a.Env = append(a.Env, logind.Env)
	a.Init()
	a.up()
	parentWrites := os.DevNull
	if pausedFirst {
		parentWrites = "busy too"
	}
	job := a.start(`sh -c 'echo began; until [ -e "$2" ]; do :; done; until [ -e "$0" ]; do : > busy; done; : > "$1"' "$1" "$2" "$3" &
		until [ -e "$2" ]; do : > "$4"; done; kill -STOP $$; echo ended`, w.Path("enough"), w.Path("child has ended"), w.Path("go"), parentWrites)
	job.await("began")
	released := logind.Inhibited("Pausing the programs that use the folder")
	if logind.Announce(true); pausedFirst {
		job.awaitStopped(w, true)
	}
	w.WriteFile("go", "")
	w.Eventually("the child is paused", func() error {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", job.Process.Pid))
		status, err := os.ReadFile("/proc/" + strings.TrimSpace(string(children)) + "/status")
		return errors.Join(err, errIf(!strings.Contains(string(status), "State:\tT"), "it runs"))
	})
	released()
	w.WriteFile("enough", "")
	logind.Announce(false)
	job.await("ended")
}

func errIf(failed bool, why string) error {
	if failed {
		return errors.New(why)
	}
	return nil
}

func (p *program) awaitStopped(w *proctest.World, want bool) {
	p.t.Helper()
	w.Eventually(fmt.Sprint("the program's being stopped is ", want), func() error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid))
		return errors.Join(err, errIf(strings.Contains(string(status), "State:\tT") != want, "it is not"))
	})
}

func TestProgramThatWaitsForAFilePausesForSleep(t *testing.T) {
	need(t, "dbus-daemon")
	a, b, c, content := withoutContent(t, "film")
	logind := a.world.Logind()
	c.Stop()
	c.Env = append(c.Env, logind.Env)
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.Run("sync")
	released := logind.Inhibited("Pausing the programs that use the folder")
	reader := c.start(`exec 3< film; echo open; read -r go; exec cat <&3 > "$1"`, a.world.Path("copy"))
	reader.await("open")
	a.Pause()
	b.Pause()
	fmt.Fprintln(reader.in)
	a.world.Eventually("the read waits", func() error {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", reader.Process.Pid))
		return errors.Join(err, errIf(!strings.Contains(string(stat), "(cat) D") && !strings.Contains(string(stat), "(cat) S"), "it does not"))
	})
	logind.Announce(true)
	released()
	reader.awaitStopped(a.world, true)
	a.Resume()
	b.Resume()
	c.Run("sync")
	logind.Announce(false)
	if reader.finish(); string(a.world.ReadFile("copy")) != "film"+content {
		t.Error("the program has read other bytes")
	}
}

func TestPausedProgramsGoOnIfTheDeviceDies(t *testing.T) {
	need(t, "dbus-daemon")
	w := proctest.New(t)
	a, logind := newDevice(t, w, "laptop"), w.Logind()
	a.Env = append(a.Env, logind.Env)
	a.Init()
	a.up()
	job := a.start(`echo began; while true > busy; do :; done 2> /dev/null; echo ended`)
	job.await("began")
	released := logind.Inhibited("Pausing the programs that use the folder")
	logind.Announce(true)
	job.awaitStopped(w, true)
	released()
	a.kill()
	job.await("ended")
}

// Nothing that waits for the network may hold up a lock.
func TestALockDoesNotWaitForAFileThatIsNotHere(t *testing.T) {
	for name, script := range map[string]string{"read": `exec cat <&3`, "write": `exec dd if=/dev/zero bs=1 count=1 >&3`} {
		t.Run(name, func(t *testing.T) {
			a, b, c, _ := withoutContent(t, "film")
			waiter := c.start(`exec 3<> film; echo open; read -r go; ` + script)
			waiter.await("open")
			a.Pause()
			b.Pause()
			fmt.Fprintln(waiter.in)
			a.world.Eventually("the program waits", func() error {
				stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", waiter.Process.Pid))
				return errors.Join(err, errIf(strings.Contains(string(stat), "sh) ") || strings.Contains(string(stat), ") R"), "it does not"))
			})
			c.Run("lock")
			if strings.Contains(c.Log(), "msg=disconnected") {
				t.Error("it locked only once it had given up on the file's holders")
			}
		})
	}
}

// A copier whose read fails closes what it has written, and a close says that a rewrite is whole.
func TestALockLeavesAWaitingCopyUnfinished(t *testing.T) {
	a, b, c, _ := withoutContent(t, "film")
	c.write("report", "whole")
	c.Run("sync")
	a.Pause()
	b.Pause()
	copier := c.start(`echo open; exec cat "$1" film > report`, a.world.WriteFile("start", "part"))
	copier.await("open")
	c.eventually("report", "part")
	c.Run("lock")
	_ = copier.Wait() // It fails.
	a.Resume()
	b.Resume()
	c.Run("unlock")
	a.world.Eventually("the folder is mounted", func() error { return errIf(!c.mounted(), "it is not") })
	c.Run("sync")
	c.expect("report", "whole")
	c.awaitOutput(`cat report*unfinished*`, "part")
}

func TestMappedWritesAreSavedWhileProgramsArePaused(t *testing.T) {
	need(t, "dbus-daemon", "python3")
	w := proctest.New(t)
	a, logind := newDevice(t, w, "laptop"), w.Logind()
	a.Env = append(a.Env, logind.Env)
	a.Init()
	a.up()
	a.write("f", "old")
	writer := a.start(`exec python3 -uc "$1"`, `
import mmap, os
m = mmap.mmap(os.open("f", os.O_RDWR), 0)
assert m[:] == b"old" # so that the store makes no request
print("mapped")
input()
m[:] = b"new"
print("written")
input()`)
	writer.await("mapped")
	other := a.start(`echo began; while true > busy; do :; done 2> /dev/null`)
	other.await("began")
	released := logind.Inhibited("Pausing the programs that use the folder")
	logind.Announce(true)
	other.awaitStopped(w, true)
	released()
	fmt.Fprintln(writer.in)
	writer.await("written")
	if a.Run("sync", "--wait", "saved"); a.Cat("f") != "new" {
		t.Error("the mapped write was not saved")
	}
	if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", other.Process.Pid)); !strings.Contains(string(status), "State:\tT") {
		t.Error("it was saved only once the device had given the sleep up")
	}
	logind.Announce(false)
}
