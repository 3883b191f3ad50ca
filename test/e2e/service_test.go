//go:build linux

package e2e

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/test/proctest"
)

// background runs a program until the test ends, or until stop is called.
func background(t *testing.T, cmd *exec.Cmd) (stop func()) {
	t.Helper()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(stop)
	return stop
}

// A desktop is a session bus of the test's own, on which a real GNOME keyring
// can run. Its systemctl only records what it is asked, since a test cannot
// have a service manager to itself.
type desktop struct {
	world   *proctest.World
	env     []string
	keyring *exec.Cmd
}

func newDesktop(t *testing.T, w *proctest.World) *desktop {
	for _, program := range []string{"dbus-daemon", "dbus-send", "gnome-keyring-daemon"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	address := "unix:path=" + w.Path("bus")
	config := w.WriteFile("bus.conf", `<busconfig><type>session</type><listen>`+address+`</listen>
		<policy context="default"><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`)
	bus := exec.Command("dbus-daemon", "--nofork", "--print-address", "--config-file="+config)
	out, err := bus.StdoutPipe()
	must(t, err)
	background(t, bus)
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)

	must(t, os.Chmod(w.WriteFile("user/bin/systemctl", "#!/bin/sh\necho \"$@\" >>\"$HOME/systemctl.log\"\n"), 0o700))
	return &desktop{world: w, env: []string{
		"DBUS_SESSION_BUS_ADDRESS=" + address, "HOME=" + w.Path("user"), "XDG_RUNTIME_DIR=" + w.Path("user"),
		"XDG_CONFIG_HOME=", "XDG_DATA_HOME=", "PATH=" + w.Path("user/bin") + ":" + os.Getenv("PATH"),
	}}
}

func (d *desktop) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Env = d.env
	return cmd
}

// logIn starts and unlocks the keyring, as a login does.
func (d *desktop) logIn(t *testing.T) (logOut func()) {
	keyring := d.command("gnome-keyring-daemon", "--foreground", "--components=secrets", "--unlock")
	keyring.Stdin = strings.NewReader("login password")
	d.keyring, logOut = keyring, background(t, keyring)
	d.world.Eventually("the keyring is unlocked", func() error {
		out, err := d.command("dbus-send", "--print-reply", "--dest=org.freedesktop.secrets", "/org/freedesktop/secrets/collection/login",
			"org.freedesktop.DBus.Properties.Get", "string:org.freedesktop.Secret.Collection", "string:Locked").CombinedOutput()
		if !strings.Contains(string(out), "boolean false") {
			return fmt.Errorf("%s: %w", out, err)
		}
		return nil
	})
	return logOut
}

func TestServiceStartsFromTheKeyring(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("my 100% laptop")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	logOut := session.logIn(t)
	n.Init()
	n.Run("service", "install", "--no-lan", "--listen", n.Addr, "--upload-limit=2MB")
	if asked := string(w.ReadFile("user/systemctl.log")); !strings.Contains(asked, "--user enable lockbox.service") {
		t.Errorf("systemctl was asked %q", asked)
	}

	const unitFile = "user/.config/systemd/user/lockbox.service"
	line := regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(string(w.ReadFile(unitFile)))[1]
	var command []string
	for _, quoted := range regexp.MustCompile(`"[^"]*"`).FindAllString(strings.ReplaceAll(line, "%%", "%"), -1) {
		word, err := strconv.Unquote(quoted)
		must(t, err)
		command = append(command, word)
	}
	logOut()
	if out, err := session.command(command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), "keyring") {
		t.Errorf("with the keyring gone, the service gave %v: %s", err, out)
	}
	session.logIn(t)
	background(t, session.command(command[0], command[1:]...))
	w.Eventually("the service answers", func() error {
		_, err := n.API.Status(t.Context())
		return err
	})
	n.Save("f", "1")

	n.Run("service", "uninstall")
	if _, err := os.Stat(w.Path(unitFile)); err == nil {
		t.Error("the unit is still there")
	}
}

