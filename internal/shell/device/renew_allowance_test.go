package device

import (
	"crypto/rand"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

func TestARenewalKeepsAnAllowanceThatCameMeanwhile(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	old := *a.keys.Load()
	h := &home{Config: a.down().cfg.withDefaults()}
	policy := a.askPolicy(must.Get(h.keepers(share.HomeOf(old.Circle, old.ID))))
	next := old
	a.check(next.Guard(rand.Reader, old.Generation.Next(time.Now()), policy))
	a.check(next.Save(h.Disk, identity.NextFile, h.Secret))

	allowance := unlock.Allowance{Until: time.Now().Add(time.Hour)}
	a.check(h.allow(old.Asker(), old.Share(), allowance))
	a.check(h.adoptNextKeys(&next))
	if h.allow(old.Asker(), old.Share(), allowance) == nil {
		t.Error("an allowance was written with a share that opens nothing")
	}
	kept := must.Get(h.allowed())
	if kept == nil || !h.guardedKeys(identity.KeysFile).Fits(must.Get(kept.Share(old.Asker()))) {
		t.Fatal("the home does not open without a hub")
	}
	if !unlock.Exposed(h.Disk) {
		t.Error("the home would pass for sealed")
	}
}
