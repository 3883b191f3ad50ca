//go:build linux

package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

// pageOf runs the launcher, and returns a way to send its forms as a browser with no scripts does.
func pageOf(t *testing.T, n *proctest.Node) (send func(form string, fields url.Values, want string)) {
	cmd := n.Command(t.Context(), "open", "--json", "--no-lan", "--listen", n.Addr)
	out, err := cmd.StdoutPipe()
	must(t, err)
	background(t, cmd)
	var printed struct{ URL string }
	must(t, json.NewDecoder(out).Decode(&printed))
	return func(form string, fields url.Values, want string) {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, printed.URL+"0/"+form, strings.NewReader(fields.Encode()))
		must(t, err)
		req.Header = http.Header{"Origin": {"http://" + req.Host}, "Content-Type": {"application/x-www-form-urlencoded"}}
		resp, err := (&http.Client{Timeout: proctest.Patience}).Do(req)
		must(t, err)
		defer resp.Body.Close()
		if page, err := io.ReadAll(resp.Body); !strings.Contains(string(page), want) {
			t.Fatalf("%s does not lead to %q (%v):\n%s", form, want, err, page)
		}
	}
}

func TestThePageUnlocksByKeyringOrRecoveryKey(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	logOut := session.logIn(t)
	n.Init()
	n.Up()
	key, send := strings.TrimSpace(n.Run("recovery-key")), pageOf(t, n)
	n.Run("lock")
	send("backup", nil, "This device is locked")
	send("unlock", nil, "Your devices")
	send("backup", nil, key)

	n.Run("lock")
	logOut()
	send("unlock", nil, "type the recovery key below")
	send("unlock", url.Values{"passphrase": {key[:30]}}, "that recovery key does not open")
	send("unlock", url.Values{"passphrase": {key}}, "Your devices")
}