func TestServiceMovesAPassphraseToTheKeyring(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Init()
	withPassphrase := n.Env
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	logOut := session.logIn(t)
	wantFailure(t, n.Try(nil, "service", "install"), 1, "no terminal")

	// script gives the command a terminal, and types its own input there.
	install := session.command("script", "--return", "--command", w.Binary+" service install --no-lan --home "+n.Home, os.DevNull)
	typed, err := install.StdinPipe()
	must(t, err)
	_, err = fmt.Fprintf(typed, "%s\n", w.ReadFile("unlock"))
	must(t, err)
	if out, err := install.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	n.Up()
	n.Save("f", "1")
	if out, err := session.command(w.Binary, "service", "uninstall").CombinedOutput(); err == nil || !strings.Contains(string(out), n.Home) {
		t.Errorf("without --home, uninstall gave %v: %s", err, out)
	}
	wantFailure(t, n.Try(nil, "service", "uninstall"), 1, "stop `lockbox up`")
	n.Stop()
	wantFailure(t, n.Try(nil, "service", "uninstall"), 1, "needs its passphrase")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE="+w.WriteFile("guess", "not the passphrase"))
	wantFailure(t, n.Try(nil, "service", "uninstall"), 1, "check the passphrase")
	n.Up() // The keyring still unlocks it.
	n.Stop()
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE="+w.Path("unlock"))
	n.Run("service", "uninstall")
	logOut()
	n.Env = withPassphrase
	n.Up()
	if got := n.Cat("f"); got != "1" {
		t.Errorf("with its passphrase back, the home gives %q", got)
	}
}

// upUnattended starts a device as a service manager would, and returns its log.
func (d *desktop) upUnattended(t *testing.T, n *proctest.Node) (*exec.Cmd, *bufio.Reader) {
	up := d.command(d.world.Binary, "up", "--no-lan", "--listen", n.Addr, "--home", n.Home)
	log, err := up.StderrPipe()
	must(t, err)
	background(t, up)
	return up, bufio.NewReader(log)
}

func TestServiceInstallWithNoKeyringAsksForThePassphraseInAFile(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Init()
	install := session.command("script", "--return", "--command", w.Binary+" service install --no-lan --home "+n.Home, os.DevNull)
	typed, err := install.StdinPipe()
	must(t, err)
	_, err = fmt.Fprintf(typed, "%s\n", w.ReadFile("unlock"))
	must(t, err)
	if out, err := install.CombinedOutput(); err == nil || !strings.Contains(string(out), "put the home's passphrase in a file") {
		t.Errorf("it gave %v: %s", err, out)
	}
}

func TestServiceWaitsAfterADismissedPrompt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	logOut := session.logIn(t)
	n.Init()
	// With no screen to prompt on, the keyring answers as if the prompt was dismissed.
	must(t, session.command("dbus-send", "--print-reply", "--dest=org.freedesktop.secrets", "/org/freedesktop/secrets",
		"org.freedesktop.Secret.Service.Lock", "array:objpath:/org/freedesktop/secrets/collection/login").Run())
	_, log := session.upUnattended(t, n)
	if line, _ := log.ReadString('\n'); !strings.Contains(line, "does not ask again") {
		t.Fatalf("it said %q", line)
	}
	logOut()
	session.logIn(t)
	w.Eventually("the same process starts the device", func() error {
		_, err := n.API.Status(t.Context())
		return err
	})
}

