# Modules that show the architecture

**The problem.** `protocol` had 45,757 lines and five jobs, over half of `node` was its API, and three test harnesses stood beside the product. A review by a
model found that the folders hid a design that was otherwise clear.

| choice | options | why |
|---|---|---|
| Packages | Rename them with their modules, or **keep them** | Programs compile against them, and `NodeMain`'s name is in running supervisors. So `node-api` shares one package with `node`. |
| Commands and stored keys | In `party`, or **in `protocol`** | Keepers read the keys, and the command line reads the commands. In `party` they would put the signing code on a keeper's class path at compile time. |
| What `party` needs | **All of `ledger-rules`**, or a copy of `Capacity` | Its margins come from the ledger's own arithmetic, which should be written once. |
| The harnesses | Three modules in one folder, or **one module, `lab`** | They have the same dependencies, and are to share one driver. |

The imports already had no cycle among the five jobs, so only one method had to move: the check of a node's settings needed the API's tokens.

`lab` and the journal are still in the release archive. `train` lives in `lab`, and the manual links to the journal in about 25 places.

## Maven on an older JDK

`mvn verify` failed where Maven ran on JDK 17, but only on machines with enough cores for several forks. Surefire 3.5 then loads the test classes in
Maven's own JVM to share them out. My first try to reproduce it, on three cores, passed for that reason. One fork would have cured it, and made the tests
of `system` run one after another. Surefire 3.6 finds the tests in a fork, so the fix is its version.
