package register

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// BenchmarkOpen is what 400,000 users add to each of an admin's commands.
func BenchmarkOpen(b *testing.B) {
	root, key, home := org.NewKey(), org.NewKey(), b.TempDir()
	cert := must.Get(org.CertifyAdmin(root, "sam", org.KeyOf(key)))
	must.Get(Open(disk.Dir(home), cert.Root))
	for i := range 6250 {
		s := org.Statement{Kind: org.Enrolled}
		for j := range 64 {
			s.Users = append(s.Users, org.Enrollee{Name: fmt.Sprintf("user%d.%d@example.com", i, j)})
		}
		data := must.Get(cbor.Marshal(batch{Notices: [][]byte{s.SignAsAdmin(cert, key)}}))
		must.Get(0, os.WriteFile(filepath.Join(home, shelfDir, fileName(data)), data, 0o600))
	}
	b.ReportAllocs()
	for b.Loop() {
		must.Get(Open(disk.Dir(home), cert.Root))
	}
}
