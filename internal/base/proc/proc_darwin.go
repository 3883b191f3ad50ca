package proc

import "golang.org/x/sys/unix"

// Describe returns zero for a process that has gone.
func Describe(id uint32) Info {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(id))
	if err != nil {
		return Info{}
	}
	return Info{ID: id, Parent: uint32(info.Eproc.Ppid), Name: unix.ByteSliceToString(info.Proc.P_comm[:])}
}
