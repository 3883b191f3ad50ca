package cli

import (
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalSpread is how much later than its producer this process may get a signal that is sent to both.
const signalSpread = 25 * time.Millisecond

var errInterrupted = errors.New("interrupted, so nothing was saved")

// A pipedInput is standard input that does not end if this process is interrupted. Ctrl-C kills
// the producer too, and the end of what that wrote looks like any other.
type pipedInput struct {
	file    *os.File
	signals chan os.Signal
	end     error
}

// wholeInput returns a reader of file, and a function to call when done with it.
func wholeInput(file *os.File) (io.Reader, func()) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, func() {}
	}
	in := &pipedInput{file: file, signals: make(chan os.Signal, 1)}
	signal.Notify(in.signals, os.Interrupt, syscall.SIGTERM)
	return in, func() { signal.Stop(in.signals) }
}

func (in *pipedInput) Read(p []byte) (int, error) {
	if in.end != nil {
		return 0, in.end
	}
	n, err := in.file.Read(p)
	if errors.Is(err, io.EOF) {
		time.Sleep(signalSpread)
		takePendingSignals()
		signal.Stop(in.signals) // It waits for a signal that is being handed over.
		if len(in.signals) > 0 {
			err = errInterrupted
		}
		in.end = err
	}
	return n, err
}
