package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/base/must"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

var stallScale = flag.Float64("stall.scale", 1, "BenchmarkStall's part of 1,400 devices")

const (
	// The devices settle on their core, are idle from idleFrom, and are stopped from stallFrom to stallTo.
	idleFrom, stallFrom, stallTo, stallEnd = 8 * time.Second, 15 * time.Second, 28 * time.Second, 75 * time.Second
	// A save that is not deposited within slowSave shows that the devices have yet to recover.
	slowSave = 2 * time.Second
)

// BenchmarkStall puts all devices on the last core, stops them for 13 s, and times their recovery. Run it with -benchtime 1x.
func BenchmarkStall(b *testing.B) {
	dir := b.TempDir()
	cmd := command(b, "run", "testdata/stall.json", "--dir", dir, "--per-process", "1000", "--scale", fmt.Sprint(*stallScale))
	stderr := must.Get(cmd.StderrPipe())
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	var zero time.Time
	for lines := bufio.NewScanner(stderr); zero.IsZero(); {
		if !lines.Scan() {
			b.Fatal("the load has not started: ", cmd.Wait())
		} else if m := regexp.MustCompile(`the load starts at (\S+)`).FindStringSubmatch(lines.Text()); m != nil {
			zero = must.Get(time.Parse(time.RFC3339Nano, m[1]))
		}
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()
	all := childrenOf(cmd.Process.Pid)
	devices := slices.DeleteFunc(slices.Clone(all), func(pid int) bool { return !runsDevices(pid) })
	signalAt := func(at time.Duration, signal syscall.Signal, pids []int) {
		time.Sleep(time.Until(zero.Add(at)))
		for _, pid := range pids {
			_ = syscall.Kill(pid, signal) // One that has ended shows in the figures.
		}
	}
	pinToLastCore(devices)
	time.Sleep(time.Until(zero.Add(idleFrom)))
	before := cpuOf(devices)
	signalAt(stallFrom, syscall.SIGSTOP, devices)
	b.ReportMetric((cpuOf(devices)-before)/(stallFrom-idleFrom).Seconds(), "cores-before")
	signalAt(stallTo, syscall.SIGCONT, devices)
	signalAt(stallEnd, syscall.SIGKILL, append(all, cmd.Process.Pid))
	_ = cmd.Wait() // It was killed.

	file := must.Get(os.Open(stage.Dir(dir).Record(0)))
	defer file.Close()
	reportRecovery(b, must.Get(record.ReadShard(file)).Events)
}

// reportRecovery gives the seconds after the stall until 99% of devices had a hub and a member again, and until saves were quick.
func reportRecovery(b *testing.B, events []*record.Event) {
	type key struct{ circle, slot, op int }
	first, devices := map[record.Kind]map[key]time.Duration{record.Attached: {}, record.Flowing: {}}, map[key]bool{}
	slow := map[key]time.Duration{}
	for _, e := range events {
		device, save := key{e.Circle, e.Slot, 0}, key{e.Circle, e.Slot, e.Op}
		switch {
		case e.Kind == record.Began && e.At < stallEnd-2*slowSave:
			slow[save] = e.At
		case e.Kind == record.Deposited && e.At-slow[save] < slowSave, e.Kind == record.Done && (e.Miss || e.Err != ""):
			delete(slow, save)
		case first[e.Kind] != nil:
			if devices[device] = true; e.At >= stallTo && first[e.Kind][device] == 0 {
				first[e.Kind][device] = e.At
			}
		}
	}
	for kind, times := range first {
		at, nth := stallEnd, len(devices)*99/100
		if len(times) > nth {
			at = slices.Sorted(maps.Values(times))[nth]
		}
		b.ReportMetric((at - stallTo).Seconds(), string(kind)+"-s")
	}
	late := append(slices.Sorted(maps.Values(slow)), stallTo)
	b.Log(late[max(0, len(late)-12):])
	b.ReportMetric((slices.Max(late) - stallTo).Seconds(), "last-slow-save-s")
}

func childrenOf(pid int) (children []int) {
	for _, name := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		list, _ := os.ReadFile(name) // A thread may have ended.
		for field := range strings.FieldsSeq(string(list)) {
			children = append(children, must.Get(strconv.Atoi(field)))
		}
	}
	return children
}

func runsDevices(pid int) bool {
	return slices.ContainsFunc(must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))), func(fd string) bool {
		path, _ := os.Readlink(fd) // It may have been closed.
		return strings.Contains(path, "/devices/")
	})
}

func pinToLastCore(pids []int) {
	var allowed, last unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // Its own cannot be refused.
	for core, left := 0, allowed.Count(); left > 0; core++ {
		if allowed.IsSet(core) {
			last.Zero()
			last.Set(core)
			left--
		}
	}
	for _, pid := range pids {
		for _, thread := range must.Get(os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))) {
			_ = unix.SchedSetaffinity(must.Get(strconv.Atoi(thread.Name())), &last) // It may have ended.
		}
	}
}

func cpuOf(pids []int) (seconds float64) {
	for _, pid := range pids {
		for _, ticks := range strings.Fields(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))[13:15] {
			seconds += must.Get(strconv.ParseFloat(ticks, 64)) / 100
		}
	}
	return seconds
}
