package cli

import (
	"context"
	"errors"
	"net"
	"strings"

	"lockbox/internal/fleet/hub"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/adoption"
)

// personalPort is a personal hub's, unless its address names another.
const personalPort = "7400"

// A personalAddr is where devices dial a personal hub.
type personalAddr string

func (a *personalAddr) UnmarshalText(text []byte) error {
	addr := string(text)
	if host := strings.Trim(addr, "[]"); !strings.Contains(addr, ":") || net.ParseIP(host) != nil {
		addr = net.JoinHostPort(host, personalPort)
	}
	*a = personalAddr(addr)
	return adoption.CheckAddr(addr)
}

// showHubCode says what to type on a device to adopt a personal hub.
func (e *env) showHubCode(p *hub.Personal) error {
	code := p.Code()
	return e.result(map[string]any{"hub": code.Hub.Addr, "code": code.String(), "adopted": p.Claimed()}, func() {
		if p.Claimed() {
			e.printf("This hub serves your circle at %s. On a device that has not heard of it, run:", code.Hub.Addr)
		} else {
			e.printf("This hub is ready. Keep it running, and let TCP and UDP reach %s. Then, on one of your devices, run:", code.Hub.Addr)
		}
		e.printf("\n  lockbox adopt %s\n", code.String())
	})
}

type adoptCmd struct {
	Code string `arg:"" optional:"" help:"What 'lockbox hub --personal' printed."`
	None bool   `help:"Go on without a hub."`
	Yes  bool   `short:"y" help:"Go on though the present hub may hold the last work of a removed device."`
}

// Validate is called by the parser.
func (c *adoptCmd) Validate() (err error) {
	if c.None == (c.Code != "") {
		return errors.New("give the code that `lockbox hub --personal ADDR` printed, or else --none")
	} else if !c.None {
		_, err = adoption.ParseCode(c.Code)
	}
	return err
}

func (c *adoptCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	phrase, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	change, err := client.Adopt(ctx, c.Code, phrase, false)
	if api.HasCode(err, api.CodeLeftWork) {
		e.notef("Warning: %v.", err)
		if err := e.confirm(c.Yes, "Give it up all the same?"); err != nil {
			return err
		}
		change, err = client.Adopt(ctx, c.Code, phrase, true)
	}
	if err != nil {
		return err
	}
	return e.result(change, func() {
		if c.None {
			e.printf("The circle has no hub now.")
		} else {
			e.printf("The circle's hub is %s. It holds only ciphertext, and can neither add nor evict a device.", change.Hub)
		}
		if change.Uncollected {
			e.printf("%s may hold changes that this device lacks. Their authors send them again.", change.Former)
		}
		switch absent := strings.Join(change.Absent, ", "); {
		case absent == "":
		case change.Forwarded:
			e.printf("Not online: %s. Keep %s running until each has been on, and it tells them.", absent, change.Former)
		default:
			e.printf("Not online: %s. Each learns of this when it meets a device that knows. If it may not, run this same command there.", absent)
		}
	})
}
