# A request that was withdrawn was carried out

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. A helpdesk took a request back while `admin approve` had its question open. Ann was offboarded, and the request read `refused`.

**Cause.** The request was looked up once, before the question. And a refusal beat an approval in the listing, whatever had been done.

**Fix.** Nothing is carried out against a refusal that the hubs in reach have. `Approvals.Answer`, which commands, the API and the console share, looks before it signs and again after the hubs have its answer. Each side writes and then reads, so if they share a hub, one at least sees the other. A request with both answers reads `crossed`, since no order between them is known.

**Test.** `TestARequestThatIsWithdrawnDuringTheQuestionIsNotCarriedOut`, `TestARefusalThatComesTooLateSaysSo`.

**Cost.** Two more rounds of the hubs for each answer, and a fourth state in listings.

**Not chosen.** Letting the earlier date win: a refusal could then be dated back, and the listing would still not say what was done.
