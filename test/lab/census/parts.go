package census

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"strings"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
)

// peak returns the most memory that a running process has had, in MiB, or 0.
func peak(cmd *exec.Cmd) (size int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &size)
	return size >> 10
}

// timed runs an admin's command, prints its cost, and decodes its answer. The kernel's own
// figure for a child's memory starts from the parent's, so the peak is sampled.
func (r *Run) timed(ctx context.Context, program, label string, answer any, args ...string) error {
	var stdout, stderr bytes.Buffer
	cmd, began, most := r.admin(ctx, program, append(args, fmt.Sprint("--json=", answer != nil))...), time.Now(), 0
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	running, ended := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() { ended(cmd.Wait()) }()
	for pace.Sleep(running, 5*time.Millisecond) {
		most = max(most, peak(cmd))
	}
	state := cmd.ProcessState
	fmt.Fprintf(r.out, "  %-28s %7.2f s %6d MiB %7.1f CPU s, exit %d\n", label, time.Since(began).Seconds(), most, (state.UserTime() + state.SystemTime()).Seconds(), state.ExitCode())
	if err := json.Unmarshal(stdout.Bytes(), answer); err != nil && answer != nil {
		return fmt.Errorf("%s: %w: %s", label, err, stderr.Bytes()[max(0, stderr.Len()-500):])
	}
	return nil
}

func (r *Run) commands(ctx context.Context, program string) error {
	for range 3 {
		var o admin.Overview
		var open []admin.Eviction
		var e admin.Eviction
		if err := errors.Join(
			r.timed(ctx, program, "status", nil, "status"),
			r.timed(ctx, program, "status --json", &o, "status"),
			r.timed(ctx, program, "evictions --open", &open, "evictions", "--open"),
			r.timed(ctx, program, "evict", &e, "evict", user(r.evicted), "stolen", "--yes"),
		); err != nil {
			return err
		}
		waiting := (r.Users+r.OpenEvery-1)/r.OpenEvery + r.evicted
		got, want := fmt.Sprintln(o.Users, o.Devices, len(o.Open), len(open), e.State), fmt.Sprintln(r.Users, 4*r.Users+r.Users/2-r.evicted, waiting, waiting, admin.Accepted)
		if r.evicted++; got != want {
			return fmt.Errorf("the answers were %q, and should be %q", got, want)
		}
	}
	return nil
}

func (r *Run) audit(ctx context.Context, program string) error {
	var verdict admin.Verdict
	file := r.path("audit.csv")
	err := errors.Join(r.timed(ctx, program, "audit", new(any), "audit", "--out", file), r.timed(ctx, program, "check-audit", &verdict, "check-audit", file), os.Remove(file))
	if want := 2*r.Users + r.evicted; err == nil && verdict.Evictions != want {
		return fmt.Errorf("the report has %d evictions, and should have %d", verdict.Evictions, want)
	}
	return err
}

func (r *Run) console(ctx context.Context, program string) error {
	if r.RTT > 0 {
		return nil
	}
	cmd := r.admin(ctx, program, "console")
	address, err := startServer(cmd)
	if err != nil {
		return err
	}
	defer kill(cmd)
	browser := http.Client{Jar: must.Get(cookiejar.New(nil))}
	front, err := browser.Get(address)
	if err != nil {
		return err
	}
	defer front.Body.Close()
	for _, page := range []string{"./?q=user0001", "person?user=" + user(1), "fleet", "fleet", "devices", "devices?version=0.2.1", "staff"} {
		began := time.Now()
		answer, err := browser.Get(must.Get(front.Request.URL.Parse(page)).String())
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, answer.Body)
		if err := errors.Join(err, answer.Body.Close()); err != nil {
			return err
		}
		fmt.Fprintf(r.out, "  page %-23.23s %7.2f s %6d MiB, status %d\n", page, time.Since(began).Seconds(), peak(cmd), answer.StatusCode)
	}
	return nil
}

// list evicts from a list, and kills the first hub once that has stored some of it.
func (r *Run) list(ctx context.Context, program string) error {
	rows := []byte("user,device\n")
	for range r.Rows {
		rows = fmt.Appendf(rows, "%s,stolen\n", user(r.evicted))
		r.evicted++
	}
	if err := os.WriteFile(r.path("lost.csv"), rows, 0o600); err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	killed := make(chan bool)
	go func() {
		const quarterOfARecord = 100
		enough := r.stored(0) + int64(3*r.Rows/r.Hubs*quarterOfARecord)
		for r.stored(0) < enough && watching.Err() == nil {
			pace.Sleep(watching, 20*time.Millisecond)
		}
		killed <- watching.Err() == nil && r.hubs[0].Process.Kill() == nil
	}()
	var outcomes []admin.Outcome
	err := r.timed(ctx, program, "evict --from", &outcomes, "evict", "--from", r.path("lost.csv"), "--yes")
	stop()
	results := map[string]int{}
	for _, o := range outcomes {
		results[o.Result+" "+o.State]++
	}
	fmt.Fprintf(r.out, "    a hub was killed: %v; rows: %v\n", <-killed, results)
	return err
}

// stored returns the size of a hub's logs.
func (r *Run) stored(hub int) (size int64) {
	segments, _ := os.ReadDir(r.path("hub", hub, "/logs"))
	for _, segment := range segments {
		if info, err := segment.Info(); err == nil && !strings.HasPrefix(info.Name(), "snapshot") {
			size += info.Size()
		}
	}
	return size
}
