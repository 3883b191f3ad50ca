package wipe

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// KeepOutOfSwap locks the process's memory, now and as it grows. It fails only if that is
// not allowed, and the process could be swapped.
func KeepOutOfSwap() error {
	// Under a limit that today's memory fits in, a later allocation would fail. The runtime
	// reserves more than this from the start, so a smaller limit refuses the call itself,
	// unless the process may exceed it.
	const reserved = 256 << 20
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit)
	if err == nil && limit.Cur > reserved && limit.Cur != unix.RLIM_INFINITY {
		err = unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: reserved, Max: limit.Max})
	}
	if err == nil {
		err = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
	}
	if err == nil || !canSwap() {
		return nil
	}
	return fmt.Errorf("lock memory: %w", err)
}

// canSwap reports whether the machine has swap that the process's control group may use.
func canSwap() bool {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) == nil && system.Totalswap == 0 {
		return false
	}
	groups, _ := os.ReadFile("/proc/self/cgroup") // Without one, nothing forbids it.
	_, group, _ := strings.Cut(strings.TrimSpace(string(groups)), "0::")
	most, _ := os.ReadFile("/sys/fs/cgroup" + group + "/memory.swap.max")
	return strings.TrimSpace(string(most)) != "0"
}
