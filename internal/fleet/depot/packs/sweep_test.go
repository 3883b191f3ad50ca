package packs

import (
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/test/bubble"
)

func TestAStrayPackGoesOnlyIfNoOtherHubMayBeUsingIt(t *testing.T) {
	for name, test := range map[string]struct{ later, listed, stays bool }{
		"it is from an earlier home":  {listed: true},
		"another hub writes there":    {later: true, listed: true, stays: true},
		"this hub has been succeeded": {stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				dir := disk.Dir(t.TempDir())
				store := blob.Dir(dir, ".")
				p := must.Get(Open(t.Context(), disk.Dir(t.TempDir()), store))
				tidy := func(after time.Duration) int {
					time.Sleep(after)
					must.Get(p.Audit(t.Context()))
					for range 2 {
						if err := p.Sweep(t.Context(), test.listed); err != nil {
							t.Fatal(err)
						}
					}
					return len(must.Get(store.List(t.Context())))
				}
				if test.later {
					tidy(0)
				}
				if err := disk.WriteFile(dir, nameOf(1), []byte("a pack")); err != nil {
					t.Fatal(err)
				}
				if tidy(2*strayTime) == 0 {
					t.Fatal("it goes as soon as it is seen")
				}
				if stays := tidy(2*strayTime) > 0; stays != test.stays {
					t.Fatalf("it stays: %v", stays)
				}
			})
		})
	}
}
