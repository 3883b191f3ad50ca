package report

import (
	"strings"
	"time"

	"lockbox/test/lab/record"
)

// Usage is what the run's processes needed during the load. The devices' part
// includes the generator's own.
type Usage struct {
	// DeviceMemory is the processes' peak memory, divided among their devices.
	DeviceMemory float64 `json:"device_kib"`
	DeviceCores  float64 `json:"all_devices_cores"`
	// The hubs' figures are those of the hub that needed most.
	HubMemory  float64 `json:"hub_mib"`
	HubCores   float64 `json:"hub_cores"`
	HubDevices int     `json:"hub_devices"`
}

// tally follows one process. Its CPU time starts again when it is restarted.
type tally struct {
	memory    int64
	devices   int
	cpu, last time.Duration
}

func usage(shards []*record.Shard, end time.Duration) Usage {
	var u Usage
	var memory, devices float64
	for _, shard := range shards {
		for process, t := range tallies(shard, end) {
			cores := t.cpu.Seconds() / max(end, time.Second).Seconds()
			if strings.HasPrefix(process, record.HubProcess) {
				u.HubMemory = max(u.HubMemory, float64(t.memory>>20))
				u.HubCores = max(u.HubCores, cores)
				u.HubDevices = max(u.HubDevices, t.devices)
				continue
			}
			u.DeviceCores += cores
			memory += float64(t.memory >> 10)
			devices += float64(t.devices)
		}
	}
	u.DeviceMemory = memory / max(devices, 1)
	return u
}

func tallies(shard *record.Shard, end time.Duration) map[string]*tally {
	all := map[string]*tally{}
	for _, e := range shard.Events {
		if e.Usage == nil || e.At < 0 || e.At > end {
			continue
		}
		t := all[e.Usage.Process]
		if t == nil {
			t = &tally{last: e.Usage.CPU}
			all[e.Usage.Process] = t
		}
		t.memory, t.devices = max(t.memory, e.Usage.Memory), max(t.devices, e.Usage.Devices)
		t.cpu, t.last = t.cpu+max(0, e.Usage.CPU-t.last), e.Usage.CPU
	}
	return all
}
