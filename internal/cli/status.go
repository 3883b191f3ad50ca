package cli

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"lockbox/internal/api"
	"lockbox/internal/text"
)

type statusCmd struct{}

func (statusCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	s, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return e.result(s, func() {
		e.printf("%s\n", verdict(s))
		if s.State != "member" && s.State != "catching-up" {
			e.table(nil, [][]string{{"Device", fmt.Sprintf("%s (%s)", s.Name, text.ShortID(s.Device))}, {"Epoch", s.Epoch}})
			return
		}
		peers := fmt.Sprintf("%d, with %d of the others online", len(s.Members), s.PeersOnline)
		if s.PeersOnline == 0 && len(s.Members) > 1 {
			peers += "; last heard from one " + text.Ago(s.LastHeard, time.Now())
		}
		rows := [][]string{
			{"Device", fmt.Sprintf("%s (%s), %s", s.Name, text.ShortID(s.Device), s.State)},
			{"Members", peers},
			{"Files", fmt.Sprintf("%d, with %d on fewer than two devices", s.Files, s.Unsynced)},
			{"Traffic", fmt.Sprintf("%s sent, %s received", text.Bytes(s.BytesSent), text.Bytes(s.BytesReceived))},
			{"Epoch", s.Epoch},
		}
		if s.HubConnected {
			rows = append(rows, []string{"Hub", "connected"})
		} else if s.HubError != "" {
			rows = append(rows, []string{"Hub", "not connected: " + s.HubError})
		}
		if s.Incoming > 0 {
			rows = append(rows, []string{"Fetching", text.Count(s.Incoming, "version")})
		}
		if s.DiskFull {
			rows = append(rows, []string{"Disk", "full: nothing new is saved or fetched until you free some space"})
		}
		if s.StaleEnvelopes > 0 {
			rows = append(rows, []string{"Rewrapping", text.Count(s.StaleEnvelopes, "version") + " to go"})
		}
		if s.Conflicts > 0 {
			rows = append(rows, []string{"Conflicts", strconv.Itoa(s.Conflicts) + ": see `lockbox conflicts`"})
		}
		e.table(nil, rows)
	})
}

// verdict answers "is it safe to close the lid?".
func verdict(s api.Status) string {
	unsynced := "Not synced: " + text.Count(s.Unsynced, "file") + " only on this device."
	if s.Unsynced == 0 {
		unsynced = "Not synced: " + text.Count(s.UnsyncedChanges, "change") + " only on this device."
	}
	switch {
	case s.State == "catching-up":
		return "Catching up: this device does not have the whole folder yet."
	case s.State != "member":
		return "This device is out of its circle (" + s.State + "). Its files are kept: see `lockbox join` and `lockbox export`."
	case s.Files == 0 && s.UnsyncedChanges == 0 && s.Unsynced == 0:
		return "Safe to close the lid: the folder is empty."
	case s.Unsynced == 0 && s.UnsyncedChanges == 0:
		return "Safe to close the lid: every file is on at least two devices."
	case len(s.Members) == 1:
		return unsynced + " Add a second with `lockbox invite`."
	case s.PeersOnline == 0:
		return unsynced + " No other is reachable: `lockbox doctor` says why."
	}
	return unsynced + " `lockbox sync` waits until that is done."
}
