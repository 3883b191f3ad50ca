package api

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
)

// Serving reports whether the device is an unlocked member of its circle.
func (s Status) Serving() bool { return s.State == "member" || s.State == "catching-up" }

// Headline and Reason give the verdict as a title and the sentences under it.
func (s Status) Headline() string {
	switch {
	case s.Paused && s.Safe:
		return "Paused, and safe to close the lid"
	case s.Paused && s.Serving():
		return "Paused, and not yet safe to close the lid"
	case s.Safe:
		return "Safe to close the lid"
	case s.State == "catching-up":
		return "Catching up"
	case s.Serving():
		return "Keep the lid open"
	case strings.HasPrefix(s.State, "lock"):
		return "This device is locked"
	}
	return "This device is out of its circle"
}

// Reason goes with Headline.
func (s Status) Reason() string {
	if _, reason, ok := strings.Cut(s.Verdict, ": "); ok && s.Serving() {
		return strings.ToUpper(reason[:1]) + reason[1:]
	}
	return s.Verdict
}

// Unsaid returns those of some sentences that the verdict does not repeat.
func (s Status) Unsaid(sentences []string) []string {
	return slices.DeleteFunc(slices.Clone(sentences), func(sentence string) bool { return strings.Contains(s.Verdict, sentence) })
}

// Facts returns the rest of the status in words, each a label and a value. The command
// and the page both show them. The values are not yet safe to print.
func (s Status) Facts(now time.Time) [][]string {
	if !s.Serving() {
		return [][]string{{"Device", fmt.Sprintf("%s (%s)", s.Name, text.ShortID(s.Device))}, {"Epoch", s.Epoch}}
	}
	peers := fmt.Sprintf("%d, with %d of the others online", len(s.Members), s.PeersOnline)
	if s.Paused {
		peers = strconv.Itoa(len(s.Members))
	} else if s.PeersOnline == 0 && !s.LastHeard.IsZero() {
		peers += "; last heard from one " + text.Ago(s.LastHeard, now)
	}
	rows := [][]string{
		{"Device", fmt.Sprintf("%s (%s), %s", s.Name, text.ShortID(s.Device), s.State)},
		{"Members", peers},
		{"Files", fmt.Sprintf("%d, with %d on fewer than two devices", s.Files, s.Unsynced+s.AbsentUnsynced)},
		{"Here", s.whatIsHere()},
		{"Traffic", fmt.Sprintf("%s sent, %s received", text.Bytes(s.BytesSent), text.Bytes(s.BytesReceived))},
		{"Epoch", s.Epoch},
	}
	if s.UploadLimit > 0 || s.DownloadLimit > 0 {
		rows = append(rows, []string{"Limits", s.Limits()})
	}
	if s.HubConnected {
		rows = append(rows, []string{"Hub", "connected"})
	} else if s.HubError != "" {
		rows = append(rows, []string{"Hub", "not connected: " + s.HubError})
	}
	if s.Depot == DepotFull { // It may be empty, and too small for a file.
		s.Depot = "no room for all that waits"
	}
	if s.Depot != "" && s.Deposited > 0 {
		rows = append(rows, []string{"Depot", s.Depot + "; it holds " + text.Count(s.Deposited, "file") + " that no other device is known to have"})
	} else if s.Depot != "" {
		rows = append(rows, []string{"Depot", s.Depot})
	}
	if s.Rescue != nil {
		rows = append(rows, []string{"Rescue", s.Rescue.String()})
	}
	if s.Rescue != nil && s.Rescue.Works && s.Rescue.Why != "" {
		rows = append(rows, []string{"Standby", "should be replaced, since " + s.Rescue.Why})
	}
	if s.Unlock == org.UnlockHub && s.OfflineUntil.IsZero() {
		rows = append(rows, []string{"Unlocking", "needs the hubs"})
	} else if s.Unlock == org.UnlockHub {
		rows = append(rows, []string{"Unlocking", "needs no hub until " + text.Time(s.OfflineUntil.Local())})
	}
	if s.Ignored > 0 {
		rows = append(rows, []string{"Ignored", text.Count(s.Ignored, "file") + " on this device alone"})
	}
	rows = append(rows, s.Headway()...)
	if s.Fetching == nil && s.Incoming > 0 {
		rows = append(rows, []string{"Fetching", text.Count(s.Incoming, "version")})
	}
	if s.StaleEnvelopes > 0 {
		rows = append(rows, []string{"Rewrapping", text.Count(s.StaleEnvelopes, "version") + " to go"})
	}
	if s.Conflicts > 0 {
		rows = append(rows, []string{"Conflicts", strconv.Itoa(s.Conflicts) + ": see `lockbox conflicts`"})
	}
	if n := len(s.AwaitedSides); n > 0 {
		rows = append(rows, []string{"Not shown", text.Count(n, "conflict") + " with a side that is not all here: see `lockbox conflicts`"})
	}
	return rows
}

func (s Status) whatIsHere() string {
	files := "all of them"
	if s.Absent > 0 {
		files = fmt.Sprintf("all but %d, which are fetched when read", s.Absent)
	}
	if s.CacheSize > 0 {
		return fmt.Sprintf("%s; %s stored, with a cache of %s", files, text.Bytes(s.Stored), text.Bytes(s.CacheSize))
	}
	return fmt.Sprintf("%s; %s stored", files, text.Bytes(s.Stored))
}
