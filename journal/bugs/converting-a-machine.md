# The upgrade trusted the folder that it was given

**Found by** a model that tested `keelrow upgrade` before its release.

| how it showed | fix |
|---|---|
| It converted the keepers and some nodes, and then said to finish a change of identity on the old release, which could no longer run them. | It checks every process before its first write. |
| With a `party.keys` from before the upgrade, a later identity and no `log.id`, it wrote that identity into the keys as the log's key. | `keys new-identity` marks its file, and the upgrade asks for the right backup. |
| As root on a machine with no keeper, it made one in a folder that the service could not use. | The check of the owner covers nodes too. |
| A kill left a draft of `party.keys`, which stayed in clear after `keys encrypt`. | A draft is named after its file, and encrypting deletes it. |
| A node that had joined with a keeper on its own machine got a second there, unsaid. Losing that machine then needs `recover`. | No local edit can find another host. The command and the manual now say to move one. |

`UpgradeRefusalsTest` and `LogKeyTest` cover these.
