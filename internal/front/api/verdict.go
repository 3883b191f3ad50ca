package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/hub/wire"
)

// longSilence is how long a member may be away before its copies stop being a
// reason to say that all is well.
const longSilence = 7 * 24 * time.Hour

// judge fills in Safe, Verdict, Problems and Notes from the rest of the status,
// and from what the device knows of the others.
func (s *Status) judge(known device.Safety, now time.Time) {
	s.Problems, s.Notes = []string{}, []string{}
	s.inventoried = !known.Inventory.At.IsZero()
	s.addDrafts(known)
	if !s.Serving() {
		kept := "Its files are kept"
		if s.Absent > 0 {
			kept += ", apart from " + text.Count(s.Absent, "file") + " whose content is not here"
		}
		s.Verdict = "This device is out of its circle (" + s.State + "). " + kept + ": see `lockbox join` and `lockbox export`."
		if s.Unlock == org.UnlockHub && s.OfflineUntil.IsZero() {
			s.Verdict += " Both need `lockbox admin release` first."
		}
		return
	}
	untold, obstacles := untoldRecords(known), s.obstacles(known)
	doubts, reliance := absentHolders(known, now)
	s.Problems = append(s.Problems, slices.Concat(untold, obstacles, doubts)...)
	s.Problems = append(s.Problems, slices.Concat(noOwner(known.Log), leftWork(known))...)
	for _, id := range known.Cloned {
		s.Problems = append(s.Problems, "Two machines are running as "+label(known, id)+": its home has been copied. They sync in turns, and count as one copy. "+
			"If both are yours, stop one, move its home away and join it as a new device. If not, evict "+label(known, id)+".")
	}
	if known.LostSaves > 0 && known.Log.Rescued(known.Device) {
		s.Problems = append(s.Problems, "Lost with this or an earlier device: "+text.Count(known.LostSaves, "save")+", so an earlier version shows, or no file. `lockbox verify` says which.")
	} else if known.LostSaves > 0 {
		s.Problems = append(s.Problems, "This device has lost "+text.Count(known.LostSaves, "save")+" that no other had yet, so an earlier version shows, or no file. "+
			"`lockbox verify` says which.")
	}
	vanished := "Lost, names and all: " + text.Count(known.Vanished, "change") + " that no member could give back. Files may be missing or older."
	if known.Vanished > 0 {
		s.Problems = append(s.Problems, vanished+" Restore them from a backup, and run `lockbox verify`.")
	}
	if known.HeldBack > 0 {
		s.Notes = append(s.Notes, "Not shown yet: "+text.Count(known.HeldBack, "save")+" by other devices. "+
			"A save shows once it is here or on two devices, and after the saves that it follows.")
	}
	if n := known.Depot.Lacking; n > 0 {
		s.Notes = append(s.Notes, NotHereYet(n))
	}
	if known.Depot.Failing {
		s.Notes = append(s.Notes, "The depot cannot give all that it holds just now, so this device may lack some of the others' changes. If that lasts, tell the hub's admin.")
	}
	if known.Forgone > 0 {
		s.Notes = append(s.Notes, "Lost with this device's earlier store: "+text.Count(known.Forgone, "change")+".")
	}
	if len(known.Unasked) > 0 {
		s.Notes = append(s.Notes, "This device may lack some changes, and has yet to ask "+labels(known.Log, known.Unasked)+
			". They need not be on together: another member or a depot can carry the question.")
	}
	s.judgeSpace(known)
	s.judgeUndos(known)
	if s.Unheld > 0 && s.Incoming == 0 && s.State != replica.CatchingUp {
		s.Notes = append(s.Notes, "No member is known to have the content of "+text.Count(s.Unheld, "file")+": `lockbox ls -lR` shows them with 0 copies. "+
			"If their holders are gone for good, `lockbox restore PATH` brings back an earlier version.")
	}
	for _, other := range known.Others {
		if other.Unaware && untold == nil {
			s.Notes = append(s.Notes, label(known, other.ID)+" may not have heard of an eviction yet. Switch it on, and it does.")
		}
	}
	for _, id := range known.HistoryFull {
		s.Notes = append(s.Notes, "History is at its bound for what "+label(known, id)+" wrote and then replaced: it keeps the earlier versions, and only some of the later.")
	}
	sending, fetching := s.restraints(known)
	obstacles, s.Notes = slices.Concat(obstacles, sending), append(s.Notes, slices.Concat(sending, fetching)...)
	switch {
	case untold != nil:
		s.Verdict = "Not safe to close the lid: " + untold[0]
	case s.State == replica.CatchingUp:
		s.Verdict = "Catching up: this device does not have the whole folder yet."
	case s.OnlyHere() > 0:
		s.Verdict = "Not synced: " + text.Count(s.OnlyHere(), "file") + " only on this device. " + s.whyUnsynced(obstacles)
	case s.changesOnlyHere() > 0:
		s.Verdict = "Not synced: " + text.Count(s.changesOnlyHere(), "change") + " only on this device. " + s.whyUnsynced(obstacles)
	case s.AbsentUnsynced > 0:
		s.Verdict = "Not synced: " + s.whyAbsent(slices.Concat(unfitFiles(known), fetching, obstacles))
	case s.arrivingChanges > 0:
		s.Verdict = "Not synced: this device is still storing " + text.Count(s.arrivingChanges, "change") + " from the others. " + cmp.Or(append(obstacles, "`lockbox sync` waits until that is done.")...)
	case known.LostSaves > 0:
		s.Verdict = "Not synced: " + text.Count(known.LostSaves, "save") + " lost on this device. `lockbox verify` says which."
	case known.Vanished > 0:
		s.Verdict = vanished
	case known.Inventory.Unkept.Count > 0:
		s.Verdict = "Not synced: the rescue has not brought the latest save of " + text.Count(known.Inventory.Unkept.Count, "file") + ". Switch on your other devices."
	case known.Inventory.Unproven > 0:
		s.Verdict = "Not up to date: a rescue has brought changes that rest on " + text.Count(known.Inventory.Unproven, "file") + " which no member is known to have. " +
			"This device shows what it had until every member and the hubs have answered. Switch on your other devices, or evict any that is lost."
	case known.Inventory.Unconfirmed > 0:
		s.Verdict = "Not sure: " + text.Count(known.Inventory.Unconfirmed, "rescued file") + " had been synced, and no other device has been on since to confirm its copy. Switch one on."
	case doubts != nil:
		s.Verdict = "Not sure: " + doubts[0]
	case known.Starved:
		s.Verdict = "Not up to date: this device's disk has had no room for the others' changes, so it refuses the files that they touch. Free some space."
	case s.PinnedAbsent > 0:
		s.Verdict = "Not ready to go offline: " + s.AwaitedPins()
	default:
		s.Safe, s.Verdict = true, strings.Join(append([]string{"Safe to close the lid: " + s.whySafe(known)}, reliance...), " ")
	}
	if s.Paused && !strings.Contains(s.Verdict, pausedHere) {
		s.Verdict += " " + pausedHere
	}
	s.Notes = append(s.Notes, reliance...)
}

