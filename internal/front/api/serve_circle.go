package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/device"
)

// circleServer answers the calls about the device and its circle.
type circleServer struct {
	device  *device.Device
	mount   Mount
	company company
	uploads *uploads
}

func (s *circleServer) status(*http.Request) (Status, error) {
	uploading := s.uploads.underWay() // First, so that one which ends meanwhile is in the next count.
	now := s.device.Safety()
	digest := now.Log.RecipientDigest()
	status := Status{
		Device: now.Device.String(), Name: now.Name, Circle: now.Log.ID().String(), State: now.State,
		Epoch: now.Log.EpochString(), RecipientDigest: hex.EncodeToString(digest[:]), Members: []string{},
		PeersOnline: now.PeersOnline, HubConnected: now.HubConnected,
		Files: now.Files, Ignored: s.device.IgnoredWork(), Unsynced: now.Unsynced, StaleEnvelopes: now.StaleEnvelopes, Conflicts: now.Conflicts,
		Arriving: now.Arriving, arrivingChanges: now.ArrivingChanges,
		UnsyncedChanges: now.UnsyncedChanges, Incoming: now.Incoming, DiskFull: now.DiskFull,
		BytesSent: now.BytesSent, BytesReceived: now.BytesReceived, PushesRefused: now.Refused,
		Absent: now.Absent, AbsentUnsynced: now.AbsentThin, Unheld: now.Unheld, Stored: now.Stored, CacheSize: now.CacheSize,
		Unfit: now.Unfit, PinnedAbsent: now.PinnedAbsent, Transfers: Transfers(s.device.Transfers()),
		LastHeard: now.LastHeard, Addresses: append([]string{}, now.Addrs...),
	}
	for _, member := range now.Log.Members() {
		status.Members = append(status.Members, member.ID.String())
	}
	if status.Unlock = org.UnlockLocal; s.device.Latch().NeedsHub() {
		status.Unlock, status.OfflineUntil = org.UnlockHub, s.device.Latch().OfflineUntil()
	}
	if hub := s.device.Hub(); hub != nil && !now.HubConnected {
		status.HubError = "still trying"
		if err := hub.Status().Err; err != nil {
			status.HubError = err.Error()
		}
	}
	status.addDepot(now.Status)
	status.addProgress(now.Status)
	status.addAwaitedSides(now.Status)
	status.addMount(s.mount)
	status.addUploads(uploading)
	for _, other := range now.Others {
		if other.Heard.After(status.LastHeard) {
			status.LastHeard = other.Heard
		}
	}
	status.judge(now, s.device.Replica().Now())
	status.addRescue(now)
	status.notePersonalHub(s.device.PersonalHub())
	if status.Serving() {
		status.Notes = append(status.Notes, s.device.Latch().Cautions()...)
	}
	if hub := s.device.Hub(); hub != nil {
		status.notePhraseRequests(now, hub.Requests())
		status.noteRefusal(now, hub.Status().Err)
	}
	status.noteOffboarding(s.device.Latch().OffboardedBy())
	status.noteIgnoring(s.device.IgnoreReport())
	return status, nil
}

func describeDevice(d circle.Device) Device {
	described := Device{ID: d.ID.String(), Name: d.Name, State: d.State.String(), Reason: d.Reason}
	if d.Sponsor != (circle.DeviceID{}) {
		described.Sponsor = d.Sponsor.String()
	}
	return described
}

func (s *circleServer) devices(*http.Request) ([]Device, error) {
	devices, paths := []Device{}, map[circle.DeviceID]string{}
	for _, peer := range s.device.Peers() {
		if paths[peer.ID] = "direct"; peer.Relayed {
			paths[peer.ID] = "relay"
		}
	}
	transfers := map[circle.DeviceID]device.Transfers{s.device.ID(): s.device.Transfers()}
	for _, peer := range s.device.Replica().Peers() {
		transfers[peer.ID] = device.Transfers{Paused: peer.Paused, Metered: peer.Metered}
	}
	infos, log := s.device.Devices(), s.device.Log()
	for _, info := range infos {
		d := describeDevice(info.Device)
		if d.Online, d.Self = info.Online, info.Self; d.Online {
			d.Path, d.Relayed = paths[info.ID], paths[info.ID] == "relay"
		}
		d.Label, d.Joined = log.Label(info.ID), log.Joined(info.ID)
		d.LastHeard, d.Paused, d.Metered = info.Heard, transfers[info.ID].Paused, transfers[info.ID].Metered
		devices = append(devices, d)
	}
	return devices, nil
}

func (s *circleServer) log(*http.Request) ([]Record, error) {
	records, log := []Record{}, s.device.Log()
	depth := map[string]int{}
	for _, r := range log.Records() {
		record := Record{
			ID: r.ID.String(), Kind: r.Kind.String(), Subject: r.Subject.String(), Parents: spell(r.Parents),
			Name: nameOf(r.Subject, log), By: nameOf(r.Member, log), Time: r.Date(),
		}
		if record.By != "" {
			record.Member = r.Member.String()
		}
		if r.Cert != nil && r.Kind != circle.Found {
			record.By, record.Member = "admin "+r.Cert.Name, ""
		}
		for _, parent := range record.Parents {
			depth[record.ID] = max(depth[record.ID], depth[parent]+1)
		}
		records = append(records, record)
	}
	// The log keeps the order of arrival, but equal logs should read the same.
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(cmp.Compare(depth[a.ID], depth[b.ID]), cmp.Compare(a.ID, b.ID))
	})
	return records, nil
}

