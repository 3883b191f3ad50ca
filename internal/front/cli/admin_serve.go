package cli

import (
	"context"
	"log/slog"
	"net"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/adminapi"
)

type adminServeCmd struct {
	Listen  string `default:"127.0.0.1:7743" placeholder:"ADDR" help:"The address to serve on. Default: 127.0.0.1:7743."`
	TLSCert string `name:"tls-cert" required:"" placeholder:"FILE" help:"The server's certificate chain, in PEM. A renewed one is picked up without a restart."`
	TLSKey  string `name:"tls-key" required:"" placeholder:"FILE" help:"Its private key, in PEM."`
	signOnFlags
	directoryFlags
}

// serving is what each part of `admin serve` works with.
type serving struct {
	*adminapi.Server
	admin *admin.Admin // connected
	home  string
	log   *slog.Logger
}

// parts each add their routes and jobs. If one fails, nothing is served.
func (c *adminServeCmd) parts() []func(context.Context, serving) error {
	return []func(context.Context, serving) error{
		c.mountActions,
		c.mountSignOn,
		c.mountDirectory,
	}
}

func (c *adminServeCmd) Run(ctx context.Context, e *env) error {
	cert, err := adminapi.LoadCertificate(c.TLSCert, c.TLSKey)
	if err != nil {
		return usageError(err)
	}
	home, err := e.home(adminRole)
	if err != nil {
		return err
	}
	return e.withAdmin(admin.Open, func(a *admin.Admin) error {
		listener, err := net.Listen("tcp", c.Listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		a.Connect()
		log := new(hubCmd).logger(e)
		s := serving{adminapi.NewServer(adminapi.TokensIn(home), log), a, home, log}
		for _, mount := range c.parts() {
			if err := mount(ctx, s); err != nil {
				return err
			}
		}
		log.Info("listening", "url", "https://"+listener.Addr().String())
		return s.Serve(ctx, listener, cert)
	})
}

func (*adminServeCmd) mountActions(_ context.Context, s serving) error {
	return s.MountActions(s.admin)
}
