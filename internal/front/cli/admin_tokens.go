package cli

import (
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/adminapi"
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

func (adminTokensListCmd) Run(e *env) error {
	return e.withTokens(func(_ *admin.Admin, tokens *adminapi.Tokens) error {
		all, err := tokens.List()
		return e.listing(all, err, []string{"TOKEN", "ROLE", "MADE", "STATE"}, func() (rows [][]string) {
			for _, t := range all {
				state := "active"
				if !t.Revoked.IsZero() {
					state = "revoked"
				}
				rows = append(rows, []string{t.Name, string(t.Role), t.Made.Format(time.DateOnly), state})
			}
			return rows
		})
	})
}

type adminTokensAddCmd struct {
	Name string `arg:"" help:"The token's name, which its acts carry."`
	Role string `required:"" enum:"auditor,helpdesk,admin,scim" placeholder:"ROLE" help:"auditor, helpdesk, admin, or scim for a directory."`
}

func (c *adminTokensAddCmd) Run(e *env) error {
	return e.withTokens(func(_ *admin.Admin, tokens *adminapi.Tokens) error {
		secret, err := tokens.Add(c.Name, adminapi.Role(c.Role))
		if err != nil {
			return err
		}
		return e.result(map[string]string{"name": c.Name, "role": c.Role, "token": secret}, func() {
			e.printf("%s", secret)
			e.notef("Keep that private. It is not shown again.")
		})
	})
}

type adminTokensRevokeCmd struct {
	Name string `arg:"" help:"The token to end."`
}

func (c *adminTokensRevokeCmd) Run(e *env) error {
	return e.withTokens(func(_ *admin.Admin, tokens *adminapi.Tokens) error {
		if err := tokens.Revoke(c.Name); err != nil {
			return err
		}
		return e.result(map[string]string{"revoked": c.Name}, func() { e.printf("The token %s is refused from now on.", c.Name) })
	})
}
