package bench

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// cpu returns the processor time that the process has used, to the nanosecond.
func (p *process) cpu() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^p.Pid<<3|2), &t) // the clock of clock_getcpuclockid(3); a dead process fails its row
	return time.Duration(t.Nano())
}

func (p *process) freeze() error { return p.Signal(unix.SIGSTOP) }
func (p *process) thaw() error   { return p.Signal(unix.SIGCONT) }

// firstCores lists n of the cores that this process may use.
func firstCores(n int) string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // taskset refuses an empty list
	var cores []string
	for i := 0; len(cores) < min(n, allowed.Count()); i++ {
		if allowed.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	return strings.Join(cores, ",")
}

func fdatasync(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
