package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/transfer"
)

// A gauge describes long work now. The fraction done is negative if unknown.
type gauge func(ctx context.Context) (label string, fraction float64)

// showProgress keeps one line of a terminal up to date until stop is called.
// Work that ends quickly shows nothing, and never has its gauge read.
func (e *env) showProgress(ctx context.Context, read gauge) (stop func()) {
	tty, ok := e.stderr.(*os.File)
	if !ok || !term.IsTerminal(int(tty.Fd())) {
		return func() {}
	}
	const clearLine = "\r\x1b[K"
	ctx, cancel := context.WithCancel(ctx)
	var drawing sync.WaitGroup
	drawing.Go(func() {
		tick := time.NewTicker(250 * time.Millisecond)
		defer tick.Stop()
		for erase := ""; ; erase = clearLine {
			select {
			case <-ctx.Done():
				_, _ = fmt.Fprint(tty, erase)
				return
			case <-tick.C:
			}
			line := progressLine(read(ctx))
			if width, _, err := term.GetSize(int(tty.Fd())); err == nil && width > 0 {
				line = line[:min(len(line), width-1)]
			}
			_, _ = fmt.Fprint(tty, clearLine, line)
		}
	})
	return func() {
		cancel()
		drawing.Wait()
	}
}

func progressLine(label string, fraction float64) string {
	const width = 20
	if fraction < 0 {
		return label
	}
	fraction = min(fraction, 1)
	return fmt.Sprintf("[%-*s] %3.0f%%  %s", width, strings.Repeat("=", int(fraction*width)), 100*fraction, label)
}

// copyGauge follows a copy whose size in bytes total can work out. Once all is
// copied it hands over to then, if that is not nil.
func copyGauge(progress *transfer.Progress, total func(context.Context) int64, then gauge) gauge {
	start, size := time.Now(), int64(-1)
	return func(ctx context.Context) (string, float64) {
		if size < 0 {
			size = total(ctx)
		}
		done := progress.Bytes.Load()
		label := fmt.Sprintf("%s, %s, %s/s", text.Count(int(progress.Files.Load()), "file"),
			text.Bytes(done), text.Bytes(int64(float64(done)/time.Since(start).Seconds())))
		switch {
		case size == 0:
			return label, -1
		case done >= size && then != nil:
			return then(ctx)
		}
		return label, float64(done) / float64(size)
	}
}

// syncGauge follows a device that exchanges files with its peers.
func syncGauge(client *api.Client) gauge {
	var first *api.Status
	return func(ctx context.Context) (string, float64) {
		s, err := client.Status(ctx)
		if err != nil {
			return "waiting", -1
		}
		if first == nil {
			first = &s
		}
		traffic := fmt.Sprintf("sent %s, received %s",
			text.Bytes(s.BytesSent-first.BytesSent), text.Bytes(s.BytesReceived-first.BytesReceived))
		switch {
		case s.Sending != nil && (s.PeersOnline > 0 || s.Depot == api.DepotReady || s.Depot == api.DepotFull):
			return "sending " + s.Sending.Rest(), s.Sending.Share()
		case s.Fetching != nil:
			return "fetching " + s.Fetching.Rest(), s.Fetching.Share()
		case s.PeersOnline == 0 && s.Depot == api.DepotReady && s.OnlyHere()+s.Incoming > 0:
			return "with the depot: " + traffic, -1
		case s.PeersOnline == 0:
			return "waiting for another device to come online", -1
		case s.Unsynced > 0 && first.Unsynced > 1:
			return text.Count(s.Unsynced, "file") + " to sync, " + traffic, max(0, 1-float64(s.Unsynced)/float64(first.Unsynced))
		}
		return "syncing: " + traffic, -1
	}
}

// timeGauge shows only that work goes on.
func timeGauge(label string) gauge {
	start := time.Now()
	return func(context.Context) (string, float64) {
		return fmt.Sprintf("%s (%s)", label, time.Since(start).Round(time.Second)), -1
	}
}
