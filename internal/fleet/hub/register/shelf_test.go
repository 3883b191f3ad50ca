package register

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// A long list is saved at once. Release 0.4.0 wrote it as one file, which the library's own limits refuse.
func TestAVeryLongBatchIsReadBack(t *testing.T) {
	root := org.NewKey()
	notice := func(name string) []byte {
		return org.CertNotice(must.Get(org.CertifyAdmin(root, name, org.KeyOf(org.NewKey()))))
	}
	long := append(slices.Repeat([][]byte{{}}, 140_000), notice("sam"))

	home := disk.Dir(t.TempDir())
	r := must.Get(Open(home, org.KeyOf(root)))
	r.unsaved = long
	must.Get(0, r.Save())
	for _, name := range must.Get(home.List(shelfDir)) {
		if err := cbor.Unmarshal(must.Get(disk.ReadFile(home, shelfDir+"/"+name)), &batch{}); err != nil {
			t.Errorf("an earlier release would pass over a file: %v", err)
		}
	}
	must.Get(0, r.shelf.write(batch{Notices: append(long[:140_000], notice("kim"))}))
	if admins := must.Get(Open(home, org.KeyOf(root))).Admins(); len(admins) != 2 {
		t.Errorf("%d of 2 notices are read back", len(admins))
	}
}

func TestAnUndamagedFileThatCannotBeDecodedIsNotPassedOver(t *testing.T) {
	home, data := disk.Dir(t.TempDir()), []byte("no batch")
	must.Get(Open(home, org.Key{}))
	must.Get(0, disk.WriteFile(home, shelfDir+"/"+fileName(data), data))
	if _, err := Open(home, org.Key{}); err == nil {
		t.Error("the register opens without it")
	}
}
