package signon

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

const (
	callWait  = 90 * time.Second
	maxAnswer = 1 << 20
)

// NewHTTPClient returns a client that follows no redirect, which could send a token elsewhere.
func NewHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	link.UseProxy(transport)
	return &http.Client{Transport: transport, Timeout: callWait, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// A Session is one sign-on. Its methods are called in the order Prove, Offer, Found.
type Session struct {
	client  *http.Client
	server  string
	terms   Terms
	founder circle.Founder
	tokens  Tokens
}

// Begin asks a server for its terms. The host may have a port, and https:// before it.
func Begin(ctx context.Context, host string) (*Session, error) {
	bare := strings.TrimSuffix(strings.TrimPrefix(host, "https://"), "/")
	s := &Session{client: NewHTTPClient(), server: "https://" + bare}
	if u, err := url.Parse(s.server); err != nil || u.Host != bare || u.Hostname() == "" {
		return nil, fmt.Errorf("%q is no sign-on address: give a host, such as lockbox.example.com or lockbox.example.com:7443", host)
	}
	if err := s.call(ctx, http.MethodGet, TermsPath, nil, &s.terms); err != nil {
		return nil, err
	} else if len(s.terms.Root) != len(org.Key{}) {
		return nil, s.noSignOn()
	}
	return s, nil
}

func (s *Session) noSignOn() error {
	return fmt.Errorf("%s offers no sign-on: check the address, or ask your helpdesk for an enrolment file", s.server)
}

func (s *Session) call(ctx context.Context, method, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, s.server+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := s.client.Do(request)
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("this machine does not trust the certificate of %s (%w): check the address, or ask your helpdesk", s.server, untrusted.Err)
	} else if err != nil {
		return fmt.Errorf("the sign-on server does not answer, so check the address and the network, and try again: %w", err)
	}
	defer response.Body.Close()
	decoder, refusal := json.NewDecoder(io.LimitReader(response.Body, maxAnswer)), &Refusal{}
	switch {
	case response.StatusCode == http.StatusOK && decoder.Decode(answer) == nil:
		return nil
	case path == TermsPath && response.StatusCode < http.StatusInternalServerError:
		return s.noSignOn()
	case decoder.Decode(refusal) != nil || refusal.Message == "":
		return fmt.Errorf("%s gave an answer that cannot be read, with status %d: try again", s.server, response.StatusCode)
	}
	refusal.Message = text.Safe(refusal.Message)
	return refusal
}

func (s *Session) post(ctx context.Context, path string, record []byte) (answer Answer, err error) {
	err = s.call(ctx, http.MethodPost, path, must.Get(json.Marshal(NewRequest(s.tokens, s.founder, record))), &answer)
	return answer, err
}

// An Offer is a circle's first record, for its founder to sign.
type Offer struct {
	Draft   *circle.Draft
	Hubs    *org.HubList
	Guarded bool // the hub policy is on
}

// Offer takes only a date and a certificate from the server's draft, so the server cannot have anything else signed.
func (s *Session) Offer(ctx context.Context) (Offer, error) {
	answer, err := s.post(ctx, OfferPath, nil)
	if err != nil {
		return Offer{}, err
	}
	offered, draftErr := circle.ParseDraft(answer.Record)
	hubs, hubsErr := org.ParseHubList(answer.Hubs)
	if err := errors.Join(draftErr, hubsErr); err != nil {
		return Offer{}, fmt.Errorf("the sign-on server's offer: %w", err)
	}
	if user := offered.Cert; user == nil || user.Verify() != nil || user.Root != hubs.Root || hubs.Root != org.Key(s.terms.Root) {
		return Offer{}, errors.New("the sign-on server's offer is not from its organisation")
	}
	draft, err := s.founder.Draft(offered.Time, offered.Cert)
	return Offer{draft, hubs, answer.Guarded}, err
}

// Found returns the log of a signed offer, once the hubs have it. They may have it after an error too.
func (s *Session) Found(ctx context.Context, signed *circle.Draft) (*circle.Log, error) {
	answer, err := s.post(ctx, FoundPath, signed.Marshal())
	if err != nil {
		return nil, err
	}
	log, err := circle.Empty(circle.ID(signed.ID())).Merge([][]byte{answer.Record})
	if err != nil || !log.Live(signed.Subject) {
		return nil, errors.New("the sign-on server has not signed the record that it offered")
	}
	return log, nil
}

// Retract closes a circle of this user's whose founder never came to use it, with that founder's leave.
func (s *Session) Retract(ctx context.Context, leave []byte) error {
	_, err := s.post(ctx, RetractPath, leave)
	return err
}
