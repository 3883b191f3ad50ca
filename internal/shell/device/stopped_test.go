package device

import (
	"errors"
	"io/fs"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/ignore"
)

func TestStoppedStoreOfIgnoredFilesDeniesNone(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put(ignore.FileName, "*.env\n", replica.Saved)
	n.put("keys.env", "the only copy", replica.Saved)
	var err error
	n.Device, err = OpenOffline(n.down().cfg)
	n.check(err)
	defer n.Close()
	n.check(n.Replica().Ready(n.ctx()))
	n.check(n.ignored.Private().Close())

	if n.IgnoreReport().Stopped == nil {
		t.Error("the status is not told")
	}
	_, statErr := n.Files().Stat(n.ctx(), "keys.env")
	_, listErr := n.Files().List(n.ctx(), "/")
	_, removeErr := n.Files().Remove(n.ctx(), "keys.env", false)
	for call, err := range map[string]error{"Stat": statErr, "List": listErr, "Remove": removeErr} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gives %v", call, err)
		}
	}
}
