//go:build linux

package e2e

import (
	"testing"
	"time"

	"lockbox/internal/front/api"
)

func TestRestoreGoesBackToNoTimeInAnotherCircle(t *testing.T) {
	_, a, b := pair(t)
	b.Put("docs/first", "text")
	before := moment()
	b.Run("mv", "docs/first", "docs/second", patient)
	b.Run("rm", "docs/second", patient)
	a.Stop()
	b.Stop()
	a.Init("--new-circle")
	a.Up()
	a.Save("docs/new", "kept")
	wantFailure(t, a.Try(nil, "restore", "docs", "--at", before, "--wait=saved"), 1, "before this circle began")
	locally(a, "restore", "docs/second")
	after := moment()
	a.Save("docs/new", "spoilt")
	locally(a, "restore", "docs", "--at", after)
	wantFiles(t, map[string]string{"docs/second": "text", "docs/new": "kept"}, a)
}

func TestRestoreWithAListingLeavesWhatHasComeSince(t *testing.T) {
	_, a, b := pair(t)
	a.Put("d/listed", "old")
	a.Put("d/edited", "old")
	how := api.Restoring{At: time.Now(), DryRun: true}
	a.Put("d/listed", "new")
	changer := a.API.Change(api.Wait{Level: api.Saved})
	plan, err := changer.RestoreWith(t.Context(), "d", how)
	must(t, err)
	b.Put("d/edited", "since")
	how.DryRun, how.Listing = false, "unknown"
	if _, err := changer.RestoreWith(t.Context(), "d", how); !api.HasCode(err, api.CodeBadRequest) {
		t.Errorf("an unknown listing gives %v", err)
	}
	how.Listing = plan.Listing
	if _, err := changer.RestoreWith(t.Context(), "d", how); !api.HasCode(err, api.CodeIncomplete) {
		t.Errorf("the restore gives %v", err)
	}
	wantFiles(t, map[string]string{"d/listed": "old", "d/edited": "since"}, a)
}