func (s *Status) whySafe(known device.Safety) string {
	why := "every file is on at least two devices"
	if s.Deposited > 0 {
		why = "every file is on two devices, or here and in the depot"
	}
	if s.Ignored > 0 {
		why += ", apart from " + text.Count(s.Ignored, "ignored file") + " on this one alone"
	} else if s.Files == 0 && slices.ContainsFunc(known.Others, func(o device.Other) bool { return !o.Online }) {
		why = "this device knows of no files, though a member that is offline may have some"
	} else if s.Files == 0 {
		why = "the folder is empty"
	}
	if why += "."; s.Incoming > 0 {
		why += " Changes from the others are still arriving."
	}
	return why
}

// notePhraseRequests warns of each other member that is asking for a new phrase.
func (s *Status) notePhraseRequests(known device.Safety, requests []wire.Asking) {
	for _, r := range requests {
		if !known.Log.Live(r.Device) {
			continue
		}
		if s.PhraseRequests = append(s.PhraseRequests, r.Device.String()); r.Device == known.Device {
			s.Notes = append(s.Notes, "This device has asked for a new owner phrase, which no admin has approved yet.")
			continue
		}
		s.Problems = append(s.Problems, label(known, r.Device)+" has asked an admin for a new owner phrase. "+
			"If that was not you, evict it and tell your helpdesk. `lockbox phrase` with your phrase cancels the request.")
	}
}

