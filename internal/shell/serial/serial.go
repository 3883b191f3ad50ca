// Package serial reads the serial number that the maker gave this machine.
package serial

import (
	"bytes"
	"os"
	"sync"
)

// Read returns $LOCKBOX_SERIAL or else the firmware's number, which may be a placeholder.
// It is empty if this user may not read it.
var Read = sync.OnceValue(func() string {
	if given, ok := os.LookupEnv("LOCKBOX_SERIAL"); ok {
		return given
	}
	return fromFirmware()
})

// InSMBIOS finds the system's serial number in an SMBIOS table. Each structure is a type,
// a length and fields, and then strings, which the fields name by their place from 1.
func InSMBIOS(table []byte) string {
	const system, serialField = 1, 7
	for len(table) >= 4 && table[1] >= 4 && int(table[1]) <= len(table) {
		fields := table[:table[1]]
		texts, rest, whole := bytes.Cut(table[len(fields):], []byte{0, 0})
		if whole && fields[0] == system && len(fields) > serialField {
			if all, n := bytes.Split(texts, []byte{0}), int(fields[serialField]); n >= 1 && n <= len(all) {
				return string(all[n-1])
			}
		}
		table = rest
	}
	return ""
}
