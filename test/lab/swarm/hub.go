package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/pace"
)

// A hubProcess is one run of a hub. It reads /proc, so it needs Linux.
type hubProcess struct {
	cmd     *exec.Cmd
	metrics string
	began   time.Time
}

// startHub starts a hub with an empty home.
func (r *Run) startHub(ctx context.Context, hub int, log io.Writer) (*hubProcess, error) {
	if err := os.RemoveAll(r.hubHome(hub)); err != nil {
		return nil, err
	}
	return r.resumeHub(ctx, hub, log)
}

func (r *Run) hubHome(hub int) string { return filepath.Join(r.Homes, fmt.Sprint("hub", hub)) }

// resumeHub starts a hub with the home that it had.
func (r *Run) resumeHub(ctx context.Context, hub int, log io.Writer) (*hubProcess, error) {
	h := &hubProcess{metrics: r.hubAddr(hub, 1), began: time.Now()}
	h.cmd = exec.CommandContext(ctx, r.Lockbox, "hub", "--config", r.config(hub), "--home", r.hubHome(hub), "--metrics", h.metrics)
	h.cmd.Env, h.cmd.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", r.HubCores)), log
	return h, h.cmd.Start()
}

func (h *hubProcess) kill() {
	_ = h.cmd.Process.Kill() // Its log says why, if it had ended already.
	_ = h.cmd.Wait()
}

func (h *hubProcess) freeze(ctx context.Context, from, to time.Time) error {
	pid := strconv.Itoa(h.cmd.Process.Pid)
	until(ctx, from)
	err := exec.Command("sh", "-c", "kill -STOP "+pid).Run()
	until(ctx, to)
	return errors.Join(err, exec.Command("sh", "-c", "kill -CONT "+pid).Run())
}

func (h *hubProcess) proc(file string) string {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", h.cmd.Process.Pid, file)) // A dead hub's figures are 0.
	return string(data)
}

// numberAfter returns the number that follows a label in some text, or 0.
func numberAfter(text, label string) (n float64) {
	_, rest, _ := strings.Cut(text, label)
	_, _ = fmt.Sscan(rest, &n)
	return n
}

// cpu returns the seconds that the hub has used.
func (h *hubProcess) cpu() (seconds float64) {
	if fields := strings.Fields(h.proc("stat")); len(fields) > 14 {
		seconds = (numberAfter(fields[13], "") + numberAfter(fields[14], "")) / 100
	}
	return seconds
}

func (h *hubProcess) peakMiB() float64 { return numberAfter(h.proc("status"), "VmHWM:") / 1024 }

func (h *hubProcess) residentMiB() float64 { return numberAfter(h.proc("status"), "VmRSS:") / 1024 }

func (h *hubProcess) metric(name string) float64 {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + h.metrics + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return numberAfter(string(text), "\nlockbox_hub_"+name+" ")
}

// refill notes how long the hub takes to be ready, and what that costs.
func (h *hubProcess) refill(ctx context.Context, f *figures, scene string, limit time.Time) {
	ready := false
	for !ready && time.Now().Before(limit) && pace.Sleep(ctx, 100*time.Millisecond) {
		ready = h.metric("ready") == 1
	}
	f.wait(scene+": start to ready, ms", h.began, time.Now(), ready)
	f.add(scene+": CPU until ready, s", h.cpu())
}

func (r *Run) playHub(ctx, tail context.Context, hub int) error {
	name := fmt.Sprint("hub", hub)
	log, err := os.Create(filepath.Join(r.Out, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	h, err := r.startHub(ctx, hub, log)
	if err != nil {
		return err
	}
	defer func() { h.kill() }()
	for r.Patient && h.metric("ready") != 1 && r.linger(ctx) {
	}
	r.setMark(hubUp(hub))
	restart := func(at time.Time) error {
		until(ctx, at)
		next, err := r.startHub(ctx, hub, log)
		if err == nil {
			h = next
		}
		return err
	}

	var f figures
	until(ctx, r.at(idleFrom))
	cpu := h.cpu()
	until(ctx, r.at(sweepFrom))
	f.add("idle: CPU, % of a core", 100*(h.cpu()-cpu)/r.at(sweepFrom).Sub(r.at(idleFrom)).Seconds())
	f.add("idle: devices", h.metric("devices"))
	f.add("idle: circles", h.metric("circles"))
	until(ctx, r.at(sweepTo))
	f.add("peak memory until the faults, MiB", h.peakMiB())
	f.add("devices taken unsure until the faults", h.metric("unsure_total"))
	switch hub {
	case 0:
		err = h.freeze(ctx, r.at(pauseAt), r.at(pauseAt).Add(time.Second))
	case 1:
		err = h.freeze(ctx, r.at(freezeAt), r.at(thawAt))
	case 2:
		until(ctx, r.at(refillAt))
		h.kill()
		if err = restart(r.at(refillAt + 2)); err == nil {
			h.refill(ctx, &f, "one hub emptied", r.at(awayAt))
			f.add("one hub emptied: circles when ready", h.metric("circles"))
		}
	}
	if r.NoBlackout {
		until(ctx, r.end().Add(time.Second))
		return errors.Join(err, f.write(r.Out, name))
	}
	until(ctx, r.at(killAt))
	r.awaitMark(ctx, evictionsEnded)
	h.kill()
	r.setMark(hubDown(hub))
	if err = errors.Join(err, restart(r.returnTime(ctx))); err != nil {
		return err
	}
	h.refill(tail, &f, "blackout", r.end())
	until(tail, r.end().Add(-time.Second))
	f.add("blackout: CPU to the end, s", h.cpu())
	f.add("blackout: peak memory, MiB", h.peakMiB())
	for _, metric := range []string{"devices", "circles", "pulled_total", "handshakes_total", "shed_total", "unsure_total"} {
		f.add("blackout: "+metric, h.metric(metric))
	}
	until(tail, r.end().Add(time.Second))
	return f.write(r.Out, name)
}
