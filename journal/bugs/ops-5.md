# ops-5: after `keys encrypt`, the node could not start again and nothing said so

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** The command asked for `keelrow up` with the passphrase. That printed "Starting", started nothing and exited with 0. At its next crash the
node stayed down, since the old supervisor lacked the variable.

**Cause.** `up` silently used a supervisor that already ran, and nothing checked that a running node could read its keys again.

**Fix.** The node has its supervisor's environment, so it makes the check itself whenever its keys file or passphrase file changes (`KeysCheck`). If it could
not read them, it has the fault `cannot_start`, so `up` and `status` exit with 4 and `/ready` gives 503. `status` checks every process's config, `jvm.toml`,
identity and genesis in the same way, and `restart` does not stop a process that has this fault. `up` says when the machine is already running. `keys encrypt`
asks for `down` first, and refuses a passphrase that another node of the machine does not have.

**Test.** `RestartsTest`, and `WithoutANetworkTest` for the second passphrase.

**Cost.** A node reads its keys twice at a start. It is not ready for about a second after its keys file changes.
