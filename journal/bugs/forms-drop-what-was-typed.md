# Three forms did other than they showed

**Found by** a model testing 0.4.0 in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rescue's last step had a time for the laptop, and no tick. The laptop stayed a member. | The time was read only beside a tick. | That is refused. | `TestARescueThatPassedOverTheLaptopIsRunAgain` |
| A time of loss in the console gave "this has changed since the page was drawn". | The form's mark was for no time. | A new time leads to the list of what else goes. | `TestAStandbyIsMadeAndEvictedOnThePages` |
| A second tab offboarded someone who had been enrolled again. | The mark counted enrolments, and there was one both times. | It has the last offboarding too. | `TestAnOldOffboardingPageSparesSomeoneWhoIsBack` |
