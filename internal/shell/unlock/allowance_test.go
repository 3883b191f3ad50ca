package unlock

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/share"
)

// FuzzAllowance alters the file. None opens with another end, or as a release.
func FuzzAllowance(f *testing.F) {
	home, asker, s := disk.Dir(f.TempDir()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), share.Derive(nil)
	now := time.Unix(1e9, 0)
	until := now.Add(time.Hour)
	must.Get(0, errors.Join(home.Mkdir("identity"), Allow(home, asker, s, Allowance{Until: until})))
	f.Add(must.Get(disk.ReadFile(home, allowanceFile)))
	f.Fuzz(func(t *testing.T, data []byte) {
		must.Get(0, disk.WriteFile(home, allowanceFile, data))
		a := must.Get(Allowed(home, now))
		if a == nil {
			return
		}
		if got, err := a.Share(asker); err == nil && (got != s || a.Released || !a.Until.Equal(until)) {
			t.Fatalf("an altered allowance opens, until %v", a.Until)
		}
	})
}
