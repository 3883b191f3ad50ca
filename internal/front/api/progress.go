package api

import (
	"fmt"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/progress"
	"lockbox/internal/shell/device"
)

// longTransfer is the size from which a transfer is worth a line.
const longTransfer = 1 << 20

// A Progress is how far the files that are on their way have come. Its figures are estimates.
type Progress struct {
	Bytes int64 `json:"bytes"`
	Done  int64 `json:"done"`
	// SecondsLeft is at the recent rate. It is left out while nothing moves, and if SittingsLeft is given.
	SecondsLeft int64 `json:"seconds_left,omitempty"`
	// SittingsLeft is how often another device has to be on, in turns with this one, for what the depot does not hold.
	SittingsLeft int `json:"sittings_left,omitempty"`
}

func progressOf(r progress.Reading) *Progress {
	if r.Bytes < longTransfer {
		return nil
	}
	p := &Progress{Bytes: r.Bytes, Done: r.Done, SittingsLeft: r.Sittings}
	if r.Sittings == 0 {
		p.SecondsLeft = int64((r.Left + time.Second - 1) / time.Second)
	}
	return p
}

func (s *Status) addProgress(known device.Status) {
	s.WaitingSince = known.Depot.Waiting.Since
	if len(s.Members) > 1 {
		s.Sending = progressOf(known.Headway.Sending)
	}
	s.Fetching = progressOf(known.Headway.Fetching)
}

// Headway returns the Facts about long transfers.
func (s Status) Headway() (rows [][]string) {
	if s.Sending != nil {
		rows = append(rows, []string{"Sending", s.Sending.String()})
	}
	if s.Fetching != nil {
		rows = append(rows, []string{"Fetching", s.Fetching.String()})
	}
	return rows
}

// Share returns the part that is done, from 0 to 1.
func (p *Progress) Share() float64 { return float64(p.Done) / float64(max(1, p.Bytes)) }

// String gives the share done, and then what Rest does.
func (p *Progress) String() string { return fmt.Sprintf("%d%% of %s", int(100*p.Share()), p.Rest()) }

// Rest gives the total, and the time or sittings that remain.
func (p *Progress) Rest() string {
	total := text.Bytes(p.Bytes)
	switch {
	case p.SittingsLeft > 0:
		return total + "; another device has to be on about " + text.Count(p.SittingsLeft, "more time") + ", in turns with this one, or once together with it"
	case p.SecondsLeft > 0:
		return total + ", about " + roughly(p.SecondsLeft) + " left"
	}
	return total
}

func roughly(seconds int64) string {
	const minute, hour, day = 60, 3600, 86400
	in := func(unit int64, name string) string { return text.Count(int((seconds+unit/2)/unit), name) }
	switch {
	case seconds < 90:
		return in(1, "second")
	case seconds < 90*minute:
		return in(minute, "minute")
	case seconds < 2*day:
		return in(hour, "hour")
	}
	return in(day, "day")
}
