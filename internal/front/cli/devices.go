package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type devicesCmd struct{}

func (devicesCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	devices, err := client.Devices(ctx)
	if err != nil {
		return err
	}
	return e.result(devices, func() {
		rows := make([][]string, len(devices))
		for i, d := range devices {
			note := d.Reason
			switch {
			case d.Self:
				note = "this device"
			case d.Relayed:
				note = "online, through a hub"
			case d.Online:
				note = "online"
			case !d.LastHeard.IsZero():
				note = "offline, last heard from " + text.Ago(d.LastHeard, time.Now())
			case d.State == "member":
				note = "offline"
			}
			if d.Paused {
				note += ", paused"
			} else if d.Metered {
				note += ", metered"
			}
			rows[i] = []string{d.Name, text.ShortID(d.ID), d.State, note}
		}
		e.table([]string{"NAME", "ID", "STATE"}, rows)
	})
}

// namesOf lists the devices with the given ids.
func namesOf(ids []string, devices []api.Device) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = text.ShortID(id)
		if at := slices.IndexFunc(devices, func(d api.Device) bool { return d.ID == id }); at >= 0 {
			names[i] = devices[at].Name
		}
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

type logCmd struct{}

func (logCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	records, err := client.Log(ctx)
	if err != nil {
		return err
	}
	return e.result(records, func() {
		rows := make([][]string, len(records))
		for i, r := range records {
			rows[i] = []string{text.ShortID(r.ID), r.Kind, r.Name, r.By, namesOf(r.Parents, nil)}
		}
		e.table([]string{"RECORD", "KIND", "DEVICE", "BY", "AFTER"}, rows)
	})
}
