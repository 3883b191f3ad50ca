package circle

import (
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

func TestOnlyAnAdminsKeyReplacesAPhrase(t *testing.T) {
	root, signer, member, next := org.NewKey(), org.NewKey(), org.NewKey(), org.NewKey()
	cert := func(role org.Role) *org.Cert {
		return must.Get(org.Appoint(root, "sam", org.KeyOf(signer), role, 1<<32))
	}
	kem := must.Get(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes()
	log := must.Get(New(member, "laptop", kem, org.NewKey(), must.Get(org.Enrol(rand.Reader, cert(org.Admin), signer, "ann", nil))))
	for role, want := range map[org.Role]bool{org.Admin: true, org.Helpdesk: false} {
		draft := must.Get(log.ForgottenPhrase(org.KeyOf(next), IDOf(member)))
		refusal := errors.Join(draft.Sign(next, member), draft.Approve(cert(role), signer))
		after, err := log.Merge([][]byte{draft.Marshal()})
		if after.IsOwner(org.KeyOf(next)) != want {
			t.Errorf("under the role %v: %v, %v", role, refusal, err)
		}
	}
	eviction := must.Get(log.AdminEvict(IDOf(member), cert(org.Helpdesk)))
	if must.Get(log.Add(eviction, signer)).Live(IDOf(member)) {
		t.Error("a helpdesk cannot evict")
	}
}
