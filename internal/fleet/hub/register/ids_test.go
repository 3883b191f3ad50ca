package register

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/rules/org"
)

func TestIDsThatAreMergedAreThoseThatWouldBeSorted(t *testing.T) {
	r, all := &Register{contents: newContents()}, []org.NoticeID{}
	for step := range 3 * sumsKept {
		before, earlier := r.index()
		for range rand.N(4) {
			all = append(all, org.IDOfNotice(fmt.Append(nil, len(all))))
			r.add(&org.Notice{List: &org.HubList{}, ID: all[len(all)-1]}, 0)
		}
		var want []byte
		for _, id := range slices.SortedFunc(slices.Values(all), func(a, b org.NoticeID) int { return bytes.Compare(a[:], b[:]) }) {
			want = append(want, id[:]...)
		}
		if got, sum := r.index(); !bytes.Equal(got, want) || sum != org.IDOfNotice(want) || !r.Includes(earlier) || r.Includes(org.NoticeID{1}) {
			t.Fatalf("step %d has left another index", step)
		}
		gone, added := differ(before, want)
		back, none := differ(want, before)
		if news := all[len(before)/idSize:]; len(gone)+len(none) > 0 || len(added) != len(news) || !slices.Equal(added, back) ||
			slices.ContainsFunc(added, func(id org.NoticeID) bool { return !slices.Contains(news, id) }) {
			t.Fatalf("step %d adds %v, and the lists differ by %v and %v", step, news, gone, added)
		}
	}
}

// BenchmarkSumAfterANotice times how long each new notice keeps the register from its readers.
func BenchmarkSumAfterANotice(b *testing.B) {
	for _, notices := range []int{6000, 60_000} {
		b.Run(fmt.Sprint("notices=", notices), func(b *testing.B) {
			r := &Register{contents: newContents()}
			add := func() {
				r.add(&org.Notice{List: &org.HubList{}, ID: org.IDOfNotice(fmt.Append(nil, len(r.notices)))}, 0)
			}
			for range notices {
				add()
			}
			r.Sum()
			for b.Loop() {
				add()
				r.Sum()
			}
		})
	}
}
