//go:build linux

package migration

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/api"
)

func TestOldAndNewSayWhichToUpgrade(t *testing.T) {
	needFormat1(t)
	h := thaw(t, archive)
	desktop, laptop := h.nodes["desktop"], h.nodes["laptop"]
	laptop.Program = *format1
	laptop.Up()
	desktop.Up()
	const advice = "laptop runs an older Lockbox"
	desktop.Await("names the old device", func(s api.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, advice) })
	})
	if r := desktop.Try(nil, "doctor"); r.Status == 0 || !strings.Contains(r.Stdout, advice) {
		t.Errorf("doctor gives %+v", r)
	}
	h.Eventually("both logs say so", func() error {
		if !strings.Contains(desktop.Log(), "until it is upgraded") || !strings.Contains(laptop.Log(), "upgrade this device") {
			return errors.New("one does not")
		}
		return nil
	})
	for _, n := range []*node{desktop, laptop} {
		if r := n.Try(strings.NewReader("new"), "put", "-", n.Name, "--timeout=2s"); r.Status == 0 || n.Status().Safe {
			t.Errorf("%s takes the other for a copy: %+v", n.Name, r)
		}
	}

	laptop.Stop()
	laptop.Program = h.Binary
	laptop.Up()
	h.settle(desktop, laptop)
	if s := desktop.Status(); desktop.Cat("laptop") != "new" || laptop.Cat("desktop") != "new" || strings.Contains(strings.Join(s.Problems, ""), advice) {
		t.Errorf("after the upgrade: %+v", s)
	}
}
