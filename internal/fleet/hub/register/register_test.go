package register

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

func TestOnlyWhatTheOrganisationSignedIsTaken(t *testing.T) {
	root, key, stranger := org.NewKey(), org.NewKey(), org.NewKey()
	admin := must.Get(org.CertifyAdmin(root, "sam", org.KeyOf(key)))
	foreign := must.Get(org.CertifyAdmin(stranger, "sam", org.KeyOf(key)))
	list := must.Get(org.HubList{Org: "Example", Serial: 1}.Sign(root))
	user := must.Get(org.Enrol(rand.Reader, admin, key, "ann", list))
	leaving, relisting := org.Statement{Kind: org.Offboarded, User: "ann"}, org.Statement{Kind: org.Relisted}
	good := leaving.SignAsAdmin(admin, key)
	forged := [][]byte{
		leaving.SignAsAdmin(admin, stranger), leaving.SignAsAdmin(foreign, key), leaving.SignAsAdmin(user.Cert, user.Key),
		relisting.SignAsAdmin(admin, key), relisting.SignAsRoot(list, key), org.CertNotice(user.Cert), org.CertNotice(foreign),
	}
	for i := range good {
		changed := slices.Clone(good)
		changed[i] ^= 1
		forged = append(forged, changed, good[:i])
	}
	r := must.Get(Open(disk.Dir(t.TempDir()), org.KeyOf(root)))
	for i, data := range forged {
		if r.Take(data) == nil || len(r.Notices()) > 0 {
			t.Fatalf("forgery %d was taken", i)
		}
	}
	if err := r.Take(good, org.Statement{Kind: 200}.SignAsRoot(list, root)); err != nil || len(r.Notices()) != 2 {
		t.Fatalf("it holds %d notices, %v", len(r.Notices()), err)
	}
}

func TestADamagedFileCostsOnlyItsOwnNotices(t *testing.T) {
	root, home := org.NewKey(), t.TempDir()
	open := func() *Register { return must.Get(Open(disk.Dir(home), org.KeyOf(root))) }
	var notices [][]byte
	for _, name := range []string{"sam", "kim"} {
		notices = append(notices, org.CertNotice(must.Get(org.CertifyAdmin(root, name, org.KeyOf(org.NewKey())))))
		if err := open().Take(notices...); err != nil {
			t.Fatal(err)
		}
	}
	whole, file := open().Sum(), must.Get(filepath.Glob(filepath.Join(home, shelfDir, "*")))[0]
	data := must.Get(os.ReadFile(file))
	data[len(data)-1] ^= 1
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
	r := open()
	if len(r.Admins()) != 1 {
		t.Fatalf("it has %d admins", len(r.Admins()))
	}
	if err := r.Take(notices...); err != nil || open().Sum() != whole {
		t.Fatalf("taking them again does not mend it: %v", err)
	}
}

func TestARemovalThatLeftNoNoticeOutlastsARestoredRoot(t *testing.T) {
	root := org.NewKey()
	hub := func(addr string) org.Hub { return org.Hub{Addr: addr, Key: org.KeyOf(org.NewKey())} }
	kept, removed, added := hub("kept:1"), hub("removed:1"), hub("added:1")
	list := func(serial uint64, hubs ...org.Hub) *org.HubList {
		return must.Get(org.HubList{Org: "Example", Serial: serial, Hubs: hubs}.Sign(root))
	}
	for _, next := range []*org.HubList{list(2, kept, removed, added), list(3, kept, added)} { // from a restored root, and from a current one
		r := must.Get(Open(disk.Dir(t.TempDir()), org.KeyOf(root)))
		r.Inherit(list(2, kept))
		if err := r.Take(org.Statement{Kind: org.Relisted, Added: []org.Hub{added}}.SignAsRoot(next, root)); err != nil {
			t.Fatal(err)
		}
		amended, _ := r.Amend(next)
		if r.Allows(next) == next.IsHub(removed.Key) || !slices.Equal(amended.Hubs, []org.Hub{kept, added}) {
			t.Errorf("list %d is allowed: %v, and amended to %v", next.Serial, r.Allows(next), amended.Hubs)
		}
	}
}

func TestARestoredRootDoesNotAddBackAHubThatALaterListLacks(t *testing.T) {
	root := org.NewKey()
	kept, removed := org.Hub{Addr: "kept:1", Key: org.KeyOf(org.NewKey())}, org.Hub{Addr: "removed:1", Key: org.KeyOf(org.NewKey())}
	list := func(serial uint64, hubs ...org.Hub) *org.HubList {
		return must.Get(org.HubList{Org: "Example", Serial: serial, Hubs: hubs}.Sign(root))
	}
	r := must.Get(Open(disk.Dir(t.TempDir()), org.KeyOf(root)))
	must.Get(0, r.Take(org.Statement{Kind: org.Relisted, Added: []org.Hub{removed}}.SignAsRoot(list(2, kept, removed), root)))
	r.Note(list(3, kept)) // The notice of that change has been lost.
	must.Get(0, r.Take(org.Statement{Kind: org.Relisted}.SignAsRoot(list(4, kept), root)))
	for _, last := range []*org.HubList{list(3, kept), list(4, kept)} {
		if amended, differs := r.Amend(last); differs || r.Allows(list(5, kept, removed)) {
			t.Errorf("list %d is amended to %v", last.Serial, amended.Hubs)
		}
	}
}
