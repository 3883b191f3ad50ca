package adminapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
)

const tendEvery = 5 * time.Second

// A keyring holds open the homes of the tokens that have keys.
type keyring struct {
	own   *admin.Admin
	store *Tokens

	mu   sync.Mutex
	open map[string]*admin.Admin
}

// of returns the admin as whom a token acts.
func (k *keyring) of(t Token) (*admin.Admin, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.open[t.Name] == nil {
		a, err := k.own.OpenDeputy(k.store.KeyHome(t.Name))
		if err != nil {
			return nil, refuse(http.StatusInternalServerError, "failed", "the key of the token %s cannot be opened: %v", t.Name, err)
		}
		a.Attend()
		k.open[t.Name] = a
	}
	k.own.Brief(k.open[t.Name])
	return k.open[t.Name], nil
}

// check refuses a token whose key has ended. Hubs would, but they do not see who is reading.
func (k *keyring) check(ctx context.Context, t Token) error {
	switch c := standing(ctx, k.own, t); {
	case c.Revoked:
		return fmt.Errorf("the key of the token %s has been revoked", t.Name)
	case c.Expired:
		return fmt.Errorf("the token %s has expired: the holder of the root key can run `lockbox admin renew %[1]s`", t.Name)
	}
	return nil
}

// standing returns what an admin knows of a token's key, once it has asked for any renewal.
func standing(ctx context.Context, a *admin.Admin, t Token) admin.Colleague {
	if c := a.Colleagues.WithKey(t.Key); !c.Expired {
		return c
	}
	_ = a.Operator.Announce(ctx) // It also brings news, for which any hub will do.
	return a.Colleagues.WithKey(t.Key)
}

// tend keeps every serving key connected, even a revoked token's, since its ledger may have what the hubs lack.
func (k *keyring) tend(ctx context.Context, log *slog.Logger) {
	defer k.closeAll()
	for ok := true; ok; ok = pace.Sleep(ctx, tendEvery) {
		tokens, _ := k.store.List() // Each request reports that.
		for _, t := range tokens {
			if t.Key == "" || k.own.Colleagues.WithKey(t.Key).Revoked || ctx.Err() != nil {
				k.close(t)
			} else if _, err := k.of(t); err != nil {
				log.Warn("a token cannot act", "err", err)
			}
		}
	}
}

func (k *keyring) closeAll() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, a := range k.open {
		_ = a.Close() // It only drops connections.
	}
	clear(k.open)
}

func (k *keyring) close(t Token) {
	k.mu.Lock()
	a := k.open[t.Name]
	delete(k.open, t.Name)
	k.mu.Unlock()
	if a != nil {
		_ = a.Close() // It only drops connections.
	}
}
