package stage

import (
	"os"
	"testing"

	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
)

func TestLayoutSpreadsEachCircle(t *testing.T) {
	data, err := os.ReadFile("../../workloads/office-day.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := plan.Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	p, setting := plan.New(w), Setting{Hosts: make([]string, 12), Hubs: 3, HubsApart: true, PerProcess: 40}
	l := NewLayout(p, setting)
	taken := map[[2]int]bool{} // by circle and shard
	for shard := range setting.Hosts {
		for process, parties := range l.Parties(shard) {
			if len(parties) == 0 || len(parties) > setting.PerProcess {
				t.Errorf("process %d of shard %d has %d parties", process, shard, len(parties))
			}
			for _, party := range parties {
				seat, _ := l.Seat(party)
				place := [2]int{int(party.Circle), shard}
				if seat != (Seat{int32(shard), int32(process)}) || party.IsDevice() == (shard < setting.Hubs) || taken[place] {
					t.Errorf("%v is misplaced on shard %d", party, shard)
				}
				taken[place] = true
			}
		}
	}
	want := setting.Hubs
	for _, c := range p.Circles {
		want += c.Devices
	}
	if _, seated := l.Seat(faultnet.Device(0, plan.MaxDevices)); seated || len(taken) != want {
		t.Errorf("%d parties are seated, not %d", len(taken), want)
	}
}
