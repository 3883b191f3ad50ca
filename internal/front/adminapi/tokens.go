package adminapi

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
)

// A Role is what a token may do.
type Role string

// Each of the first three covers those before it. SCIM stands apart.
const (
	Auditor  Role = "auditor"
	Helpdesk Role = "helpdesk"
	Admin    Role = "admin"
	SCIM     Role = "scim"
)

var ranks = []Role{Auditor, Helpdesk, Admin}

// Covers reports whether r may do all that need may.
func (r Role) Covers(need Role) bool {
	return r == need || slices.Contains(ranks[:slices.Index(ranks, r)+1], need)
}

// Signs reports whether a token of this role needs a key.
func (r Role) Signs() bool { return r.Covers(Helpdesk) }

// A Token is what is known of one, apart from its secret.
type Token struct {
	Name    string    `json:"name"`
	Role    Role      `json:"role"`
	Made    time.Time `json:"made"`
	Revoked time.Time `json:"revoked,omitzero"`
	Key     string    `json:"key,omitempty" doc:"The admin's key with which a helpdesk's or an admin's token signs."`
}

type storedToken struct {
	Token
	Hash string `json:"sha256"`
}

const tokensFile = "api-tokens"

var tokenName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,39}$`)

// ErrNoToken means that a token was never made, or is revoked.
var ErrNoToken = errors.New("there is no such token")

// Tokens are those of one admin's home. Several processes may use them at once,
// and nothing is cached, so a revocation holds from the next request.
type Tokens struct{ home disk.Dir }

// TokensIn returns the tokens of a home.
func TokensIn(home string) *Tokens { return &Tokens{disk.Dir(home)} }

// KeyHome returns the admin's home that has a token's key and ledger.
func (t *Tokens) KeyHome(name string) string { return filepath.Join(string(t.home), "api-key-"+name) }

func digest(s string) string {
	sum := sha256.Sum256([]byte(s))
	return hex.EncodeToString(sum[:])
}

func (t *Tokens) read() (all []storedToken, err error) {
	data, err := disk.ReadFile(t.home, tokensFile)
	if err == nil {
		err = json.Unmarshal(data, &all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", tokensFile, err)
	}
	return all, nil
}

func (t *Tokens) change(f func([]storedToken) ([]storedToken, error)) error {
	lock := flock.New(filepath.Join(string(t.home), tokensFile+"-lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	all, err := t.read()
	if err != nil {
		return err
	}
	if all, err = f(all); err != nil {
		return err
	}
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return disk.WriteFile(t.home, tokensFile, data)
}

// Add makes a token, and returns its secret, which is not kept. A name is never
// used twice, so that it means one token wherever it is recorded.
// If the role signs, install must put a key in the token's KeyHome.
func (t *Tokens) Add(name string, role Role, install func() (key string, err error)) (string, error) {
	if !tokenName.MatchString(name) {
		return "", errors.New("a token's name has up to 40 lower-case letters, digits, dots, hyphens and underscores, and starts with a letter or digit")
	} else if role != SCIM && !role.Covers(Auditor) {
		return "", fmt.Errorf("%q is not a role", role)
	}
	secret := "lbx_" + rand.Text()
	return secret, t.change(func(all []storedToken) ([]storedToken, error) {
		if slices.ContainsFunc(all, func(s storedToken) bool { return s.Name == name }) {
			return nil, fmt.Errorf("there has been a token named %s: choose another name", name)
		}
		token := Token{Name: name, Role: role, Made: time.Now().UTC()}
		var err error
		if role.Signs() {
			token.Key, err = install()
		}
		return append(all, storedToken{token, digest(secret)}), err
	})
}

// Revoke ends a token.
func (t *Tokens) Revoke(name string) (token Token, err error) {
	err = t.change(func(all []storedToken) ([]storedToken, error) {
		i := slices.IndexFunc(all, func(s storedToken) bool { return s.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("%q: %w", name, ErrNoToken)
		}
		if all[i].Revoked.IsZero() {
			all[i].Revoked = time.Now().UTC()
		}
		token = all[i].Token
		return all, nil
	})
	return token, err
}

// List returns every token, oldest first.
func (t *Tokens) List() ([]Token, error) {
	all, err := t.read()
	tokens := make([]Token, len(all))
	for i, s := range all {
		tokens[i] = s.Token
	}
	return tokens, err
}

// Find returns the token that has a secret. Its timing tells only of the hash.
func (t *Tokens) Find(secret string) (Token, error) {
	all, err := t.read()
	if err != nil {
		return Token{}, err
	}
	hash := digest(secret)
	for _, s := range all {
		if s.Hash == hash && s.Revoked.IsZero() {
			return s.Token, nil
		}
	}
	return Token{}, ErrNoToken
}
