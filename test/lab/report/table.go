package report

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/test/lab/check"
)

// Table returns the report as a few lines for a terminal.
func (r *Report) Table() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s, seed %d: %d circles, %d devices, %d machine(s)\n\n", text.Safe(r.Workload), r.Seed, r.Circles, r.Devices, r.Machines)
	const row = "%-18s %8v %10s %10s %10s %10s %10s %7v\n"
	fmt.Fprintf(&b, row, "wait (ms)", "count", "p50", "p90", "p99", "p99.9", "max", "never")
	type line struct {
		name string
		Spread
	}
	lines := []line{{"synced", r.Synced}, {"  its floor", r.Floor}}
	if r.Days != nil {
		lines = append(lines, line{"deposited", r.Deposited}, line{"  its floor", r.DepositFloor}, line{"there", r.There})
	}
	for _, line := range append(lines, []line{
		{"readable", r.Readable}, {"accepted", r.Accepted}, {"seen", r.Seen}, {"  in reach", r.SeenInReach},
		{"rewrapped", r.Rewrapped}, {"healed", r.Healed}, {"hub killed", r.HubKilled}, {"hub frozen", r.HubFrozen},
		{"other saves", r.Other}, {"generator late", r.Late},
	}...) {
		fmt.Fprintf(&b, row, line.name, line.Count, figure(line.P50), figure(line.P90), figure(line.P99), figure(line.P999), figure(line.Max), line.Never)
	}
	if r.Days != nil {
		b.WriteString(r.shares())
	}
	const cause = "%-18s %8v %10s %10s   %s\n"
	if len(r.Causes) > 0 {
		fmt.Fprintf(&b, "\n"+cause, "over twice floor", "count", "p50", "max", "scene")
	}
	for _, c := range first(r.Causes) {
		fmt.Fprintf(&b, cause, c.Stage, c.Synced.Count, figure(c.Synced.P50), figure(c.Synced.Max), text.Safe(cmp.Or(c.Scene, "-")))
	}
	fmt.Fprintf(&b, "\n%d operations, %d misses, %d pushes refused, %d errors\n", r.Operations, r.Misses, r.Refusals, r.Errors)
	for _, e := range r.SomeErrors {
		fmt.Fprintf(&b, "  %s\n", text.Safe(e))
	}
	u := r.Usage
	fmt.Fprintf(&b, "devices: %.0f KiB each, %.1f cores in all; busiest hub: %.0f MiB, %.2f cores\n\n", u.DeviceMemory, u.DeviceCores, u.HubMemory, u.HubCores)
	for _, name := range check.Names {
		fmt.Fprintf(&b, "%-10s %s\n", name, map[bool]string{true: "pass", false: "FAIL"}[r.Checks[name]])
		for _, v := range r.SomeFailures {
			if v.Check == name {
				fmt.Fprintf(&b, "  circle %d %q: %s\n", v.Circle, v.Scene, text.Safe(v.Detail))
			}
		}
	}
	for _, note := range r.Approximated {
		fmt.Fprintf(&b, "\nApproximated: %s", note)
	}
	return b.String() + "\n"
}

func figure(ms float64) string {
	if ms == Infinite {
		return "infinite"
	}
	return strconv.FormatFloat(ms, 'f', 1, 64)
}
