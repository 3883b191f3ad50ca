package record

import (
	"bytes"
	"os"
	"testing"

	"lockbox/test/lab/plan"
)

func sample(t testing.TB) []byte {
	data, err := os.ReadFile("../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := plan.Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	var lines []byte
	for _, e := range []Event{
		{Kind: Opened, Run: &Run{Version: Version, Workload: w, Shards: 1}},
		{Kind: Logged, At: 7, Log: &Log{Members: map[Hash]int{1<<64 - 1: 3}}},
		{Kind: Closed, At: 9},
	} {
		lines = append(lines, e.Line()...)
	}
	return lines
}

func TestReadShard(t *testing.T) {
	whole := sample(t)
	s, err := ReadShard(bytes.NewReader(whole))
	if err != nil || !s.Whole || s.Events[0].Log.Members[1<<64-1] != 3 {
		t.Fatalf("a whole record gave %+v, %v", s, err)
	}
	if s, err := ReadShard(bytes.NewReader(whole[:len(whole)-5])); err != nil || s.Whole || s.Last != 7 {
		t.Errorf("a record cut in its last line gave %+v, %v", s, err)
	}
	if _, err := ReadShard(bytes.NewReader(bytes.Replace(whole, []byte(`"version":2`), []byte(`"version":3`), 1))); err == nil {
		t.Error("a newer record was read")
	}
}

func FuzzReadShard(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := ReadShard(bytes.NewReader(data)); err == nil && s.Workload.Validate() != nil {
			t.Error("accepted a record of an invalid workload")
		}
	})
}
