package wine

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// built has the release's programs, scanner.exe, and the installers old.msi and new.msi.
var built = os.Getenv("LOCKBOX_WINDOWS")

func TestMain(m *testing.M) {
	if built != "" {
		proctest.Main(m)
	}
	m.Run()
}

func newWorld(t *testing.T) *proctest.World {
	if built == "" {
		t.Skip(".ci/wine runs it")
	}
	t.Parallel()
	return proctest.New(t)
}

// A laptop runs Windows. Only its own commands can reach its API.
type laptop struct {
	*proctest.Node
	t *testing.T
	w *proctest.World
}

func newLaptop(t *testing.T, w *proctest.World, name string) laptop {
	n := w.Node(name)
	n.Program, n.Wrapper = filepath.Join(built, "lockbox.exe"), []string{"wine"}
	n.Env = append(n.Env, "LOCKBOX_HOME="+dos(n.Home), "LOCKBOX_UNLOCK_FILE="+dos(w.Path("unlock")), "WINE_SLEEP_FILE="+dos(n.Home+".asleep"))
	return laptop{n, t, w}
}

// dos returns what Wine calls a path.
func dos(path string) string { return "Z:" + strings.ReplaceAll(path, "/", `\`) }

// leavingChildren runs a program whose children outlive it. Wine gives them its standard error, so that cannot be a pipe.
var leavingChildren = []string{"sh", "-c", `e=$(mktemp); wine "$@" 2>"$e"; s=$?; cat "$e" >&2; rm "$e"; exit $s`, "sh"}

// wine runs any Windows program.
func wine(t *testing.T, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), proctest.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "sh", append(leavingChildren[1:], args...)...)
	cmd.WaitDelay = proctest.Patience
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (l laptop) await(what string, holds func(api.Status) bool) {
	l.t.Helper()
	l.w.Eventually(l.Name+" "+what, func() error {
		var s api.Status
		if err := l.Machine.JSON(&s, "status"); err != nil || holds(s) {
			return err
		}
		return fmt.Errorf("its status is %+v", s)
	})
}

func inState(state string) func(api.Status) bool {
	return func(s api.Status) bool { return s.State == state }
}

// meet waits until the laptop and a device are in touch.
func (l laptop) meet(other *proctest.Node) {
	l.t.Helper()
	met := func(s api.Status) bool { return s.State == "member" && s.PeersOnline == 1 }
	l.await("has a peer", met)
	other.Await("has a peer", met)
}

func (l laptop) join(sponsor *proctest.Node) {
	l.t.Helper()
	l.Join(sponsor)
	l.Up()
	l.meet(sponsor)
}

func (l laptop) down() {
	l.t.Helper()
	if l.Run("down"); l.Exited() != 0 {
		l.t.Fatalf("up exited %d", l.Exited())
	}
}

// arrives waits until a device reads a file as it should be.
func arrives(w *proctest.World, n *proctest.Node, path, want string) {
	w.Eventually(n.Name+" has "+path, func() error {
		got, err := n.Output(nil, "cat", path)
		if err == nil && got != want {
			err = fmt.Errorf("it holds %.40q", got)
		}
		return err
	})
}

func contains(t *testing.T, text, want string) {
	t.Helper()
	if !strings.Contains(text, want) {
		t.Fatalf("no %q in %q", want, text)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
