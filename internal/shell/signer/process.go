package signer

import (
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"time"

	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// A request is one call of an Authority, or the sealed phrase that comes before them.
type request struct {
	Sealed               string
	Key, Keys, Successor bool
	Adopt                *adoption.Choice
	Standby              *Order
	Ticket               *share.Ticket
	Sign                 []byte
}

type reply struct {
	Key     org.Key
	Keys    []org.Key
	Phrase  string
	Standby Standby
	Signed  []byte
	Err     string
}

// Serve is the signer's process. It returns once its input ends.
func Serve(in io.Reader, out io.Writer) error {
	own, requests, replies := newKey(), gob.NewDecoder(in), gob.NewEncoder(out)
	var first request
	if err := errors.Join(replies.Encode(own.PublicKey().Bytes()), requests.Decode(&first)); err != nil {
		return err
	}
	phrase, answerTo, err := open(first.Sealed, own)
	if err != nil {
		return err
	}
	authority := Plain(phrase, rand.Reader)
	defer authority.Close()
	for {
		var q request
		var a reply
		switch err = requests.Decode(&q); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case q.Key:
			a.Key, err = authority.Key()
		case q.Keys:
			a.Keys, err = authority.Keys()
		case q.Successor:
			if a.Key, phrase, err = authority.Successor(); err == nil {
				a.Phrase, err = seal(phrase, answerTo, own)
			}
		case q.Adopt != nil:
			var adopted *adoption.Adoption
			adopted, err = authority.Adopt(*q.Adopt)
			a.Signed = adopted.Marshal()
		case q.Standby != nil:
			a.Standby, err = authority.Standby(*q.Standby)
		case q.Ticket != nil:
			a.Signed, err = authority.SignTicket(*q.Ticket)
		default:
			a.Signed, err = signed(q.Sign, authority)
		}
		if err != nil {
			a.Err = err.Error()
		}
		if err := replies.Encode(a); err != nil {
			return err
		}
	}
}

func signed(record []byte, by Authority) ([]byte, error) {
	draft, err := circle.ParseDraft(record)
	if err != nil {
		return nil, err
	}
	err = by.Sign(draft)
	return draft.Marshal(), err
}

// A process is the device's end of a signer.
type process struct {
	key      []byte
	requests *gob.Encoder
	replies  *gob.Decoder
	end      func()
}

// wipeTime is how long a signer is given to zero its memory and end.
const wipeTime = 10 * time.Second

// start runs a command that calls Serve. With no command, a goroutine stands in for it.
func start(command []string) (*process, error) {
	var p process
	if command == nil {
		in, requests := io.Pipe()
		replies, out := io.Pipe()
		go func() { _, _ = out.CloseWithError(Serve(in, out)), in.Close() }()
		p = process{nil, gob.NewEncoder(requests), gob.NewDecoder(replies), func() { _ = requests.Close() }}
	} else {
		cmd := exec.Command(command[0], command[1:]...)
		requests, inErr := cmd.StdinPipe()
		replies, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr); err != nil {
			return nil, err
		} else if err := cmd.Start(); err != nil {
			return nil, err
		}
		end := sync.OnceFunc(func() { // How it ends is of no interest.
			_ = requests.Close()
			defer time.AfterFunc(wipeTime, func() { _ = cmd.Process.Kill() }).Stop()
			_ = cmd.Wait()
		})
		p = process{nil, gob.NewEncoder(requests), gob.NewDecoder(replies), end}
	}
	if err := p.replies.Decode(&p.key); err != nil {
		p.end()
		return nil, err
	}
	return &p, nil
}

func (p *process) ask(q request) (a reply, err error) {
	if p.requests.Encode(q) != nil || p.replies.Decode(&a) != nil {
		return a, ErrGone
	}
	if typo, mistyped := strings.CutPrefix(a.Err, circle.ErrMistyped.Error()); mistyped {
		err = fmt.Errorf("%w%s", circle.ErrMistyped, typo)
	} else if a.Err != "" {
		err = errors.New(a.Err)
	}
	return a, err
}

func (p *process) Key() (org.Key, error) {
	a, err := p.ask(request{Key: true})
	return a.Key, err
}

func (p *process) Keys() ([]org.Key, error) {
	a, err := p.ask(request{Keys: true})
	return a.Keys, err
}

func (p *process) Successor() (org.Key, string, error) {
	a, err := p.ask(request{Successor: true})
	return a.Key, a.Phrase, err
}

func (p *process) Adopt(c adoption.Choice) (*adoption.Adoption, error) {
	a, err := p.ask(request{Adopt: &c})
	if err != nil {
		return nil, err
	}
	return adoption.Parse(a.Signed)
}

func (p *process) Standby(o Order) (Standby, error) {
	a, err := p.ask(request{Standby: &o})
	return a.Standby, err
}

func (p *process) SignTicket(t share.Ticket) (share.Signed[share.Ticket], error) {
	a, err := p.ask(request{Ticket: &t})
	return a.Signed, err
}

func (p *process) Sign(draft *circle.Draft) error {
	a, err := p.ask(request{Sign: draft.Marshal()})
	if err != nil {
		return err
	}
	whole, err := circle.ParseDraft(a.Signed)
	if err == nil {
		*draft = *whole
	}
	return err
}

func (p *process) Close() { p.end() }
