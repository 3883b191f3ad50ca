package device

import (
	"fmt"
	"os"
	"syscall"
)

// place names the home's lock in this boot of this machine, or is empty. No image of
// the disk has it, and two processes that both hold the lock there cannot overlap.
func (h *home) place() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var lock syscall.Stat_t
	if err != nil || h.exporting || syscall.Stat(h.lock.Path(), &lock) != nil {
		return ""
	}
	return fmt.Sprint(string(boot), lock.Dev, lock.Ino)
}
