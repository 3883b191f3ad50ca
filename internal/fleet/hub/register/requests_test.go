package register

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

func BenchmarkSecondedAmong120000Requests(b *testing.B) {
	r, now := &Register{contents: newContents()}, time.Now()
	desk, sam := &org.Cert{Role: org.Helpdesk, Name: "desk"}, &org.Cert{Role: org.Admin, Name: "sam", Key: org.Key{1}}
	for i := range int64(120_000) {
		id := org.IDOfNotice(fmt.Append(nil, i))
		r.lists.add(&org.Notice{ID: id, Admin: desk, Statement: org.Statement{Kind: org.Requested, Time: now.Unix() + i, Users: []org.Enrollee{{Name: fmt.Sprint(i)}}}})
		r.lists.add(&org.Notice{Admin: sam, Statement: org.Statement{Kind: org.Approved, Request: id}})
	}
	for b.Loop() {
		if !r.Seconded(sam.Key, wire.RemovalOf(org.Enrollee{Name: "7"}), now) {
			b.Fatal("the approval does not count")
		}
	}
}
