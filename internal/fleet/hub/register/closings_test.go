package register

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

func TestOnlyTheGrantsThatARevocationUpholdsCount(t *testing.T) {
	d, key := newDynasty(), org.NewKey()
	sam := must.Get(org.CertifyAdmin(d.roots[0], "sam", org.KeyOf(key)))
	bySam := func(s org.Statement) []byte { return s.SignAsAdmin(sam, key) }
	enrols := func(user string) []byte {
		return bySam(org.Statement{Kind: org.Enrolled, Time: 5, Users: []org.Enrollee{{Name: user, Key: org.KeyOf(org.NewKey())}}})
	}
	leaver := []org.Turn{{Name: "leaver", Number: 1}}
	notices := [][]byte{enrols("ann"), enrols("bob"), bySam(org.Statement{Kind: org.Suspended, Time: 5, Turns: leaver})}
	for _, upheld := range notices[:2] { // It comes in two parts.
		part := org.Statement{Kind: org.Closed, Time: 10, Keys: []org.Key{sam.Key}, Total: 2, Upheld: []org.NoticeID{org.IDOfNotice(upheld)}}
		notices = append(notices, part.SignAsRoot(d.list, d.roots...))
	}
	notices = append(notices, enrols("thief"), bySam(org.Statement{Kind: org.Reinstated, Time: 6, Turns: leaver}),
		bySam(org.Statement{Kind: org.Allotted, Time: 6, User: "thief", DepotSize: 1 << 50}), bySam(org.Statement{Kind: org.Offboarded, Time: 6, User: "cy"}))
	for seed := range uint64(20) {
		home := disk.Dir(t.TempDir())
		r := must.Get(Open(home, d.list.Root))
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(notices)) {
			must.Get(0, r.Take(notices[i]))
		}
		for _, r := range []*Register{r, must.Get(Open(home, d.list.Root))} {
			got := fmt.Sprint(len(r.Entries("")), len(r.Entries("thief")), r.Standing("leaver").Suspended(), r.Allotment("thief") != nil, r.Offboarded(), len(r.Notices()))
			if got != "2 0 true false [cy] 9" {
				t.Fatalf("in order %d, the register has %s", seed, got)
			}
		}
	}
}

func TestNoDateMakesARevokedAdminsQuotaLast(t *testing.T) {
	d := newDynasty()
	allots := func(name string, unix, size int64) (org.Key, []byte) {
		key := org.NewKey()
		cert := must.Get(org.CertifyAdmin(d.roots[0], name, org.KeyOf(key)))
		return cert.Key, org.Statement{Kind: org.Allotted, Time: unix, User: "ann", DepotSize: size}.SignAsAdmin(cert, key)
	}
	sam, stuck := allots("sam", math.MaxInt64, 1)
	_, before := allots("kim", 5, 2)
	_, after := allots("kim", 10, 3)
	list := *d.list
	list.Revoked = []org.Key{sam}
	r := must.Get(Open(disk.Dir(t.TempDir()), d.list.Root))
	must.Get(0, r.Take(before, stuck, org.Statement{Kind: org.Relisted, Time: 10}.SignAsRoot(must.Get(list.Sign(d.roots...)), d.roots...)))
	if size := r.Allotment("ann").DepotSize; size != 1 {
		t.Errorf("after the revocation the quota is %d", size)
	}
	must.Get(0, r.Take(after))
	if size := r.Allotment("ann").DepotSize; size != 3 {
		t.Errorf("after another admin's notice it is %d", size)
	}
}
