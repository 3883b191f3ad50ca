package register

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// requestLife is how long a request can be approved and carried out.
const requestLife = 7 * 24 * time.Hour

// roles holds the renewals, and the requests for a second admin with their answers.
type roles struct {
	renewals map[org.Key]*org.Notice // the longest
	requests []*org.Notice           // in order
	asking   map[wire.Removal][]*org.Notice
	answers  map[org.NoticeID][]*org.Notice
}

func (l *roles) add(n *org.Notice) {
	if l.renewals == nil {
		*l = roles{renewals: map[org.Key]*org.Notice{}, asking: map[wire.Removal][]*org.Notice{}, answers: map[org.NoticeID][]*org.Notice{}}
	}
	switch n.Kind {
	case org.Renewed:
		for _, key := range n.Keys {
			if last := l.renewals[key]; last == nil || n.Expires > last.Expires {
				l.renewals[key] = n
			}
		}
	case org.Requested:
		l.requests = insertInOrder(l.requests, n)
		for _, row := range n.Users {
			removal := wire.RemovalOf(row)
			l.asking[removal] = append(l.asking[removal], n)
		}
	case org.Approved, org.Refused:
		l.answers[n.Request] = insertInOrder(l.answers[n.Request], n)
	default:
	}
}

func insertInOrder(notices []*org.Notice, n *org.Notice) []*org.Notice {
	at, _ := slices.BinarySearchFunc(notices, n, Compare)
	return slices.Insert(notices, at, n)
}

// MayAnswer reports whether an admin's answer to a request counts. Its author can only take it back,
// even with another key.
func MayAnswer(admin *org.Cert, answer org.NoticeKind, request *org.Notice) bool {
	if dossier.Fold(admin.Name) == dossier.Fold(request.Admin.Name) {
		return answer == org.Refused
	}
	return admin.Role == org.Admin
}

// answer returns the first answer that counts, or nil. A refusal beats an approval, whatever their dates.
func (l *roles) answer(request *org.Notice) *org.Notice {
	return cmp.Or(l.first(org.Refused, request), l.first(org.Approved, request))
}

func (l *roles) first(kind org.NoticeKind, request *org.Notice) *org.Notice {
	for _, n := range l.answers[request.ID] {
		if n.Kind == kind && MayAnswer(n.Admin, kind, request) {
			return n
		}
	}
	return nil
}

func isRecent(request *org.Notice, now time.Time) bool {
	return now.Sub(time.Unix(request.Time, 0)).Abs() < requestLife
}

func (l *lists) stands(request *org.Notice, now time.Time) bool {
	return !l.revoked[request.Admin.Key] && isRecent(request, now)
}

// A Request is a notice of kind Requested, with the answer that counts or nil, and all that have been given.
type Request struct {
	Notice, Answer *org.Notice
	Answers        []*org.Notice
	Overruled      *org.Notice // an approval that would count, but for a refusal
	Revoked        bool        // its author is, so nothing more may be done on it
}

// Requests returns those of the last week, the newest first.
func (r *Register) Requests(now time.Time) (requests []Request) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, n := range slices.Backward(r.lists.roles.requests) {
		if n.Time < now.Add(-requestLife).Unix() {
			break
		} else if isRecent(n, now) {
			request := Request{Notice: n, Answer: r.lists.roles.answer(n), Answers: slices.Clone(r.lists.roles.answers[n.ID]), Revoked: r.lists.revoked[n.Admin.Key]}
			if approval := r.lists.roles.first(org.Approved, n); approval != request.Answer {
				request.Overruled = approval
			}
			requests = append(requests, request)
		}
	}
	return requests
}

// Seconded reports whether an admin has approved another's request for a removal.
func (r *Register) Seconded(admin org.Key, removal wire.Removal, now time.Time) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.lists.roles.asking[removal], func(request *org.Notice) bool {
		own := func(n *org.Notice) bool { return n.Admin.Key == admin && MayAnswer(n.Admin, n.Kind, request) }
		return r.lists.stands(request, now) && slices.ContainsFunc(r.lists.roles.answers[request.ID], own) && r.lists.roles.answer(request).Kind == org.Approved
	})
}

// Expiry returns when a certificate expires, or 0 for never, and any renewal that says so.
func (r *Register) Expiry(c *org.Cert) (unix int64, renewal *org.Notice) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if n := r.lists.roles.renewals[c.Key]; c.Limited() && n != nil && n.Expires > c.Expires {
		return n.Expires, n
	}
	return c.Expires, nil
}

// Expired reports whether a certificate and its renewals have run out.
func (r *Register) Expired(c *org.Cert, now time.Time) bool {
	until, _ := r.Expiry(c)
	return c.Limited() && now.Unix() >= until
}

// CheckRole returns a refusal unless a certificate has a role's rights at some time.
func (r *Register) CheckRole(c *org.Cert, need org.Role, now time.Time) error {
	if !c.Role.Covers(need) {
		return wire.Refuse(wire.Denied, "that needs the role "+need.String()+", and "+c.Name+" has the role "+c.Role.String())
	} else if r.Expired(c, now) {
		return wire.Refuse(wire.Denied, "the certificate of "+c.Name+" has expired: the holder of the root key can run `lockbox admin renew`")
	}
	return nil
}

// Retired reports whether a key was that of a hub which has been removed.
func (r *Register) Retired(key org.Key) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.retired[key]
}