// noteRefusal speaks up for a member that the hubs turn away, as after an offboarding.
func (s *Status) noteRefusal(known device.Safety, hubErr error) {
	if refusal, ok := errors.AsType[*wire.Refusal](hubErr); ok && refusal.Code == wire.Denied && !s.HubConnected && known.Log.Live(known.Device) {
		if s.PersonalHub != "" {
			s.Problems = append(s.Problems, "The circle's hub refuses this device: "+text.Safe(refusal.Reason)+". Run `lockbox adopt` with the code that it prints when it starts.")
			return
		}
		problem := "The organisation's hubs refuse this device, so no admin can see or evict it: " + text.Safe(refusal.Reason) + "."
		s.Safe, s.Verdict, s.Problems = false, problem, append(s.Problems, problem)
	}
}

// noteOffboarding says why a device has left, if it did so on an admin's order.
func (s *Status) noteOffboarding(admin string) {
	if admin != "" {
		s.Safe, s.Verdict = false, "The admin "+text.Safe(admin)+" has offboarded this user. "+s.Verdict
	}
}

func label(known device.Safety, id circle.DeviceID) string { return text.Safe(known.Log.Label(id)) }

func noOwner(log *circle.Log) []string {
	const problem = "This circle has no owner phrase that works, since a change of phrase crossed with another, or with an eviction. You cannot add or evict a device. "
	switch {
	case log.HasOwner() || log.Len() == 0:
		return nil
	case log.Enrolment() != nil:
		return []string{problem + "Run `lockbox phrase --forgotten`, and call your helpdesk."}
	}
	return []string{problem + "Run `lockbox phrase`, and give the last one that worked and each that was made since, all on one line. " +
		"If you lack one, run `lockbox sync`, stop this device and run `lockbox init --new-circle`, which keeps its files. Then join the others to it."}
}

func untoldRecords(known device.Safety) (problems []string) {
	const advice = " Keep this one running until one is in reach."
	for _, r := range known.Untold {
		if r.Kind == circle.Phrase {
			problems = append(problems, "No other device or hub is known to have the new phrase, so the old one still works there."+advice)
		} else {
			problems = append(problems, "No other device or hub is known to have the eviction of "+label(known, r.Subject)+", so they may go on syncing with it."+advice)
		}
	}
	return slices.Compact(problems)
}

// obstacles says what keeps changes from being saved or copied, though the
// devices can reach each other.
func (s *Status) obstacles(known device.Safety) (problems []string) {
	for _, other := range known.Others {
		if other.DiskFull {
			problems = append(problems, "The disk of "+label(known, other.ID)+" is full, or too full for some files, which get no copy there until it has more space.")
		}
		if other.Outdated {
			problems = append(problems, label(known, other.ID)+" runs an older Lockbox, so no files pass between it and this device: upgrade Lockbox on it.")
		}
		if other.Disagrees {
			problems = append(problems, "This device and "+label(known, other.ID)+" do not agree on who is a member, so no files pass between them: "+
				"compare `lockbox log` on both, and evict a device that signed records which are not yours.")
		}
	}
	if known.Refusing {
		problems = append(problems, "This device's disk is full: nothing new is saved or fetched until you free some space.")
	}
	return slices.Concat(problems, s.mountProblems, s.depotObstacles(known), differencesOnly(known.Depot.Differences))
}

// listedUnsaved bounds Status.Unsaved.
const listedUnsaved = 100

