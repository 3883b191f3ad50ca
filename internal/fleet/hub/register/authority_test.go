package register

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// A dynasty is an organisation's root keys, and the newest one's list.
type dynasty struct {
	roots []ed25519.PrivateKey
	list  *org.HubList
}

func newDynasty() dynasty {
	root := org.NewKey()
	return dynasty{[]ed25519.PrivateKey{root}, must.Get(org.HubList{Org: "Example", Serial: 1}.Sign(root))}
}

func (d dynasty) next(admins ...org.CertID) dynasty {
	l, root := *d.list, org.NewKey()
	l.Rotate(d.roots[len(d.roots)-1], org.KeyOf(root), 1)
	d.roots, l.Admins = append(d.roots, root), admins
	return dynasty{d.roots, must.Get(l.Sign(d.roots...))}
}

// says returns a notice of a kind that this release does not know.
func (d dynasty) says(unix int64) []byte {
	return org.Statement{Kind: 200, Time: unix}.SignAsRoot(d.list, d.roots...)
}

func (d dynasty) upholds(ids []org.NoticeID) []byte {
	return org.Statement{Kind: org.Relisted, Rotation: true, Upheld: ids}.SignAsRoot(d.list, d.roots...)
}

func TestRegistersAgreeOnWhatRotationsUphold(t *testing.T) {
	first := newDynasty()
	second := first.next()
	third := second.next()
	open := func(home string) *Register { return must.Get(Open(disk.Dir(home), first.list.Root)) }
	lateHome := t.TempDir()
	home, late, emptied := open(t.TempDir()), open(lateHome), open(t.TempDir())
	take := func(r *Register, notices ...[]byte) {
		t.Helper()
		if err := r.Take(notices...); err != nil {
			t.Fatal(err)
		}
	}
	catchUp := func(r *Register) {
		t.Helper()
		var all [][]byte
		for _, n := range home.Notices() {
			all = append(all, n.Marshal())
		}
		if take(r, all...); r.Sum() != home.Sum() {
			t.Fatalf("it has %d notices, want %d", len(r.Notices()), len(all))
		}
	}
	honest, stolen := first.says(1), first.says(2)
	take(home, honest)
	take(late, stolen)
	take(home, second.upholds(home.ByRoot()), second.says(3))
	catchUp(late)

	late.Note(third.list)
	take(late)
	if r := open(lateHome); r.get(org.IDOfNotice(stolen)) != nil || r.get(org.IDOfNotice(honest)) == nil || r.get(org.IDOfNotice(second.says(3))) == nil {
		t.Fatal("a restart between a rotation's list and its notice changes what counts")
	}
	take(home, third.upholds(home.ByRoot()), org.ListNotice(third.list))
	for _, r := range []*Register{late, emptied} {
		if catchUp(r); !errors.Is(r.Take(stolen, second.says(4)), org.ErrOldRoot) || r.Sum() != home.Sum() {
			t.Fatal("a replaced key's notice is taken")
		}
	}
	if open(lateHome).Sum() != home.Sum() || len(home.Notices()) != 5 {
		t.Fatalf("a restart changes the %d notices", len(home.Notices()))
	}
}

func BenchmarkTakingARotation(b *testing.B) {
	for _, users := range []int{120, 120_000} {
		d, key := newDynasty(), org.NewKey()
		admin := must.Get(org.CertifyAdmin(d.roots[0], "sam", org.KeyOf(key)))
		r := must.Get(Open(disk.Dir(b.TempDir()), d.list.Root))
		for i := range users {
			enrolled := org.Statement{Kind: org.Enrolled, Users: []org.Enrollee{{Name: fmt.Sprint("user", i)}}}
			r.add(must.Get(org.DecodeNotice(enrolled.SignAsAdmin(admin, key))), 1)
		}
		before, rotation := r.authority, []held{{Notice: must.Get(org.ParseNotice(d.next(admin.ID()).upholds(nil)))}}
		for _, late := range []bool{false, true} {
			b.Run(fmt.Sprintf("users=%d/late=%t", users, late), func(b *testing.B) {
				for b.Loop() {
					if r.authority = before; late {
						r.add(must.Get(org.DecodeNotice(d.says(1))), 1)
					}
					r.follow(rotation)
				}
			})
		}
	}
}
