//go:build linux

package e2e

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

// call makes a request as any HTTP client would, and checks its status.
func call(t *testing.T, n *node, status int, method, path, body string, header ...string) (string, http.Header) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, "http://lockbox"+path, strings.NewReader(body))
	must(t, err)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := n.API.RoundTrip(req)
	must(t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	must(t, err)
	if resp.StatusCode != status {
		t.Fatalf("%s %s: %s %s, want %d", method, path, resp.Status, answer, status)
	}
	return string(answer), resp.Header
}

func TestFilesOverHTTP(t *testing.T) {
	_, a, b := pair(t)
	_, put := call(t, a, 200, "PUT", "/v1/files/d/a%20b?wait=all&timeout=2m", "0123456789")
	body, got := call(t, b, 200, "GET", "/v1/files//d/./a%20b", "")
	if body != "0123456789" || got.Get("ETag") != put.Get("ETag") || got.Get("ETag") == "" {
		t.Errorf("got %q with %v after %v", body, got, put)
	}
	for span, want := range map[string]string{"2-4": "234", "7-": "789", "-2": "89"} {
		if body, _ := call(t, b, 206, "GET", "/v1/files/d/a%20b", "", "Range", "bytes="+span); body != want {
			t.Errorf("bytes %s are %q", span, body)
		}
	}
	call(t, b, 416, "GET", "/v1/files/d/a%20b", "", "Range", "bytes=10-")
	call(t, b, 304, "GET", "/v1/files/d/a%20b", "", "If-None-Match", got.Get("ETag"))
	call(t, b, 409, "GET", "/v1/files/d", "")
	call(t, b, 400, "GET", "/v1/files/../status", "")
	call(t, b, 400, "PUT", "/v1/files/f?wait=soon", "x")
	call(t, b, 200, "GET", "/debug/pprof/heap", "")
	call(t, b, 200, "DELETE", "/v1/files/d/a%20b?timeout=2m", "")
	call(t, b, 404, "GET", "/v1/files/d/a%20b", "")
	a.Stop()
	if body, _ := call(t, b, 504, "PUT", "/v1/files/f", "x"); !strings.Contains(body, `"level":"saved"`) {
		t.Errorf("a save that nobody confirms gets %s", body)
	}
}

func TestIfMatchNamesTheVersionReplaced(t *testing.T) {
	w, a, b := pair(t)
	_, first := call(t, a, 200, "PUT", "/v1/files/f?wait=saved", "0")
	_, read := call(t, a, 200, "PUT", "/v1/files/f?wait=saved", "1", "If-Match", first.Get("ETag"))
	w.Settle(a, b)
	wantFiles(t, map[string]string{"f": "1"}, a, b)

	b.Put("f", "remote")
	w.Settle(a, b)
	call(t, a, 200, "PUT", "/v1/files/f?wait=saved", "from a stale buffer", "If-Match", read.Get("ETag"))
	w.Settle(a, b)
	wantVersions(t, agreed(t, a, b), "remote", "from a stale buffer")
}

func TestUploadThatIsCutShortSavesNothing(t *testing.T) {
	_, a, _ := pair(t)
	a.Put("d/f", "whole")
	for _, size := range []int{2000, 3 << 20} {
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		must(t, w.WriteHeader(&tar.Header{Name: "f", Size: int64(size), Mode: 0o644}))
		_, err := io.WriteString(w, proctest.Random(size))
		must(t, errors.Join(err, w.Close()))
		half := archive.String()[:size/2]

		call(t, a, 400, "PUT", "/v1/tree/d", half)
		conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: a.Home + "/api.sock", Net: "unix"})
		must(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "PUT /v1/files/d/f HTTP/1.1\r\nHost: lockbox\r\nContent-Length: %d\r\n\r\n%s", size, half)
		must(t, errors.Join(err, conn.CloseWrite()))
		if answer, _ := io.ReadAll(conn); bytes.Contains(answer, []byte("200 OK")) {
			t.Errorf("half a file was accepted: %s", answer)
		}
		wantFiles(t, map[string]string{"d/f": "whole"}, a)
	}
}