// addMount counts and names the files that the mount has yet to save.
func (s *Status) addMount(m Mount) {
	open, failed, why := m.Unsaved()
	all := slices.Concat(failed, open)
	s.HeldOpen, s.Unsynced, s.Unsaved = len(open), s.Unsynced+len(all), all[:min(len(all), listedUnsaved)]
	if failed != nil {
		s.mountProblems = append(s.mountProblems, "Changes to "+text.Files(len(failed), failed)+
			" cannot be saved, and are lost if this device stops first: "+text.Safe(why.Error())+".")
	}
	if open != nil {
		s.mountProblems = append(s.mountProblems, "A program holds "+text.Count(len(open), "file")+" open"+text.Naming(len(open), open)+
			" with changes that are not saved yet: close it, or run `lockbox sync`.")
	}
	if err := m.Err(); err != nil {
		s.mountProblems = append(s.mountProblems, "On this device, "+text.Safe(err.Error())+".")
	}
}

// addDrafts counts and names the files whose writes an earlier run has left unsaved.
func (s *Status) addDrafts(known device.Safety) {
	if n := len(known.Drafts); n > 0 {
		s.Unsynced, s.Unsaved = s.Unsynced+n, append(s.Unsaved, known.Drafts[:min(n, listedUnsaved-len(s.Unsaved))]...)
		s.mountProblems = append(s.mountProblems, "What was being written to "+text.Files(n, known.Drafts)+
			" when this device last stopped cannot be saved yet: "+text.Safe(known.DraftFailure.Error())+".")
	}
}

// absentHolders names the offline members that second copies depend on: those
// that have been silent for long, and the rest.
func absentHolders(known device.Safety, now time.Time) (doubts, reliance []string) {
	for _, other := range known.Others {
		if other.SoleCopies == 0 {
			continue
		}
		heard := "was last heard from " + text.Ago(other.Heard, now)
		if other.Heard.IsZero() {
			heard = "has not been heard from since this device started"
		}
		sentence := fmt.Sprintf("The second copy of %s is on %s, which is offline and %s.", text.Count(other.SoleCopies, "file"), label(known, other.ID), heard)
		if now.Sub(other.Heard) > longSilence {
			doubts = append(doubts, sentence+" Switch it on, or evict it if it is gone.")
		} else {
			reliance = append(reliance, sentence)
		}
	}
	return doubts, reliance
}

// whyAbsent speaks of the files that are not here, and have too few copies elsewhere.
func (s *Status) whyAbsent(obstacles []string) string {
	if s.Unheld > 0 && s.Incoming == 0 && obstacles == nil && s.PeersOnline == len(s.Members)-1 {
		return "no member is known to have the content of " + text.Count(s.Unheld, "file") + ", which may be lost. `lockbox ls -lR` shows which."
	}
	sentence := "this device has yet to fetch " + text.Count(s.AbsentUnsynced, "file") + " with no second copy. "
	if s.Depot == DepotUnreachable {
		sentence += "No depot answers. "
	}
	if s.Incoming == 0 && obstacles == nil {
		return sentence + "`lockbox ls -lR` shows which."
	}
	return sentence + s.whyUnsynced(obstacles)
}

func (s *Status) whyUnsynced(obstacles []string) string {
	switch {
	case len(s.Members) == 1 && s.inventoried:
		return "What the hubs keep for a rescue is no second copy. Add another device with `lockbox invite`."
	case len(s.Members) == 1 && (s.HubConnected || s.HubError != ""):
		return "A hub holds nothing for a single device, since no other could open it. Add a second with `lockbox invite`."
	case len(s.Members) == 1:
		return "Add a second with `lockbox invite`."
	case obstacles != nil:
		return obstacles[0]
	case s.PeersOnline == 0 && s.Depot == DepotReady:
		return "No other is reachable, but the depot is: `lockbox sync --wait deposited` waits for it."
	case s.PeersOnline == 0:
		return "No other is reachable: `lockbox doctor` says why."
	}
	return "`lockbox sync` waits until that is done."
}
