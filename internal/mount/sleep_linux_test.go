package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"

	"lockbox/test/proctest"
)

// fakeLogind hands over the far end of each inhibitor that it gives out.
type fakeLogind struct{ locks chan [2]*os.File }

func (l fakeLogind) Inhibit(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	r, w, err := os.Pipe()
	if err != nil || what != "sleep" || mode != "delay" {
		return 0, dbus.MakeFailedError(fmt.Errorf("%s, %s: %w", what, mode, err))
	}
	fd := dbus.UnixFD(w.Fd())
	l.locks <- [2]*os.File{r, w}
	return fd, nil
}

// The freezer needs every process to be outside a request to the mount, and to
// stay there. No machine is suspended: logind is a fake, on a private bus.
func TestProgramsPauseForSleep(t *testing.T) {
	need(t, "dbus-daemon", "bash", "script") // not parallel: this process must not get paused too
	w := proctest.New(t)
	a, address := newDevice(t, w, "laptop"), "unix:path="+w.Path("bus")
	outside := &device{t: t, dir: w.Dir}
	outside.start(`exec dbus-daemon --nofork --print-address --config-file "$1"`, w.WriteFile("bus.conf",
		`<busconfig><listen>`+address+`</listen><policy context="default">
		<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`)).scan()
	bus, err := dbus.Connect(address)
	must(t, err)
	defer bus.Close()
	logind := fakeLogind{make(chan [2]*os.File, 1)}
	must(t, bus.Export(logind, "/org/freedesktop/login1", "org.freedesktop.login1.Manager"))
	_, err = bus.RequestName("org.freedesktop.login1", 0)
	must(t, err)
	announce := func(sleeps bool) {
		must(t, bus.Emit("/org/freedesktop/login1", "org.freedesktop.login1.Manager.PrepareForSleep", sleeps))
	}
	a.Env = append(a.Env, "DBUS_SYSTEM_BUS_ADDRESS="+address)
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
		var lock [2]*os.File
		select {
		case lock = <-logind.locks:
		case <-time.After(proctest.Patience):
			t.Fatal("the device took no inhibitor")
		}
		announce(true)
		w.Eventually("the job is paused", func() error { return errIf(!stopped(), "it runs") })
		must(t, errors.Join(lock[1].Close(), lock[0].SetReadDeadline(time.Now().Add(proctest.Patience))))
		if _, err := lock[0].Read(make([]byte, 1)); err != io.EOF || !stopped() {
			t.Fatalf("waiting for the inhibitor's release gave %v, or the job has resumed", err)
		}
		lock[0].Close()
		announce(false)
		w.Eventually("the job goes on", func() error { return errIf(stopped(), "it is stopped") })
	}
	w.WriteFile("enough", "")
	if said := job.await("ended with 0"); len(said) > 0 {
		t.Errorf("the shell said %q", said)
	}
}

func errIf(failed bool, why string) error {
	if failed {
		return errors.New(why)
	}
	return nil
}