func findDevice(on *device.Device, nameOrID string) (circle.Device, error) {
	d, err := on.Find(nameOrID)
	if err != nil {
		return d, badRequest("%v", err)
	}
	return d, nil
}

func describeChange(change device.Change) MembershipChange {
	described := MembershipChange{
		Epoch: change.Epoch, Holders: ids(change.Holders), Hub: change.Hub, Already: change.Already,
		PhraseKnown: change.PhraseKnown, NoStandby: NoStandby(change.NoStandby),
	}
	for _, d := range change.Also {
		d.State = circle.Evicted
		described.Also = append(described.Also, describeDevice(d))
	}
	return described
}

func (s *circleServer) startSigner(*http.Request) ([]byte, error) {
	return s.device.Owner().StartSigner()
}

func (s *circleServer) invite(r *http.Request) (Invitation, error) {
	req, err := readJSON[ownerRequest](r)
	if err != nil {
		return Invitation{}, err
	}
	code, err := s.device.Owner().Invite(req.Phrase)
	return Invitation{Code: code, Warnings: uncollected(s.device, "The new device gets that only once one of today's devices has it.")}, err
}

func (s *circleServer) planEviction(r *http.Request) (EvictionPlan, error) {
	target, err := findDevice(s.device, r.URL.Query().Get("device"))
	if err != nil {
		return EvictionPlan{}, err
	}
	var since time.Time
	if query := r.URL.Query(); query.Has("since") {
		if since, err = time.Parse(time.RFC3339, query.Get("since")); err != nil {
			return EvictionPlan{}, badRequest("since must be an RFC 3339 time")
		}
	}
	askKeepers(r.Context(), s.device)
	plan, err := s.device.Owner().PlanLoss(r.Context(), target.ID, since)
	if err == nil { // The records that it gathered may have given another device that name.
		_, err = findDevice(s.device, r.URL.Query().Get("device"))
	}
	plan.Warnings = append(plan.Warnings, uncollected(s.device, "Do not let that delay an eviction: `lockbox recover` can take the device's last work afterwards.")...)
	described := describeDevice(plan.Target)
	described.Self = target.ID == s.device.ID()
	var also []string
	for _, d := range plan.Suspects {
		also = append(also, d.ID.String())
	}
	return EvictionPlan{
		Effects: plan.Effects, Also: also, Sponsors: plan.Sponsors,
		Target: described, Ignored: plan.Ignored, Warnings: append([]string{}, plan.Warnings...), LastWrite: plan.LastWrite,
	}, err
}

func (s *circleServer) evict(r *http.Request) (MembershipChange, error) {
	req, err := readJSON[ownerRequest](r)
	if err != nil {
		return MembershipChange{}, err
	}
	target, err := findDevice(s.device, req.Device)
	if err != nil {
		return MembershipChange{}, err
	}
	change, err := s.device.Owner().EvictLost(r.Context(), target.ID, req.Since, req.Phrase)
	if change.Already { // As in planEviction.
		_, err = findDevice(s.device, req.Device)
	}
	return describeChange(change), err
}

func (s *circleServer) rewrapped(r *http.Request) (struct{}, error) {
	return struct{}{}, s.device.WaitRewrapped(r.Context())
}

func (s *circleServer) leave(r *http.Request) (MembershipChange, error) {
	if err := cmp.Or(s.mount.Flush(r.Context()), device.Unclosed(s.mount.Unclosed())); err != nil {
		return MembershipChange{}, err
	}
	s.company.gather(r.Context())
	change, err := s.device.Owner().Leave(r.Context())
	left := describeChange(change)
	left.Ignored = s.device.Status().Ignored
	return left, err
}

func (s *circleServer) phrase(r *http.Request) (MembershipChange, error) {
	req, err := readJSON[phraseRequest](r)
	if err != nil {
		return MembershipChange{}, err
	}
	owner, change := s.device.Owner(), device.Change{Epoch: s.device.Log().EpochString()}
	var proposal device.Proposal
	var code string
	switch req {
	case phraseRequest{Phrase: req.Phrase}:
		if proposal, err = owner.ProposePhrase(r.Context(), req.Phrase); proposal.Alone {
			err = device.ErrUnheard
		} else if err = cmp.Or(err, r.Context().Err()); err == nil {
			// The caller has no phrase that works until this returns, so it waits for no other device.
			atOnce, cancel := context.WithTimeout(r.Context(), 0)
			defer cancel()
			change, err = owner.ConfirmPhrase(atOnce, proposal.ID)
		}
		proposal.ID = ""
	case phraseRequest{Phrase: req.Phrase, Propose: true}:
		proposal, err = owner.ProposePhrase(r.Context(), req.Phrase)
	case phraseRequest{Confirm: req.Confirm}:
		change, err = owner.ConfirmPhrase(r.Context(), req.Confirm)
	case phraseRequest{Forgotten: true, AnswerTo: req.AnswerTo}:
		proposal.Phrase, code, err = owner.ForgotPhrase(r.Context(), req.AnswerTo)
	default:
		err = badRequest("give either phrase, forgotten or confirm, and propose only with phrase")
	}
	described := describeChange(change)
	described.Phrase, described.Proposal, described.Code = proposal.Phrase, proposal.ID, code
	described.Warning, described.Alone = proposal.Warning, proposal.Alone
	return described, err
}

func (s *circleServer) planLeave(r *http.Request) (LeavePlan, error) {
	askKeepers(r.Context(), s.device)
	return LeavePlan{append(uncollected(s.device, "If their authors are lost and no other member can open it, it is lost too."), s.device.Owner().PlanLeave()...)}, nil
}
