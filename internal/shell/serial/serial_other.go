//go:build !windows && !darwin

package serial

import (
	"io/fs"
	"os"
	"strings"
)

func fromFirmware() string { return inSysfs(os.DirFS("/sys")) }

// inSysfs tries a PC's place, and then an ARM board's. The kernel lets only root read the
// first, and packaging/tmpfiles.conf opens it.
func inSysfs(sys fs.FS) string {
	for _, name := range []string{"class/dmi/id/product_serial", "firmware/devicetree/base/serial-number"} {
		if data, err := fs.ReadFile(sys, name); err == nil {
			return strings.TrimRight(string(data), "\n\x00")
		}
	}
	return ""
}
