package bench

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"
)

func TestCompareNoticesAnyDifference(t *testing.T) {
	s := &session{}
	for _, size := range []int{0, 1, smallSize, 256 << 10, 256<<10 + 1} {
		f := s.newFile("f", size)
		content, _ := io.ReadAll(f.open())
		if err := f.compare(bytes.NewReader(content)); err != nil || len(content) != size {
			t.Fatalf("%d bytes of %d: %v", len(content), size, err)
		}
		wrong := map[string]io.Reader{"longer": io.MultiReader(f.open(), strings.NewReader("x"))}
		if size > 0 {
			content[size-1]++
			wrong["changed"], wrong["shorter"] = bytes.NewReader(content), io.LimitReader(f.open(), f.size-1)
		}
		for how, r := range wrong {
			if f.compare(r) == nil {
				t.Errorf("%d bytes: a %s copy passed", size, how)
			}
		}
	}
}

func TestFailedRowShowsNoFigures(t *testing.T) {
	r := newReport(Options{Scale: 1})
	fast, slow := &Figure{Row: "small", Lockbox: 1, Syncthing: 20}, &Figure{Row: "small", Lockbox: 1.1, Syncthing: 20}
	fast.timesBetter(20)
	slow.timesBetter(20)
	r.add("small", []*Figure{fast, slow}, nil)
	r.add("large", []*Figure{{Row: "large", Name: "unchecked"}}, io.ErrUnexpectedEOF)
	var table strings.Builder
	if err := r.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	if out := table.String(); !*fast.Met || *slow.Met || strings.Contains(out, "unchecked") || !strings.Contains(out, "large FAILED") {
		t.Errorf("table:\n%s", out)
	}
}

func TestPercentileIsNearestRank(t *testing.T) {
	var w waits
	for i := range 200 {
		w = append(w, time.Duration(200-i)*time.Millisecond)
	}
	if p50, p99, worst := w.percentile(50), w.percentile(99), w.percentile(100); p50 != 100 || p99 != 198 || worst != 200 {
		t.Errorf("got %v, %v and %v", p50, p99, worst)
	}
}
