package proc

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
)

// Describe returns zero for a thread that has gone. It reads status, since
// stat waits for an exec, which may itself be waiting for the mount.
func Describe(thread uint32) (p Info) {
	status := statusOf(thread)
	number := func(field string) uint32 { return uint32(numberIn(status, field, 10)) }
	in := func(state string) bool { return bytes.Contains(status, []byte("\nState:\t"+state)) }
	name, _, _ := bytes.Cut(bytes.TrimPrefix(status, []byte("Name:\t")), []byte("\n"))
	return Info{number("Tgid"), number("PPid"), number("NSpgid"), number("NSsid"), in("T"), in("R") || in("D"), string(name)}
}

// IsAskedToEnd reports whether a thread has a signal pending that ends its process or asks it to, or cannot be seen.
// The kernel turns most signals that nothing catches into SIGKILL.
func IsAskedToEnd(thread uint32) bool {
	const ending = 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGQUIT-1) | 1<<(syscall.SIGABRT-1) | 1<<(syscall.SIGKILL-1) | 1<<(syscall.SIGTERM-1)
	status := statusOf(thread)
	pending := numberIn(status, "SigPnd", 16) | numberIn(status, "ShdPnd", 16)
	return len(status) == 0 || pending&^numberIn(status, "SigBlk", 16)&ending != 0
}

// statusOf is empty for a thread that has gone.
func statusOf(thread uint32) []byte {
	status, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(thread), 10) + "/status")
	return status
}

// numberIn returns zero for a field that is missing.
func numberIn(status []byte, field string, base int) uint64 {
	_, rest, _ := bytes.Cut(status, []byte("\n"+field+":\t"))
	n, _ := strconv.ParseUint(string(rest[:max(0, bytes.IndexAny(rest, "\t\n"))]), base, 64)
	return n
}
