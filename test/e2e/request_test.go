//go:build linux

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// refused checks that a call fails with a status, and says why in JSON.
func refused(t *testing.T, n *node, status int, method, path, body string, header ...string) {
	t.Helper()
	answer, got := call(t, n, status, method, path, body, header...)
	var failure api.Error
	if json.Unmarshal([]byte(answer), &failure) != nil || failure.Code == "" || len(answer) > 4096 || got.Get("Content-Type") != "application/json" {
		t.Errorf("%s %.80s answers %.200q", method, path, answer)
	}
}

func TestPreconditionsFollowTheRFC(t *testing.T) {
	_, a, _ := pair(t)
	put := func(body string, header ...string) string {
		_, got := call(t, a, 200, "PUT", "/v1/files/f?wait=saved", body, header...)
		return got.Get("ETag")
	}
	stale, now := put("0", "If-None-Match", "*"), put("1", "If-Match", "*")
	for _, route := range []string{"DELETE /v1/files/f", "POST /v1/move/f?to=g", "POST /v1/restore/f"} {
		method, path, _ := strings.Cut(route, " ")
		refused(t, a, 412, method, path, "", "If-Match", stale)
		refused(t, a, 412, method, path, "", "If-Match", "W/"+now)
		refused(t, a, 412, method, path, "", "If-None-Match", stale+", "+now)
		refused(t, a, 400, method, path, "", "If-Match", now[:9])
	}
	for _, tags := range []string{"*", now, `"a,b", W/` + now} {
		refused(t, a, 412, "PUT", "/v1/files/f", "x", "If-None-Match", tags)
		call(t, a, 304, "GET", "/v1/files/f", "", "If-None-Match", tags)
	}
	refused(t, a, 412, "GET", "/v1/files/f", "", "If-Match", stale)
	refused(t, a, 412, "PUT", "/v1/files/none", "x", "If-Match", "*")
	refused(t, a, 412, "POST", "/v1/mkdir/none", "", "If-Match", "*")
	refused(t, a, 400, "PUT", "/v1/tree/f", strings.Repeat("\x00", 1024), "If-Match", stale)
	wantFiles(t, map[string]string{"f": "1"}, a)

	now = put("2", "If-Match", stale+", "+now, "If-None-Match", stale)
	wantFiles(t, map[string]string{"f": "2"}, a)
	call(t, a, 200, "DELETE", "/v1/files/f?wait=saved", "", "If-Match", stale+","+now)
	wantFiles(t, map[string]string{}, a)
}

func TestWhatCannotBeReadIsRefused(t *testing.T) {
	_, a, b := pair(t)
	b.Put("d/f", "x")
	const undo = "/v1/undo?device=beta&since=2020-01-01T00:00:00Z"
	for _, rest := range []string{"&dry_run=yes", "&dry_run", "&dry_run=", "&dryrun=true", "&dry_run=false&dry_run=true", "&dry_run=true;", "&dry_run=%zz"} {
		refused(t, a, 400, "POST", undo+rest, "")
	}
	refused(t, a, 400, "POST", undo, "dry_run=true")
	refused(t, a, 400, "POST", "/v1/leave?dry_run=true", "")
	refused(t, a, 400, "POST", "/v1/restore/d/f?version=", "")
	refused(t, a, 400, "DELETE", "/v1/files/d?recursive=true&dry_run=true", "")
	refused(t, a, 400, "GET", "/v1/list/?recursive=yes", "")
	refused(t, a, 400, "PUT", "/v1/files/d/f", "x", "Content-Encoding", "gzip")
	for _, body := range []string{
		"", "null", `{"forgotten":true`, `{"forgotten":true}{}`, `{"forgotten":true,"dry_run":true}`,
		`{"forgotten":false,"Forgotten":true}`, `{"forgotten":true,"phrase":"x"}`, `{"forgotten":true}` + strings.Repeat(" ", 1<<16),
	} {
		refused(t, a, 400, "POST", "/v1/phrase", body)
	}
	refused(t, a, 404, "GET", "/v1/nothing", "")
	refused(t, a, 405, "PATCH", "/v1/files/d/f", "")
	refused(t, a, 416, "GET", "/v1/files/d/f", "", "Range", "bytes=9-")
	wantFiles(t, map[string]string{"d/f": "x"}, a)
}

// send writes a request on a connection of its own, which stays open.
func send(t *testing.T, n *node, request string) net.Conn {
	t.Helper()
	conn, err := net.Dial("unix", n.Home+"/api.sock")
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte(request))
	must(t, err)
	return conn
}

func statusOf(t *testing.T, conn net.Conn) int {
	t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // That would read it.
	must(t, err)
	return resp.StatusCode
}

func TestLimitsOnPathsAndSizes(t *testing.T) {
	w, a, _ := pair(t)
	deepest, tooDeep := strings.Repeat("d/", 1023)+"f", strings.Repeat("d/", 16000)+"f"
	a.Put(deepest, "x")
	refused(t, a, 400, "PUT", "/v1/files/"+tooDeep, "x")
	refused(t, a, 400, "POST", "/v1/mkdir/e/"+tooDeep+"?parents=true", "")
	a.Run("mkdir", "e", patient)
	refused(t, a, 400, "POST", "/v1/move/d?to=e", "")
	wantFailure(t, a.Try(nil, "put", w.WriteFile("f", "x"), tooDeep), 1, "1024 names")
	if status := statusOf(t, send(t, a, "PUT /v1/files/f HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000000000000000\r\n\r\n")); status != 413 {
		t.Errorf("a file of 2 EB gets %d", status)
	}
	wantFiles(t, map[string]string{deepest: "x"}, a)
}

func TestIdleClientsLeaveRoomForTheStoreAndForOthers(t *testing.T) {
	_, a, b := pair(t)
	a.Stop()
	a.Wrapper = []string{"prlimit", "--nofile=256:256"}
	a.Up()
	for i := range 300 {
		send(t, a, "GET /v1/status HTTP/1.1\r\n"[:i%2*20])
	}
	b.Put("f", "from a peer")
	if got := a.Run("cat", "f"); got != "from a peer" {
		t.Errorf("a new client reads %q", got)
	}
	var limit unix.Rlimit
	must(t, unix.Prlimit(a.PID(), unix.RLIMIT_NOFILE, nil, &limit))
	if limit.Cur != 256 || strings.Contains(a.Log(), "too many open files") {
		t.Errorf("with %d descriptors it logged %s", limit.Cur, a.Log())
	}
}

func residentMiB(t *testing.T, n *node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	must(t, err)
	kiB, err := strconv.Atoi(string(regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	return kiB >> 10
}

func TestStalledDownloadsHoldLittleMemory(t *testing.T) {
	w, a, _ := pair(t)
	large := proctest.Random(24 << 20)
	a.Put("large", large)
	a.Run("put", w.MakeTree("tree", 150, 200<<10), "tree", patient)
	before := residentMiB(t, a)
	for i := range 200 {
		path := []string{"files/large", "tree/large", "tree/tree"}[i%3]
		if status := statusOf(t, send(t, a, "GET /v1/"+path+" HTTP/1.1\r\nHost: x\r\n\r\n")); status != 200 {
			t.Fatalf("download %d gets %d", i, status)
		}
	}
	if a.Cat("large") != large {
		t.Error("a download beside them has the wrong bytes")
	}
	grew := residentMiB(t, a) - before
	if t.Logf("grew by %d MiB", grew); grew > 300 {
		t.Fail()
	}
}
