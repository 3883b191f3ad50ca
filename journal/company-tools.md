# The company's tools that 0.3.0 lacks

Six tools were planned: [roles](roles.md), an API with a feed of events, sign-on, SCIM, a fleet policy, and rotating the root key.
They were begun side by side, and only roles were whole and tested in time. The rest would change who may act on a hub, so none went in untested.

| Part | How far it came |
|---|---|
| The API | A server with tokens that have roles, and no routes: cafd674c, removed again. Sign-on and SCIM were to be served by it, so three parts waited for one. That was a mistake of order. |
| The feed | A draft that never ran. Each hub keeps a bounded record, and an event's id comes from its content, so the admin's home can tell once what three keepers saw. An emptied or trimmed hub gives a `gap` event. It put an fsync on the paths of evictions and unlocks, and the home's list of ids had no bound. |
| [The root key](root-rotation.md) | A design. 0.2.1 knows an organisation by its first key, so that stays the id and signs outermost. The current key countersigns hub lists and the root's notices, and the list names each admin's certificate by digest. |
| Sign-on, SCIM, the fleet policy | No code |
