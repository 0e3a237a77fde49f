# A closed lease was packed while its mandate still ran

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** A first end settled, packed the lease and switched off. The hub and the other end handed the lease off by the old mandate. No keeper
answered, and the end lost $60,000.

**The cause.** Forgetting allowed for mandates, but packing had its own copy of the rule, which did not. Keepers defend nothing that is packed.

**The fix.** `EndedLeases.horizon` is the one height for both, and the party refuses to drop a lease sooner, whatever its packer asks. Packing thereby also
gained forgetting's wait for a lone withdrawal. An ended contract stays for a whole mandate and a window, since its versions could pay such a lease's pot.
After each start the packer looks for records that were packed before their horizons, and has their parties write them again.

**Options.** A contract could store its leases' exact horizons, but those of 0.7.0 would still need the bound from their end, so all use that.

**What it cost.** Ended contracts stay live for 17 days in place of two. Each start reads all packed leases and contracts once, in the background.

**The tests** are in `PackingTest`. `KeptMachineOf07Test` sees a lease and a contract that 0.7.0 packed become live again.
