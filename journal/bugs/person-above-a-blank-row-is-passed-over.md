# A person above a list's headings was passed over

Found by a model reading the code after 0.4.0.

**Symptom.** A list was read without its first person, and with no error, if a blank row lay between them and the headings, or their row had a stray quotation mark.

**Cause.** Only the rows directly above the headings were checked, and only those that parsed.

**Fix.** Every line above them is checked. One that does not parse is split at each separator, and a person in any cell counts.

**Cost.** A title such as `Run by,hr@example.com` is refused if the address is in the users' column. `TestAListIsReadInOneWayOrRefused` expected that to be read, and now expects the refusal.

**Tests.** `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`, `FuzzAPersonAboveTheHeadingsIsNotPassedOver`.
