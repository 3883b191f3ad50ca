package cli

import (
	"context"
	"fmt"
	"net/http"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/internal/front/web"
)

type pageFlags struct {
	Listen string `default:"127.0.0.1:0" placeholder:"ADDR" help:"A loopback address to serve on. Default: any free port."`
}

// serve prints the address, and leaves opening it to the user: a browser's
// command line would show the token to everyone on the machine.
func (f pageFlags) serve(ctx context.Context, e *env, site http.Handler) error {
	server, err := web.Listen(f.Listen, site)
	if err != nil {
		return usageError(err)
	}
	if err := e.result(map[string]string{"url": server.URL()}, func() { e.printf("%s", server.URL()) }); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(e.serverLog(), "Open that address in a browser on this machine, and keep it to yourself. Ctrl-C closes the page.")
	return server.Serve(ctx)
}

type uiCmd struct{ pageFlags }

func (c *uiCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	e.hadPhrase = true // A browser with no scripts sends it unsealed.
	if _, err := client.Status(ctx); err != nil {
		return err
	}
	_, home, err := e.homes(upFlags{})
	if err != nil {
		return err
	}
	return c.serve(ctx, e, web.UI(home))
}

type adminConsoleCmd struct{ pageFlags }

func (c *adminConsoleCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		a.Connect()
		return c.serve(ctx, e, web.Console(a))
	})
}
