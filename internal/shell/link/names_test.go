package link

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/bubble"
)

func TestTheFirstResolverToAnswerWins(t *testing.T) {
	unknown := errors.New("no such host")
	type answer struct {
		after time.Duration
		err   error
	}
	for name, c := range map[string]struct {
		usual, hasty answer
		winner       *net.Resolver
		want         answer
	}{
		"all is well":         {answer{time.Millisecond, nil}, answer{}, net.DefaultResolver, answer{time.Millisecond, nil}},
		"a server is silent":  {answer{5 * time.Second, nil}, answer{serverWait, nil}, hastyResolver, answer{resolverLead + serverWait, nil}},
		"all are slow":        {answer{2 * time.Second, nil}, answer{serverWait, unknown}, net.DefaultResolver, answer{2 * time.Second, nil}},
		"the name is unknown": {answer{time.Millisecond, unknown}, answer{}, net.DefaultResolver, answer{time.Millisecond, unknown}},
	} {
		bubble.Test(t, func(t *testing.T) {
			began, answers := time.Now(), map[*net.Resolver]answer{net.DefaultResolver: c.usual, hastyResolver: c.hasty}
			winner, err := withResolvers(t.Context(), func(ctx context.Context, r *net.Resolver, claim func() bool) (*net.Resolver, error) {
				if a := answers[r]; !pace.Sleep(ctx, a.after) || a.err == nil && !claim() {
					return nil, errOvertaken
				}
				return r, answers[r].err
			})
			if got := (answer{time.Since(began), err}); winner != c.winner || got != c.want {
				t.Errorf("%s: got %v, and hasty is %v", name, got, winner == hastyResolver)
			}
		})
	}
}

func TestAProxysRefusalIsExplained(t *testing.T) {
	for want, challenges := range map[string][]string{
		"wants Negotiate or NTLM auth": {"Negotiate", "NTLM"},
		"wants Digest auth":            {`Digest realm="a, Basic b", qop = "auth", nonce=1`},
		"refuses the user":             {`NTLM, basic realm="x"`},
		"and password in HTTPS_PROXY":  nil,
	} {
		if err := refusal(challenges, true); !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", challenges, err)
		}
	}
}

func FuzzProxyChallenge(f *testing.F) {
	f.Add(`Digest realm="a, Basic b", NTLM`)
	f.Fuzz(func(t *testing.T, challenge string) {
		if said := refusal([]string{challenge}, true).Error(); strings.ContainsFunc(said, func(r rune) bool { return r < ' ' || r > '~' }) {
			t.Errorf("%q gives %q", challenge, said)
		}
	})
}
