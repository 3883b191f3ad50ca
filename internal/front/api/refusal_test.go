package api

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

func TestARefusalReachesAClientWhateverItStillSends(t *testing.T) {
	home := t.TempDir()
	l := must.Get(Listen(home))
	server := &http.Server{Handler: handler(func(http.ResponseWriter, *http.Request) error { return badRequest("no") })}
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	const size = 16 << 20
	for _, c := range []struct {
		header string
		sends  int
	}{{"Connection: close", size}, {"Connection: keep-alive", size}, {"Connection: close", 10}, {"Expect: 100-continue", 0}} {
		conn := must.Get(dial(t.Context(), home))
		_, err := fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n%s\r\n\r\n%s", size, c.header, make([]byte, c.sends))
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		if body := must.Get(io.ReadAll(answer.Body)); answer.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), `"no"`) {
			t.Errorf("%+v: %s: %s", c, answer.Status, body)
		}
		must.Get(0, answer.Body.Close())
		must.Get(0, conn.Close())
	}
}
