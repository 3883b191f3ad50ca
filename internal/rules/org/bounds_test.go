package org_test

import (
	"testing"
	"time"

	"lockbox/internal/rules/org"
)

func TestVersionsCompareByTheirNumbers(t *testing.T) {
	least := org.Bounds{MinVersion: "0.9.1"}
	for version, outdated := range map[string]bool{
		"0.9.1": false, "v0.9.1": false, "0.10.0": false, "0.9.1+devel": false, "1": false,
		"0.9.0": true, "0.9.1-rc1": true, "(devel)": true, "": true,
	} {
		if least.Outdates(version) != outdated || (org.Bounds{}).Outdates(version) {
			t.Errorf("%q: outdated should be %v, and false with no least version", version, outdated)
		}
	}
}

func FuzzBounds(f *testing.F) {
	for _, version := range []string{"", "0.3.0", "v1.2", "0.2.1", "latest", "1.0.0\n"} {
		f.Add(version, int64(time.Hour))
		f.Add(version, int64(-time.Hour))
	}
	f.Fuzz(func(t *testing.T, version string, offline int64) {
		b := org.Bounds{MinVersion: version, MaxOffline: time.Duration(offline)}
		if b.Check() != nil {
			return
		}
		if b.Outdates(version) || version != "" && (!b.Outdates("0.2.1") || org.CheckName(version) != nil) || offline < 0 || b.MaxOffline > org.MaxAllowance {
			t.Errorf("%#v passes the check", b)
		}
	})
}
