package serial

import (
	"os/exec"
	"strings"
)

func fromFirmware() string {
	out, _ := exec.Command("/usr/sbin/ioreg", "-rd1", "-c", "IOPlatformExpertDevice").Output() // No output, no number.
	_, rest, _ := strings.Cut(string(out), `"IOPlatformSerialNumber" = "`)
	number, _, _ := strings.Cut(rest, `"`)
	return number
}
