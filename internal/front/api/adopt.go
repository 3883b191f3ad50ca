package api

import (
	"context"
	"errors"
	"net/http"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/shell/device"
)

// HubChange is the outcome of adopting a personal hub, or of giving one up.
type HubChange struct {
	// Hub is the address of the circle's hub, or empty for none.
	Hub string `json:"hub"`
	// Former is that of the hub which it has given up. Forwarded says that this tells the members that come to it.
	Former    string `json:"former,omitempty"`
	Forwarded bool   `json:"forwarded,omitempty"`
	// Uncollected says that its depot may hold changes which this device lacks.
	Uncollected bool `json:"uncollected,omitempty"`
	// Absent has the labels of the members that were not online to be told.
	Absent []string `json:"absent"`
}

type adoptRequest struct {
	Phrase string `json:"phrase"`
	Code   string `json:"code,omitempty"`
	None   bool   `json:"none,omitempty"`
	Force  bool   `json:"force,omitempty"`
}

// Adopt makes the personal hub that printed a code the circle's. With an empty code the circle has none.
// Without force it may fail with CodeLeftWork.
func (c *Client) Adopt(ctx context.Context, code, phrase string, force bool) (HubChange, error) {
	phrase, _, err := c.sealPhrase(ctx, phrase)
	if err != nil {
		return HubChange{}, err
	}
	return post[HubChange](ctx, c, "adopt", adoptRequest{Phrase: phrase, Code: code, None: code == "", Force: force})
}

func (s *circleServer) adopt(r *http.Request) (HubChange, error) {
	req, err := readJSON[adoptRequest](r)
	if err != nil {
		return HubChange{}, err
	}
	var code adoption.Code
	if req.None == (req.Code != "") {
		return HubChange{}, badRequest("give either code or none")
	} else if !req.None {
		if code, err = adoption.ParseCode(req.Code); err != nil {
			return HubChange{}, badRequest("%v", err)
		}
	}
	change, err := s.device.Owner().Adopt(r.Context(), code, req.Phrase, req.Force)
	if errors.Is(err, device.ErrHasOrganisation) {
		err = badRequest("%v", err)
	}
	described := HubChange{Hub: change.Hub, Former: change.Former, Forwarded: change.Forwarded, Uncollected: change.Uncollected, Absent: []string{}}
	for _, id := range change.Absent {
		described.Absent = append(described.Absent, s.device.Log().Label(id))
	}
	return described, err
}

// notePersonalHub says what is wrong with the hub that the circle has adopted.
func (s *Status) notePersonalHub(hub device.PersonalHub) {
	switch s.PersonalHub = hub.Addr; {
	case !s.Serving():
	case hub.Lost:
		s.Problems = append(s.Problems, "This device has lost the address of its circle's hub. It learns that from the next member that it meets, or from `lockbox adopt CODE`.")
	case hub.Outdated:
		s.Problems = append(s.Problems, "The hub "+text.Safe(hub.Addr)+" was adopted with an earlier owner phrase, so the other devices may not use it. "+
			"Run `lockbox adopt CODE` again, or `lockbox adopt --none` if it is not yours.")
	case hub.Addr != "" && !s.HubConnected:
		s.Notes = append(s.Notes, "While its hub is out of reach, this device waits 5 s before it syncs after a start or a sleep. "+
			"If the hub is gone for good, adopt another, or run `lockbox adopt --none`.")
	}
}
