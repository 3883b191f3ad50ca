package web

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/shell/hub/wire"
	"lockbox/test/proctest"
)

func TestConsoleDoesNotBlameTheHubsForItsOwnPause(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	cmd := w.Org(3).Admin.Command(t.Context(), "admin", "console", "--json")
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // killed as the test's context ends
	var printed struct{ URL string }
	check(t, json.NewDecoder(out).Decode(&printed))
	down := func() bool {
		r, err := http.Get(printed.URL + "fleet")
		check(t, err)
		defer r.Body.Close()
		page, err := io.ReadAll(r.Body)
		check(t, err)
		return strings.Contains(string(page), ">down<")
	}
	down() // It has now connected to every hub.
	check(t, cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(wire.Silence + 2*time.Second)
	check(t, cmd.Process.Signal(syscall.SIGCONT))
	for range 20 {
		if down() {
			t.Fatal("it shows a healthy hub as down")
		}
	}
}
