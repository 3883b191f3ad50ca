package cli

import (
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

// syncVerdict words a sync that has passed. It speaks of everything only if every member was asked, and
// reservation, which says what else the device knows to be amiss, is empty.
func syncVerdict(change api.Change, reservation func() string) string {
	level, poll := levelInWords[change.Level]+exceptIgnored(change), change.Poll
	if poll == nil {
		return "Everything is " + level + "."
	}
	sentences := []string{"This device's changes are " + level + "."}
	if change.Lost > 0 {
		sentences[0] = "Lost from this device's store, names and all: " + text.Count(change.Lost, "change") +
			". Its other changes are " + level + "."
	} else if amiss := reservation(); amiss != "" {
		sentences = append(sentences, amiss)
	} else if len(poll.NotAsked) == 0 && len(poll.Asked) > 0 && !poll.Metered {
		sentences[0] = "Everything is " + level + "."
	}
	return strings.Join(append(sentences, pollInWords(poll, unknownChanges(poll))), " ")
}

func unknownChanges(poll *api.Poll) string {
	if len(poll.Depots) > 0 && !poll.PartialDepot && !poll.HubNotAsked {
		return "Any changes made there and not deposited are unknown."
	}
	return "Any changes made there are unknown."
}

// pollInWords says who was asked. unknown says what follows if some were not.
func pollInWords(poll *api.Poll, unknown string) string {
	words := "Asked " + strings.Join(poll.Asked, ", ") + "."
	if len(poll.Asked) == 0 {
		words = "No other member was asked."
	}
	if poll.PartialDepot {
		words += " The depot cannot give all that may have been deposited just now."
	} else if len(poll.Depots) > 0 {
		words += " Collected from the depot at " + strings.Join(poll.Depots, ", ") + "."
		if poll.HubNotAsked {
			words += " Another hub could not be asked, and may hold more."
		}
	} else if poll.NoDepot {
		words += " No depot answered."
	}
	if len(poll.NotAsked) > 0 {
		words += " Out of reach: " + strings.Join(poll.NotAsked, ", ") + ". " + unknown
	}
	if len(poll.Paused) > 0 {
		words += " Paused: " + strings.Join(poll.Paused, ", ") + "."
	}
	if poll.Metered {
		words += " The link is metered, so content is fetched only when it is read."
	}
	if poll.Lacking > 0 {
		words += " " + api.NotHereYet(poll.Lacking)
	}
	return words
}
