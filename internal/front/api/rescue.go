package api

import (
	"context"
	"net/http"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
)

// Rescue says whether a new machine could get into the circle with no member on, as far as the hubs have said since this device started.
type Rescue struct {
	Allowed bool   `json:"allowed"` // by the organisation's policy
	Works   bool   `json:"works"`
	Why     string `json:"why,omitempty"`     // it would not, and the remedy
	Standby string `json:"standby,omitempty"` // the id of the key that would admit it
	Pieces  int    `json:"pieces"`            // keepers that hold a piece of that key's share
	// AwaitsFolder says that this device has been rescued, and has yet to be given the folder.
	AwaitsFolder bool `json:"awaits_folder,omitempty"`
}

func (r *Rescue) String() string {
	if !r.Works {
		return "would not work: " + r.Why
	}
	return "would work, with your owner phrase and the helpdesk's approval. The files then come from another member"
}

// HasFolder is Serving, but for a device that has been rescued and still waits for the folder.
func (s Status) HasFolder() bool { return s.Serving() && (s.Rescue == nil || !s.Rescue.AwaitsFolder) }

// addRescue adds to a status that has been judged.
func (s *Status) addRescue(known device.Safety) {
	r := known.Rescue
	if known.Log.Enrolment() == nil || !s.Serving() {
		return
	}
	s.Rescue = &Rescue{Allowed: r.Allowed, Works: r.Works, Why: r.Why, Pieces: r.Pieces, AwaitsFolder: r.AwaitsFolder}
	if r.Standby != (circle.DeviceID{}) {
		s.Rescue.Standby = r.Standby.String()
	}
	switch {
	case r.AwaitsFolder && len(s.Members) > 1:
		s.Notes = append(s.Notes, "This device has been rescued, and gets the folder once another member has been on. If none can be, `lockbox rescue --empty` goes on without it.")
	case r.AwaitsFolder:
		s.Problems = append(s.Problems, "This device has been rescued, and has no folder yet. To take what the hubs keep of a lost device, run the rescue again, and say when you last had it. "+
			"Otherwise `lockbox rescue --empty` goes on without it.")
	}
}

type standbyRequest struct {
	Phrase string `json:"phrase"`
	On     *bool  `json:"on"`
}

// SetStandby gives the circle a standby in place of any other, or else evicts them all.
func (c *Client) SetStandby(ctx context.Context, on bool, phrase string) (MembershipChange, error) {
	phrase, _, err := c.sealPhrase(ctx, phrase)
	if err != nil {
		return MembershipChange{}, err
	}
	return post[MembershipChange](ctx, c, "standby", standbyRequest{phrase, &on})
}

func (s *circleServer) standby(r *http.Request) (MembershipChange, error) {
	req, err := readJSON[standbyRequest](r)
	if err != nil {
		return MembershipChange{}, err
	} else if req.On == nil {
		return MembershipChange{}, badRequest(`say whether the standby is to be on, with "on": true or false`)
	}
	set := s.device.Owner().StandbyOff
	if *req.On {
		set = s.device.Owner().StandbyOn
	}
	change, err := set(r.Context(), req.Phrase)
	return describeChange(change), err
}

// AcceptEmpty has a rescued device stop waiting for its folder. If a member has one, that still comes.
func (c *Client) AcceptEmpty(ctx context.Context) error {
	_, err := post[struct{}](ctx, c, "accept-empty", nil)
	return err
}

func (s *circleServer) acceptEmpty(*http.Request) (struct{}, error) {
	if !s.device.Status().Rescue.AwaitsFolder {
		return struct{}{}, badRequest("this device is not waiting for its folder after a rescue")
	}
	return struct{}{}, s.device.AcceptEmptyFolder()
}

// NoStandby words why a circle has been left without a standby, or is empty.
func NoStandby(why error) string {
	if why == nil {
		return ""
	}
	return "This circle has no standby, so you cannot be rescued until you have run `lockbox standby on`: " + text.OfError(why) + "."
}

// PhraseKnown follows the eviction of a key that a lost device has admitted.
const PhraseKnown = "Whoever admitted those has your owner phrase. Run `lockbox phrase` now, for a new one."
