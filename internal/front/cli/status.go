package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/org"
)

type statusCmd struct{}

func whatIsHere(s api.Status) string {
	files := "all of them"
	if s.Absent > 0 {
		files = fmt.Sprintf("all but %d, which are fetched when read", s.Absent)
	}
	if s.CacheSize > 0 {
		return fmt.Sprintf("%s; %s stored, with a cache of %s", files, text.Bytes(s.Stored), text.Bytes(s.CacheSize))
	}
	return fmt.Sprintf("%s; %s stored", files, text.Bytes(s.Stored))
}

func (statusCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	s, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return e.result(s, func() {
		e.printf("%s\n", s.Verdict)
		if s.State != "member" && s.State != "catching-up" {
			e.table(nil, [][]string{{"Device", fmt.Sprintf("%s (%s)", s.Name, text.ShortID(s.Device))}, {"Epoch", s.Epoch}})
			return
		}
		peers := fmt.Sprintf("%d, with %d of the others online", len(s.Members), s.PeersOnline)
		if s.PeersOnline == 0 && !s.LastHeard.IsZero() {
			peers += "; last heard from one " + text.Ago(s.LastHeard, time.Now())
		}
		rows := [][]string{
			{"Device", fmt.Sprintf("%s (%s), %s", s.Name, text.ShortID(s.Device), s.State)},
			{"Members", peers},
			{"Files", fmt.Sprintf("%d, with %d on fewer than two devices", s.Files, s.Unsynced+s.AbsentUnsynced)},
			{"Here", whatIsHere(s)},
			{"Traffic", fmt.Sprintf("%s sent, %s received", text.Bytes(s.BytesSent), text.Bytes(s.BytesReceived))},
			{"Epoch", s.Epoch},
		}
		if s.HubConnected {
			rows = append(rows, []string{"Hub", "connected"})
		} else if s.HubError != "" {
			rows = append(rows, []string{"Hub", "not connected: " + s.HubError})
		}
		if s.Unlock == org.UnlockHub && s.OfflineUntil.IsZero() {
			rows = append(rows, []string{"Unlocking", "needs the hubs"})
		} else if s.Unlock == org.UnlockHub {
			rows = append(rows, []string{"Unlocking", "needs no hub until " + text.Time(s.OfflineUntil.Local())})
		}
		if s.Ignored > 0 {
			rows = append(rows, []string{"Ignored", text.Count(s.Ignored, "file") + " on this device alone"})
		}
		if s.Incoming > 0 {
			rows = append(rows, []string{"Fetching", text.Count(s.Incoming, "version")})
		}
		if s.StaleEnvelopes > 0 {
			rows = append(rows, []string{"Rewrapping", text.Count(s.StaleEnvelopes, "version") + " to go"})
		}
		if s.Conflicts > 0 {
			rows = append(rows, []string{"Conflicts", strconv.Itoa(s.Conflicts) + ": see `lockbox conflicts`"})
		}
		e.table(nil, rows)
		for _, sentence := range slices.Concat(s.Problems, s.Notes) {
			if !strings.Contains(s.Verdict, sentence) {
				e.printf("\n%s", sentence)
			}
		}
	})
}
