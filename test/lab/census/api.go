package census

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/proctest"
)

// apiCalls is how often each request is timed. Twice as many evictions are within an admin's limit.
const apiCalls = 11

func serial(user int, device string) string { return strings.ToUpper(fmt.Sprint(device, user)) }

// api times `admin serve`, and then again with the first hub killed.
func (r *Run) api(ctx context.Context, program string) error {
	if r.RTT > 0 {
		return nil
	}
	var made struct{ Token string }
	cert, key, client := proctest.SelfSigned("127.0.0.1")
	if err := errors.Join(os.WriteFile(r.path("api.pem"), []byte(cert+key), 0o600),
		r.timed(ctx, program, "tokens add", &made, "tokens", "add", fmt.Sprint("tickets", r.evicted), "--role", "admin")); err != nil {
		return err
	}
	cmd := r.admin(ctx, program, "serve", "--listen", "127.0.0.1:0", "--tls-cert", r.path("api.pem"), "--tls-key", r.path("api.pem"))
	address, err := startServer(cmd)
	if err != nil {
		return err
	}
	defer kill(cmd)
	call := func(method, path, body, want string) error {
		request := must.Get(http.NewRequestWithContext(ctx, method, address+"/v1/"+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+made.Token)
		answer, err := client.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		got, err := io.ReadAll(answer.Body)
		if answer.StatusCode != http.StatusOK || !strings.Contains(string(got), want) {
			return fmt.Errorf("%s gives %d %.500s", path, answer.StatusCode, got)
		}
		return err
	}
	began := time.Now() // A new token's home first fetches the register.
	if err := call(http.MethodGet, "offboardings/preview?user="+user(r.evicted), "", user(r.evicted)); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "  %-36s %7.3f s\n", "a new token's first preview", time.Since(began).Seconds())
	for _, state := range []string{"", ", a hub down"} {
		for _, c := range [][3]string{
			{http.MethodGet, "devices?serial=SERIAL"}, {http.MethodGet, "devices?user=USER"}, {http.MethodGet, "users?q=USER"},
			{http.MethodPost, "evictions", `{"serial":"SERIAL"}`},
		} {
			times := make([]time.Duration, apiCalls)
			for i := range times {
				fill, began := strings.NewReplacer("SERIAL", serial(r.evicted+i, "stolen"), "USER", user(r.evicted+i)), time.Now()
				if err := call(c[0], fill.Replace(c[1]), fill.Replace(c[2]), user(r.evicted+i)); err != nil {
					return err
				}
				times[i] = time.Since(began)
			}
			slices.Sort(times)
			fmt.Fprintf(r.out, "  %-36s %7.3f s %6d MiB, slowest %.3f s\n", c[1]+state, times[apiCalls/2].Seconds(), peak(cmd), times[apiCalls-1].Seconds())
		}
		r.evicted += apiCalls
		kill(r.hubs[0])
	}
	return nil
}

// startServer returns the first address that a command prints.
func startServer(cmd *exec.Cmd) (address string, err error) {
	lines := bufio.NewScanner(must.Get(cmd.StdoutPipe()))
	cmd.Stderr = cmd.Stdout
	for err = cmd.Start(); err == nil && address == "" && lines.Scan(); {
		address = regexp.MustCompile(`https?://\S+`).FindString(lines.Text())
	}
	return address, err
}
