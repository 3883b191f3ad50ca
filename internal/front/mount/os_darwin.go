package mount

import (
	"strings"

	"golang.org/x/sys/unix"
)

// argumentsOf returns the environment too, in which no entry looks like an option.
func argumentsOf(id uint32) []string {
	line, _ := unix.SysctlRaw("kern.procargs2", int(id)) // One that has gone has none.
	return strings.Split(string(line), "\x00")
}

func findLife(id uint32) life {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(id))
	if err != nil {
		return life(id)
	}
	return lifeOf(id, uint64(info.Proc.P_starttime.Nano()/1e6))
}
