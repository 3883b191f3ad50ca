package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/adminapi"
	"lockbox/internal/rules/org"
)

type adminTokensCmd struct {
	List   adminTokensListCmd   `cmd:"" default:"1" help:"List the tokens."`
	Add    adminTokensAddCmd    `cmd:"" help:"Make a token, and print it once."`
	Revoke adminTokensRevokeCmd `cmd:"" help:"End a token."`
}

// withTokens unlocks the home, so that only its admin makes tokens.
func (e *env) withTokens(f func(*admin.Admin, *adminapi.Tokens) error) error {
	home, err := e.home(adminRole)
	if err != nil {
		return err
	}
	return e.withAdmin(admin.Open, func(a *admin.Admin) error { return f(a, adminapi.TokensIn(home)) })
}

type adminTokensListCmd struct{}

func (adminTokensListCmd) Run(ctx context.Context, e *env) error {
	return e.withTokens(func(a *admin.Admin, tokens *adminapi.Tokens) error {
		type listed struct {
			adminapi.Token
			State   string    `json:"state"`
			Expires time.Time `json:"expires,omitzero"`
		}
		tryHubs(ctx, a)
		all, err := tokens.List()
		list, rows := []listed{}, [][]string{}
		for _, t := range all {
			key, state, expires := a.Colleagues.WithKey(t.Key), "active", "never"
			if !t.Revoked.IsZero() || key.Revoked {
				state = "revoked"
			} else if key.Expired {
				state = "expired"
			}
			if !key.Expires.IsZero() {
				expires = key.Expires.Format(time.DateOnly)
			}
			list, rows = append(list, listed{t, state, key.Expires}), append(rows, []string{t.Name, string(t.Role), t.Made.Format(time.DateOnly), expires, state})
		}
		return e.listing(list, err, []string{"TOKEN", "ROLE", "MADE", "EXPIRES", "STATE"}, func() [][]string { return rows })
	})
}

type adminTokensAddCmd struct {
	Name string        `arg:"" help:"The token's name, which its acts carry."`
	Role adminapi.Role `required:"" enum:"auditor,helpdesk,admin,scim" placeholder:"ROLE" help:"auditor, helpdesk, admin, or scim for a directory."`
	Key  string        `placeholder:"FILE" help:"In a home without the root key: the file from 'admin add' with the same name and role."`
	termFlag
}

func (c *adminTokensAddCmd) Run(ctx context.Context, e *env) error {
	if !c.Role.Signs() && (c.Key != "" || c.Days != nil) {
		return usageError(errors.New("--key and --days are for the roles helpdesk and admin"))
	} else if c.Key != "" && c.Days != nil {
		return usageError(errors.New("that key has its date already: leave out --days"))
	}
	return e.withTokens(func(a *admin.Admin, tokens *adminapi.Tokens) error {
		secret, err := tokens.Add(c.Name, c.Role, func() (string, error) { return c.installKey(ctx, a, tokens.KeyHome(c.Name)) })
		if err != nil {
			return err
		}
		tryHubs(ctx, a) // Failing that, the server tells them.
		unrecorded := a.Feed.Record(ctx, admin.Act{Action: "token.add", Target: "token:" + c.Name, Detail: "role: " + string(c.Role)})
		return cmp.Or(e.result(map[string]string{"name": c.Name, "role": string(c.Role), "token": secret}, func() {
			e.printf("%s", secret)
			e.notef("Keep that private. It is not shown again.")
		}), unrecorded)
	})
}

func (c *adminTokensAddCmd) installKey(ctx context.Context, a *admin.Admin, home string) (key string, err error) {
	role, roleErr := org.ParseRole(string(c.Role))
	until, err := c.until()
	accept := func(file []byte) (err error) { key, err = a.AcceptInto(home, file, c.Name, role); return err }
	switch err = cmp.Or(roleErr, err); {
	case err != nil:
	case c.Key != "":
		var file []byte
		if file, err = os.ReadFile(c.Key); err == nil {
			err = accept(file)
		}
	case a.HasRoot():
		err = a.Colleagues.Appoint(ctx, c.Name, role, until, accept)
	default:
		err = fmt.Errorf("that token needs a key of its own: in the root key's home run `lockbox admin add %s --role %v --out FILE`, and give the file here with --key", c.Name, role)
	}
	return key, err
}

type adminTokensRevokeCmd struct {
	Name string `arg:"" help:"The token to end."`
}

func (c *adminTokensRevokeCmd) Run(ctx context.Context, e *env) error {
	return e.withTokens(func(a *admin.Admin, tokens *adminapi.Tokens) error {
		token, err := tokens.Revoke(c.Name)
		if err != nil {
			return err
		}
		shown := e.result(map[string]string{"revoked": c.Name}, func() { e.printf("The token %s is refused from now on.", c.Name) })
		switch {
		case token.Key == "" || a.Colleagues.WithKey(token.Key).Revoked: // A person may have its name by now.
		case a.HasRoot():
			err = a.Colleagues.Revoke(ctx, c.Name)
		default:
			e.notef("Its key stays in this home. To end that too, run `lockbox admin revoke %s` with the root key.", c.Name)
		}
		return cmp.Or(err, shown, a.Feed.Record(ctx, admin.Act{Action: "token.revoke", Target: "token:" + c.Name, At: token.Revoked}))
	})
}