func TestServiceStopsThoughTheKeyringIsStalled(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	session.logIn(t)
	n.Init()
	must(t, session.keyring.Process.Signal(syscall.SIGSTOP))
	up, log := session.upUnattended(t, n)
	w.Eventually("it is on the bus, beside the keyring and this caller", func() error {
		out, err := session.command("dbus-send", "--print-reply", "--dest=org.freedesktop.DBus", "/", "org.freedesktop.DBus.ListNames").Output()
		if strings.Count(string(out), `":1.`) < 3 {
			return fmt.Errorf("%s: %w", out, err)
		}
		return nil
	})
	must(t, up.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(proctest.Patience, func() { _ = up.Process.Kill() }).Stop()
	if line, _ := log.ReadString('\n'); !strings.Contains(line, "interrupted") {
		t.Errorf("it said %q", line)
	}
}

func TestANewHomeRefusesAWeakPassphrase(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	sponsor, n, admin := w.Circle("desktop")[0], w.Node("laptop"), w.Node("admin")
	code, strong := sponsor.Invite(), n.Env
	n.Env = append(slices.Clip(strong), "LOCKBOX_UNLOCK_FILE="+w.WriteFile("weak", "a\n"))
	admin.Env = n.Env
	wantFailure(t, n.Try(nil, "init", "--name", "laptop"), 1, "too short")
	wantFailure(t, n.Try(nil, "join", code, "--name", "laptop"), 1, "too short")
	wantFailure(t, admin.Try(nil, "admin", "init", "--name", "helpdesk", "--hub", admin.Addr), 1, "too short")
	n.Env, admin.Env = strong, strong
	n.Run("join", code, "--name", "laptop")
	admin.Run("admin", "init", "--name", "helpdesk", "--hub", admin.Addr)
}

func TestARecoveryKeyOpensABackupWithoutItsKeyring(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n, fresh := newDesktop(t, w), w.Node("laptop"), w.Node("fresh")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	logOut := session.logIn(t)
	if said := n.Run("init", "--name", "laptop"); !strings.Contains(said, "keyring") || !strings.Contains(said, "recovery-key") {
		t.Errorf("init says %q", said)
	}
	n.Up()
	n.Save("thesis", "years")
	key := n.Run("recovery-key")
	n.Stop()
	logOut()
	must(t, os.CopyFS(fresh.Home, os.DirFS(n.Home)))
	fresh.Env = slices.Clone(n.Env)
	wantFailure(t, fresh.Try(nil, "export", w.Path("out")), 1, "recovery key")
	fresh.Env = append(fresh.Env, "LOCKBOX_UNLOCK_FILE="+w.WriteFile("key", key))
	fresh.Run("export", w.Path("out"))
	if said := fresh.Run("init", "--new-circle", "--name", "fresh"); !strings.Contains(said, "Keep the recovery key") {
		t.Errorf("init says %q", said)
	}
	fresh.Init("--new-circle")
	if fresh.Up(); string(w.ReadFile("out/thesis")) != "years" || fresh.Cat("thesis") != "years" {
		t.Error("the file is not back")
	}
}

func TestEachHomeHasAServiceThatOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, link := newDesktop(t, w), w.Path("user/bin/lockbox")
	must(t, os.Symlink(w.Binary, link))
	homes, units := []*proctest.Node{w.Node("private"), w.Node("work")}, [2]struct{ File string }{}
	for i, n := range slices.Concat(homes, homes) {
		if n.Program, n.Env = link, slices.Concat(n.Env, session.env); i < len(homes) {
			n.Init()
		}
		n.JSON(&units[i%2], "service", "install")
	}
	for i, n := range homes {
		if unit, err := os.ReadFile(units[i].File); !strings.Contains(string(unit), fmt.Sprintf(`%q "up" "--home=%s"`, link, n.Home)) {
			t.Errorf("%s has the unit %s: %v", n.Name, unit, err)
		}
		n.Run("service", "uninstall")
		wantFailure(t, n.Try(nil, "service", "uninstall"), 1, "no service")
	}
}

func TestUninstallingForTheDefaultHomeLeavesAnothersService(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, work := newDesktop(t, w), w.Node("work")
	work.Env = slices.Concat(work.Env, session.env)
	work.Init()
	work.Run("service", "install")
	session.env = append(session.env, "LOCKBOX_UNLOCK_FILE="+w.Path("unlock"))
	must(t, session.command(w.Binary, "init", "--name", "private").Run())
	if out, err := session.command(w.Binary, "service", "uninstall").CombinedOutput(); err == nil {
		t.Errorf("uninstall says: %s", out)
	}
	work.Run("service", "uninstall")
}

// runServices has the desktop's systemctl run the one unit that it is told to restart, after a pause in which a command that does not wait is gone.
func (d *desktop) runServices() {
	d.world.WriteFile("user/bin/systemctl", `#!/bin/sh
case $2 in
restart)
	command=$(sed -n 's/^ExecStart=//p' "$HOME/.config/systemd/user/$3")
	(sleep 1; [ -e "$HOME/broken" ] || eval exec "$command") >/dev/null 2>&1 &
	echo $! >"$HOME/pid";;
show)
	pid=$(cat "$HOME/pid")
	if grep -qs '^State:.[^Z]' "/proc/$pid/status"; then echo "$pid"; else echo 0; fi;;
esac
`)
}

func TestServiceInstallReturnsOnceTheDeviceRunsOrSaysWhyItDoesNot(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	session.runServices()
	n.Env = slices.Concat(n.Env, session.env)
	n.Init()
	install := []string{"service", "install", "--no-lan", "--listen", n.Addr}

	broken := w.WriteFile("user/broken", "")
	wantFailure(t, n.Try(nil, install...), 1, "journalctl")
	must(t, os.Remove(broken))

	taken, err := net.Listen("tcp", n.Addr)
	must(t, err)
	wantFailure(t, n.Try(nil, install...), 1, "address already in use")
	must(t, taken.Close())

	t.Cleanup(func() { n.Try(nil, "down") })
	n.Run(install...)
	n.Run("status")
}
