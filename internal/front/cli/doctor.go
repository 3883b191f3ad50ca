package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/doctor"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/mesh"
	"lockbox/internal/storage/identity"
)

type doctorCmd struct {
	Mount *string `placeholder:"DIR" help:"Instead, try real work on the mounted folder, in a new directory here that is then removed."`
}

func (c doctorCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if c.Mount != nil {
		return tryMount(ctx, e, *c.Mount)
	}
	home, err := e.home(deviceRole)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(home, identity.KeysFile)); err != nil {
		return fmt.Errorf("%s: %w", home, device.ErrNoDevice)
	}
	book, bookErr := mesh.Remembered(disk.Dir(home))
	hubs, hubsErr := device.Hubs(disk.Dir(home))
	if adopted, _ := device.Adoption(disk.Dir(home)); hubs == nil { // The device reports a damaged one.
		hubs = adopted.List()
	}
	report, err := whatDeviceKnows(ctx, client, book)
	if err := errors.Join(bookErr, hubsErr, err); err != nil {
		return err
	}
	report.Examine(ctx, link.Internet{}, book, hubs)
	if err := e.result(report, func() { printExamination(e, report) }); err != nil || report.Healthy {
		return err
	}
	if len(report.Problems) > 0 {
		return errors.New("something is wrong, as listed above")
	}
	return errors.New("not everything can be reached")
}

// whatDeviceKnows asks the running device. Without one, or if it is locked, the remembered peers
// stand in for the members.
func whatDeviceKnows(ctx context.Context, client *api.Client, book mesh.Book) (*doctor.Report, error) {
	report := &doctor.Report{Addresses: []string{}, Peers: []doctor.Peer{}}
	status, err := client.Status(ctx)
	if err == nil && status.State == doctor.Locked {
		report.State, report.Problems = status.State, []string{status.Verdict}
	}
	if errors.Is(err, api.ErrNotRunning) || report.State == doctor.Locked {
		for _, id := range slices.SortedFunc(maps.Keys(book), circle.Compare) {
			report.Peers = append(report.Peers, doctor.Peer{Key: id, ID: id.String(), Name: text.ShortID(id.String())})
		}
		return report, nil
	}
	if err != nil {
		return nil, err
	}
	report.Running, report.State, report.Addresses, report.HubConnected = true, status.State, status.Addresses, status.HubConnected
	report.Problems, report.Depot = status.Problems, status.Depot
	devices, err := client.Devices(ctx)
	for _, d := range devices {
		if key, _ := hex.DecodeString(d.ID); d.State == "member" && !d.Self && len(key) == len(circle.DeviceID{}) {
			report.Peers = append(report.Peers, doctor.Peer{Key: circle.DeviceID(key), ID: d.ID, Name: d.Label, Online: d.Online, Relayed: d.Relayed})
		}
	}
	return report, err
}

func printExamination(e *env, r *doctor.Report) {
	if r.Running {
		e.printf("This device listens on %s.", strings.Join(r.Addresses, ", "))
	}
	for _, p := range r.Peers {
		e.printf("\n%s: %s", p.Name, p.Verdict)
		if !p.Online || p.Relayed {
			for _, probe := range p.Probes {
				e.printf("  %s: %s", probe.Address, probe.Detail)
			}
		}
	}
	if r.Proxy != "" {
		e.printf("\nHubs, through the proxy %s or else directly", text.Safe(r.Proxy))
	} else if len(r.Hubs) > 0 {
		e.printf("\nHubs")
	}
	for _, probe := range r.Hubs {
		e.printf("  %s: %s", probe.Address, probe.Detail)
	}
	if r.HubConnected && r.Depot == api.DepotUnreachable { // That may be an admin's choice, so it is no problem.
		e.printf("\nA hub is connected, but no depot answers: the hubs run an older Lockbox or with --depot off, are refilling, or cannot reach their store.")
	}
	for _, problem := range r.Problems {
		e.printf("\n%s", problem)
	}
	if r.Healthy {
		e.printf("\nNothing is wrong.")
	}
}
