package proc

import (
	"bytes"
	"os"
	"strconv"
)

// Describe returns zero for a thread that has gone. It reads status, since
// stat waits for an exec, which may itself be waiting for the mount.
func Describe(thread uint32) (p Info) {
	status, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(thread), 10) + "/status")
	number := func(field string) uint32 {
		_, rest, _ := bytes.Cut(status, []byte("\n"+field+":\t"))
		n, _ := strconv.ParseUint(string(rest[:max(0, bytes.IndexAny(rest, "\t\n"))]), 10, 32)
		return uint32(n)
	}
	in := func(state string) bool { return bytes.Contains(status, []byte("\nState:\t"+state)) }
	name, _, _ := bytes.Cut(bytes.TrimPrefix(status, []byte("Name:\t")), []byte("\n"))
	return Info{number("Tgid"), number("PPid"), number("NSpgid"), number("NSsid"), in("T"), in("R") || in("D"), string(name)}
}
