//go:build linux

package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"lockbox/test/proctest"
)

// TestScripts runs each script on a circle of two running devices. Commands go
// to alpha, unless they are given --home=$BETA.
func TestScripts(t *testing.T) {
	t.Parallel()
	scripts, err := filepath.Glob("testdata/script/*.txt")
	must(t, err)
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			w, a, b := pair(t)
			testscript.Run(t, testscript.Params{
				Files: []string{script},
				Setup: func(env *testscript.Env) error {
					env.Vars = append(append(env.Vars, a.Env...), "LOCKBOX_HOME="+a.Home, "BETA="+b.Home,
						"PATH="+filepath.Dir(w.Binary)+":"+os.Getenv("PATH"))
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"exits":     exits,
					"settle":    func(*testscript.TestScript, bool, []string) { w.Settle(a, b) },
					"stop-beta": func(*testscript.TestScript, bool, []string) { b.Stop() },
				},
			})
		})
	}
}

// exits is "exec" for a command that must end with the status in its first argument.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	n := w.Node("visitor")
	must(t, os.Mkdir(w.Path("temp"), 0o700))
	n.Env = append(n.Env, "TMPDIR="+w.Path("temp"))
	if story := n.Run("demo"); !strings.Contains(story, "All 20 checks passed") {
		t.Errorf("the demo said:\n%s", story)
	}
	if left := w.ReadTree(w.Path("temp")); len(left) > 0 {
		t.Errorf("the demo left %d files behind", len(left))
	}
}
