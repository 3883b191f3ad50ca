package api

import (
	"context"
	"net/http"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/stakes"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/device"
)

// Rescue says whether a new machine could get into the circle with no member on, as far as the hubs have said since this device started.
type Rescue struct {
	Allowed bool   `json:"allowed"` // by the organisation's policy
	Works   bool   `json:"works"`
	Why     string `json:"why,omitempty"`     // it would not, and the remedy
	Standby string `json:"standby,omitempty"` // the id of the key that would admit it
	Pieces  int    `json:"pieces"`            // keepers that hold a piece of that key's share
	// Needs has the sites, or the hubs that have no site, without any one of which it would not work.
	Needs []string `json:"needs,omitempty"`
	// Rescued says that this device came in by a rescue, and CutShort that the rescue has not ended.
	Rescued  bool `json:"rescued,omitempty"`
	CutShort bool `json:"cut_short,omitempty"`
	// AwaitsFolder says that this device has been rescued, and has yet to be given the folder.
	AwaitsFolder bool `json:"awaits_folder,omitempty"`
	// Inventoried is when the hubs last had all the names that this device has, and Kept counts the files whose
	// content they keep for it.
	Inventoried time.Time `json:"inventoried,omitzero"`
	Kept        int       `json:"kept"`
	// Unlisted counts the files that have changed since.
	Unlisted int `json:"unlisted,omitempty"`
	// Short counts the files whose content the hubs should keep, and do not.
	Short int `json:"short,omitempty"`
	// Fetching counts the files that this device has yet to get from what the hubs have kept.
	Fetching int `json:"fetching,omitempty"`
	// Unkept counts the unsynced saves of which the hubs had only the names, and that have yet to come from a member.
	Unkept int `json:"unkept,omitempty"`
}

func (r *Rescue) String() string {
	if !r.Works {
		return "would not work: " + r.Why
	}
	works := "would work, with your owner phrase and the helpdesk's approval. "
	if len(r.Needs) > 0 {
		works += standby.Unless(r.Needs) + " "
	}
	if r.Inventoried.IsZero() {
		return works + "The hubs keep no files of this device's yet"
	} else if r.Unlisted > 0 {
		return works + "The hubs keep the folder as it was at " + text.Time(r.Inventoried.Local()) + ", so it may lack the latest of " + text.Count(r.Unlisted, "file")
	}
	return works + "The hubs keep the folder's names, and the content of " + text.Count(r.Kept, "file")
}

// HasFolder is Serving, but for a device that has been rescued and still waits for the folder.
func (s Status) HasFolder() bool { return s.Serving() && (s.Rescue == nil || !s.Rescue.AwaitsFolder) }

// MayBeRescued reports whether a rescue may be run on the device: again, or because it has no folder.
func (s Status) MayBeRescued() bool { return !s.HasFolder() || s.Rescue != nil && s.Rescue.Rescued }

// addRescue adds to a status that has been judged.
func (s *Status) addRescue(known device.Safety) {
	r := known.Rescue
	if known.Log.Enrolment() == nil || !s.Serving() {
		return
	}
	s.Rescue = &Rescue{Allowed: r.Allowed, Works: r.Works, Why: r.Why, Pieces: r.Pieces, AwaitsFolder: r.AwaitsFolder, Needs: r.Needs, CutShort: r.CutShort}
	s.Rescue.Rescued = known.Log.Rescued(known.Device)
	if r.Standby != (circle.DeviceID{}) {
		s.Rescue.Standby = r.Standby.String()
	}
	s.addInventory(known.Inventory)
	switch {
	case r.CutShort:
		s.Problems = append(s.Problems, "This device's rescue was cut short. It may lack files that the hubs keep, and a phrase that a thief has may not have been replaced. "+
			"Stop it, and run the rescue again. Otherwise `lockbox rescue --empty` goes on without it.")
	case r.AwaitsFolder && len(s.Members) > 1:
		s.Notes = append(s.Notes, "This device has been rescued, and gets the folder once another member has been on. If none can be, `lockbox rescue --empty` goes on without it.")
	case r.AwaitsFolder:
		s.Problems = append(s.Problems, "This device has been rescued, and has no folder yet. To take what the hubs keep of a lost device, run the rescue again, and say when you last had it. "+
			"Otherwise `lockbox rescue --empty` goes on without it.")
	}
}

func (s *Status) addInventory(in replica.InventoryStatus) {
	s.Rescue.Inventoried, s.Rescue.Kept, s.Rescue.Unlisted, s.Rescue.Fetching = in.At, in.Kept, in.Unlisted, in.Fetching
	if s.Rescue.Unkept = in.Unkept.Count; in.Unkept.Count > 0 {
		s.Problems = append(s.Problems, Unkept(in.Unkept))
	}
	s.Rescue.Short = in.Short.Count + in.Metered
	if in.Metered > 0 {
		s.Problems = append(s.Problems, "A rescue would lack "+text.Count(in.Metered, "earlier file")+", which the hubs get once this device is on a network that is not metered.")
	}
	if in.Short.Count > 0 {
		s.Problems = append(s.Problems, "The hubs have no room to keep "+in.Short.String()+" for a rescue, which would get an earlier version or none, unless another member is on. "+
			"Add a device, or ask an admin for a larger `--standby-size` and `--depot-size`.")
	}
	if in.Refusal != nil {
		s.Problems = append(s.Problems, "A rescue would lack this device's latest work: "+text.OfError(in.Refusal)+".")
	}
	switch {
	case in.Recanted > 0:
		s.Problems = append(s.Problems, "Only the lost devices had the latest version of "+text.Count(in.Recanted, "file")+
			". Stop this device and start it again, to go back to what your devices do have.")
	case !in.AwaitedUntil.IsZero():
		s.Problems = append(s.Problems, "The hubs have failed to give some of the "+text.Count(in.Fetching, "file")+" that they kept for the rescue, and that this device lacks. "+
			"Tell an admin, since their store may be at fault. This device goes on asking until "+text.Time(in.AwaitedUntil.Local())+".")
	case in.Fetching > 0:
		s.Notes = append(s.Notes, "This device is fetching "+text.Count(in.Fetching, "file")+" that the hubs have kept for a rescue.")
	case in.Believed > 0 && len(s.Members) > 1:
		s.Notes = append(s.Notes, "The hubs have not kept "+text.Count(in.Believed, "file")+" that this device lists. They come once another member has been on.")
	}
}

// Unkept words the saves that a rescue has named, and not brought.
func Unkept(saves stakes.Files) string {
	return "The hubs did not keep the latest save of " + saves.String() + " for a rescue. Until it comes, an earlier version shows, or no file, " +
		"and later changes in the same repository or by the same program wait. It may have been on the lost device alone."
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
	if r := s.device.Status().Rescue; !r.AwaitsFolder && !r.CutShort {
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
