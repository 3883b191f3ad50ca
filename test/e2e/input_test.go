//go:build linux

package e2e

import (
	"bytes"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
	"lockbox/test/proctest"
)

func TestWrongPhraseChangesNothing(t *testing.T) {
	_, a, b := pair(t)
	before := a.Status().Epoch
	another, err := circle.NewPhrase(strings.NewReader(proctest.Random(256)))
	must(t, err)
	for phrase, message := range map[string]string{another: "not this circle's", "open sesame": "mistyped", "": "mistyped"} {
		a.UsePhrase(phrase)
		for _, command := range [][]string{{"invite"}, {"evict", b.Name, "--yes"}, {"phrase"}} {
			wantFailure(t, a.Try(nil, command...), 1, message)
		}
	}
	if after := a.Status().Epoch; after != before {
		t.Errorf("the epoch went from %s to %s", before, after)
	}
}

func TestUsedExpiredAndMistypedCodes(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a, b, c := w.Node("alpha"), w.Node("beta"), w.Node("gamma")
	a.Init()
	clock := upWithClock(t, w, a, 0)

	used := a.Invite()
	b.Run("join", used, "--name", b.Name)
	wantFailure(t, c.Try(nil, "join", used, "--name", c.Name), 1, "lockbox invite")
	expired := a.Invite()
	wantFailure(t, c.Try(nil, "join", expired[:len(expired)-3], "--name", c.Name), 1, "code")
	clock.Add(int64(11 * time.Minute))
	wantFailure(t, c.Try(nil, "join", expired, "--name", c.Name), 1, "expired")

	if members := a.Status().Members; len(members) != 2 {
		t.Fatalf("the members are %.8s", members)
	}
	c.Join(a)
}

func TestHomeInUseOrLocked(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "1")
	for _, command := range [][]string{
		{"up", "--no-lan", "--listen", w.Node("spare").Addr}, {"init", "--name", "x"},
		{"join", b.Invite(), "--name", "x"}, {"export", w.Path("out")},
	} {
		wantFailure(t, a.Try(nil, command...), 1, "another lockbox is running")
	}
	a.Put("g", "2")
	a.Stop()
	wantFailure(t, a.Try(nil, "init", "--name", "x"), 1, "already in a circle")
	right := a.Env
	a.Env = append(right[:len(right):len(right)], "LOCKBOX_UNLOCK_FILE="+w.WriteFile("wrong", "wrong"))
	wantFailure(t, a.Try(nil, "up", "--no-lan", "--listen", a.Addr), 1, "does not unlock")
	a.Env = right
	a.Up()
	wantFiles(t, map[string]string{"f": "1", "g": "2"}, a)
}

func TestCorruptAndOversizedMessages(t *testing.T) {
	w, a, b, c := trio(t)
	a.Put("f", "1")
	c.Stop()
	keys := keysOf(t, w, c)
	var corrupt bytes.Buffer
	for range 50 {
		must(t, link.WriteFrame(&corrupt, bytes.Repeat([]byte{0xfe}, 300)))
	}
	oversized := bytes.Repeat([]byte{0x7f}, 1<<20)

	// The device must hang up, whoever sends it and in whichever protocol.
	for _, proto := range []string{"", link.ProtoSync, link.ProtoInvite} {
		for _, message := range [][]byte{corrupt.Bytes(), oversized} {
			conn, err := net.Dial("tcp", a.Addr)
			must(t, err)
			defer conn.Close()
			if proto != "" {
				conn, _, err = link.Client(t.Context(), conn, keys.Sign, proto)
				must(t, err)
			}
			must(t, conn.SetDeadline(time.Now().Add(proctest.Patience)))
			_, _ = conn.Write(message) // It may hang up before the end.
			if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
				t.Errorf("the device kept a %q connection open", proto)
			}
		}
	}
	a.Put("g", "2")
	c.Up()
	w.Settle(a, b, c)
	wantFiles(t, map[string]string{"f": "1", "g": "2"}, a, b, c)
}
