package device

import (
	"context"
	"crypto/ed25519"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signon"
	"lockbox/internal/storage/identity"
)

// retractWait bounds the tidying up after a sign-on that has failed.
const retractWait = 10 * time.Second

// A SignOn founds a circle in the organisation whose server is at Host, for whoever signs on in a browser.
type SignOn struct {
	Host, Name   string
	Phrase       string // as for InitWith, or empty for a new one
	EvenIfMember bool   // as for Refound
	Browse       func(url string) error
}

// Found is Init for a sign-on. The hubs have the circle before the home does, so
// that no second laptop can miss it. If the home then fails, a retraction closes the circle, now or at the next try.
func (s SignOn) Found(ctx context.Context, cfg Config) (Membership, string, error) {
	session, err := signon.Begin(ctx, s.Host)
	if err != nil {
		return Membership{}, "", err
	}
	var user string
	var retraction []byte
	m, phrase, err := founding{s.Name, s.Phrase, true, s.EvenIfMember, func(h *home, keys, old *identity.Keys, owner ed25519.PrivateKey) (c charter, err error) {
		founder := circle.Founder{Device: keys.ID, Owner: org.KeyOf(owner), Name: s.Name, KEM: keys.KEM.PublicKey().Bytes()}
		if err := session.Prove(ctx, founder, s.Browse); err != nil {
			return c, err
		}
		offer, err := session.Offer(ctx)
		if err != nil {
			return c, err
		}
		h.blank = h.isBlank(old)
		h.retractSignOns(ctx, session, old)
		user, keys.Circle = offer.Draft.Cert.Name, circle.ID(offer.Draft.ID())
		if err := h.saveRetraction(offer.Draft, keys); err != nil {
			return c, err
		} else if err := h.noteBlank(); err != nil {
			return c, err
		} else if retraction, err = disk.ReadFile(h.Disk, retractionFile(keys.ID)); err != nil {
			return c, err
		} else if err := offer.Draft.Sign(keys.Sign, owner); err != nil {
			return c, err
		}
		log, err := session.Found(ctx, offer.Draft)
		return charter{log: log, hubs: offer.Hubs, guarded: offer.Guarded, known: true}, err
	}}.run(cfg)
	if err != nil && retraction != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retractWait)
		defer cancel()
		// Its file stays for the next try, since this call may fail, or overtake the one that founds.
		_ = session.Retract(ctx, retraction)
	}
	m.User = user
	return m, phrase, err
}

// retractSignOns closes the circles that this home's earlier tries have left on the hubs. If the home is
// blank, that goes for its own too, whose phrase may never have been shown.
func (h *home) retractSignOns(ctx context.Context, session *signon.Session, old *identity.Keys) {
	for _, file := range h.retractions() {
		record, _ := disk.ReadFile(h.Disk, file)
		if leave, err := circle.ParseDraft(record); err == nil && (h.blank || leave.Subject != old.ID) && session.Retract(ctx, record) != nil {
			return // The founding meets the same obstacle, or is refused because of that circle.
		}
	}
}
