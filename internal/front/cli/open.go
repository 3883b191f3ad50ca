package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pkg/browser"
	"golang.org/x/term"

	"lockbox/internal/front/web"
)

// quietPeriod without a request ends the launcher. A hidden tab may call only once a minute.
const quietPeriod = 10 * time.Minute

// openCmd is the launcher. Its flags are for a device that the page starts.
type openCmd struct{ upFlags }

func (c *openCmd) Run(ctx context.Context, e *env) error {
	e.hadPhrase = true
	machine, home, err := e.homes(c.upFlags)
	if err != nil {
		return err
	}
	visits := web.Watch(web.Desk(machine, home))
	server, err := web.Listen("127.0.0.1:0", visits)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx); stop() }()
	go func() { visits.AwaitQuiet(ctx, quietPeriod); stop() }()
	if e.json {
		err = e.result(map[string]string{"url": server.URL()}, nil)
	} else {
		err = e.browse(ctx, server.URL(), visits.First())
	}
	if err != nil {
		return err
	}
	return <-served
}

// browse returns once the user's browser has arrived at a secret address.
//
// Every user can read a command line, so the browser is given a private file that leads there.
// That is not hidden, nor in the temporary directory, since a browser from a snap reads neither.
func (e *env) browse(ctx context.Context, url string, arrived <-chan struct{}) error {
	out, ok := e.stdout.(*os.File)
	printed := ok && term.IsTerminal(int(out.Fd())) // A desktop sends any other output to its log.
	if printed {
		e.printf("Opening Lockbox in your browser. If none appears, open this, and keep it to yourself:\n%s", url)
	}
	user, err := os.UserHomeDir()
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(user, "lockbox-*.html")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = fmt.Fprintf(file, `<!doctype html><title>Lockbox</title><meta http-equiv="refresh" content="0;url=%[1]s"><a href="%[1]s">Open Lockbox</a>`, url)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	failed := make(chan error, 1)
	browser.Stdout, browser.Stderr = nil, nil
	go func() { // It may last as long as the browser does, and then ends with the process.
		if err := browser.OpenURL(file.Name()); err != nil && !printed {
			failed <- fmt.Errorf("no browser could be opened, so run this in a terminal, where it prints the address: %w", err)
		}
	}()
	select {
	case err = <-failed:
	case <-arrived:
	case <-ctx.Done():
	}
	return err
}
