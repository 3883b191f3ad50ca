package serial

import (
	"testing"
	"testing/fstest"
)

func TestTheNumberIsReadFromSysfs(t *testing.T) {
	for want, sys := range map[string]fstest.MapFS{
		"PF3ABC12":         {"class/dmi/id/product_serial": {Data: []byte("PF3ABC12\n")}},
		"10000000c0ffee42": {"firmware/devicetree/base/serial-number": {Data: []byte("10000000c0ffee42\x00")}},
		"":                 {},
	} {
		if got := inSysfs(sys); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
