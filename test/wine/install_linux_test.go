package wine

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lockbox/internal/front/demo/machine"
	"lockbox/test/proctest"
)

const runKey = `HKCU\Software\Microsoft\Windows\CurrentVersion\Run`

func onC(path string) string { return filepath.Join(os.Getenv("WINEPREFIX"), "drive_c", path) }

// msiexec first waits until the installed programs have ended. Otherwise it would ask for a restart.
func msiexec(t *testing.T, action, installer string) error {
	must(t, machine.Poll("no installed program runs", func() error {
		processes, err := filepath.Glob("/proc/*/cmdline")
		for _, process := range processes {
			if line, _ := os.ReadFile(process); bytes.Contains(line, []byte(`Program Files\Lockbox`)) {
				return fmt.Errorf("%q does", line)
			}
		}
		return err
	}))
	_, err := wine(t, "msiexec", action, dos(filepath.Join(built, installer)), "/qn")
	return err
}

// logIn runs what Windows would, and counts it.
func logIn(t *testing.T) int {
	values, _ := wine(t, "reg", "query", runKey) // It fails if there are none.
	commands := regexp.MustCompile(`REG_SZ +"(.*)" ([^\r]*)`).FindAllStringSubmatch(values, -1)
	for _, command := range commands {
		contains(t, command[1], "lockboxw.exe")
		_, err := wine(t, append(command[1:2:2], strings.Fields(command[2])...)...)
		must(t, err)
	}
	return len(commands)
}

// installedLaptop uses the installed program, and keeps its secret in the keyring.
func installedLaptop(t *testing.T, w *proctest.World, name string) laptop {
	l := newLaptop(t, w, name)
	l.Program, l.Wrapper, l.Env = `C:\Program Files\Lockbox\lockbox.exe`, leavingChildren, append(l.Env, "LOCKBOX_UNLOCK_FILE=")
	l.Init()
	return l
}

// It is one test, since a prefix has one registry.
func TestTwoServicesOutlastAnUpgradeAndTheirHomesAnUninstall(t *testing.T) {
	w := newWorld(t)
	program := onC("Program Files/Lockbox/lockbox.exe")
	isNew := func() bool {
		installed, err := os.ReadFile(program)
		released, unread := os.ReadFile(filepath.Join(built, "lockbox.exe"))
		must(t, errors.Join(err, unread))
		return bytes.Equal(installed, released)
	}
	onPath := func() int {
		path, err := wine(t, "reg", "query", `HKLM\System\CurrentControlSet\Control\Session Manager\Environment`, "/v", "PATH")
		must(t, err)
		contains(t, path, "system32")
		return strings.Count(path, `C:\Program Files\Lockbox`)
	}
	if must(t, msiexec(t, "/i", "old.msi")); isNew() {
		t.Fatal("the old installer has the new program")
	}
	homes := []laptop{installedLaptop(t, w, "private"), installedLaptop(t, w, "100% wörk & more")}
	for _, l := range homes {
		for range 2 { // The second replaces the first.
			l.Run("service", "install", "--no-lan", "--listen", l.Addr)
		}
		l.await("runs", inState("member"))
		l.Save("name", l.Name)
		l.Run("down")
	}

	must(t, msiexec(t, "/i", "new.msi"))
	if msiexec(t, "/i", "old.msi") == nil || !isNew() || onPath() != 1 {
		t.Fatalf("after an upgrade and a downgrade, the program is new: %v, and on PATH %d times", isNew(), onPath())
	}
	links, _ := filepath.Glob(onC("users/*/AppData/Roaming/Microsoft/Windows/Start Menu/Programs/Lockbox.lnk")) // Windows would use all users' menu.
	if len(links) != 1 {
		t.Fatalf("the Start menu has %q", links)
	}
	shortcut, err := os.ReadFile(links[0])
	must(t, err)
	for _, want := range []string{`Lockbox\lockboxw.exe`, "open"} {
		contains(t, strings.ReplaceAll(string(shortcut), "\x00", ""), want)
	}
	if n := logIn(t); n != len(homes) {
		t.Fatalf("a login starts %d services", n)
	}
	for _, l := range homes {
		arrives(w, l.Node, "name", l.Name)
		l.Run("service", "uninstall")
		contains(t, l.Try(nil, "status").Stderr, "not running")
	}
	retries(t, w, homes[0])

	must(t, msiexec(t, "/x", "new.msi"))
	for _, path := range []string{program, links[0]} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s is left", path)
		}
	}
	if logIn(t) != 0 || onPath() != 0 {
		t.Error("the registry still names the program")
	}
	l := homes[0]
	l.Program = filepath.Join(built, "lockbox.exe")
	l.Run("export", dos(w.Path("out")))
	contains(t, string(w.ReadFile("out/name")), l.Name)
}

// retries checks that a service which fails, since its port is taken, is started again.
func retries(t *testing.T, w *proctest.World, l laptop) {
	taken, err := net.Listen("tcp", l.Addr)
	must(t, err)
	defer taken.Close()
	var service struct{ File string }
	l.JSON(&service, "service", "install", "--no-lan", "--listen", "127.0.0.1:0")
	contains(t, l.Try(nil, "service", "install", "--no-lan", "--listen", l.Addr).Stderr, l.Addr)
	log := onC(strings.NewReplacer(`C:\`, "", `\`, "/", ".json", ".log").Replace(service.File))
	w.Eventually("the service has failed", func() error {
		if said, _ := os.ReadFile(log); !regexp.MustCompile(`lockbox: .*` + l.Addr).Match(said) {
			return fmt.Errorf("%s has %q", log, said)
		}
		return nil
	})
	must(t, taken.Close())
	l.await("runs after all", inState("member"))
	l.Run("lock")
	l.Run("service", "uninstall")
	contains(t, l.Try(nil, "status").Stderr, "not running")
}
