"""A directory matches a newcomer to a leaver by name. It makes the leaver's record active, and sends the newcomer's externalId in a later request.
Promised: if someone else is given a leaver's name, the directory gets a 409 until the leaver is offboarded.
What happens: both requests succeed, and the leaver's suspension is over. The first looks like a return, and the second like a change of id.
With CONTROL=1 both changes are in one request."""

from connectors_lib import *

ANN = "ann@example.com"

with world() as w:
    co = Company(w)
    co.serve()
    ann = co.provision(ANN, "leaver")
    (laptop,) = co.person(ANN, "laptop")
    laptop.stop()
    co.change(ann, active=False)
    need(ANN in co.suspended(), "the leaver is suspended")
    if not CONTROL:
        co.change(ann, active=True)
    status, _ = co.patch(ann, active=True, externalId="newcomer")
    suspended = ANN in co.suspended()
    verdict(not suspended, f"the new externalId gets {status}, and the leaver is {'' if suspended else 'not '}suspended")
