# Small bugs of clients on real links

| how it showed | fix | test |
|---|---|---|
| `KeelrowClient`'s calls failed beside an upload on a slow link. | Armeria's write timeout of 1 s is off. Calls have deadlines, and pings find a dead link. | `ConnectionsTest`, which checks the setting only |
| It refused certificates on P-521 and Ed25519, which the node serves. | It uses the JDK's TLS, and not BoringSSL. What that costs under load was not measured. | `ConnectionsTest` |
| "The node cannot be reached: : " | A gateway's error was read as the node's own. It is now given by its HTTP status. | `HttpChannelTest` |
| `events --follow` ended when the node restarted. | It waits, and goes on from its cursor. | `HardenedHostTest` |
| `plan` refused IPv6 addresses. | It takes them, and puts them in certificates as addresses. | `MachineTest` |
