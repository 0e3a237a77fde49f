# How long a command takes to start

Trying a desk's day by hand, each command took about 5 s. These are three runs each of `keelrow parties`, on 32 cores at
a load average near 60, so use the ratios.

| | seconds |
|---|---|
| Plain | 5.16, 5.50, 4.83 |
| Armeria without its native transport and TLS | 4.35, 3.97, 4.45 |
| **A class-data archive** (42 MB) | 3.07, 2.82, 3.13 |
| An ahead-of-time cache (60 MB, 19 s to make) | 2.89, 3.03, 2.96 |
| That cache, and no native libraries | 3.12, 3.26, 3.04 |

The guess was that the ahead-of-time cache would clearly win. It did not, so the launcher kept a class-data archive from the
first everyday command that succeeds. An archive made by `--help` or by an error would lack the client's classes.

A log of class loading then showed about 0.7 s in reading every command's options, so only the named command is read now.

**The gRPC client.** A later log of one `hub capital` had 6,789 classes, of which about 2,500 were Armeria's and Netty's, and the
command took 1.5 to 1.8 s of CPU on a crowded machine. The node also takes a call as a plain HTTP request with a protobuf body, so
the command line now sends those with the JDK's `HttpURLConnection`, behind the same generated stubs. That command then took 0.86 s
from start to end on quiet cores. The two were not timed side by side. The JDK also names a TLS failure, where the old client said
"General OpenSslEngine problem".

**Under a second.** A sampled profile of `contract list` put half its time in picocli, which read all thirteen `contract` commands, and a fifth in Jackson.
Each pair below was timed back to back with hyperfine, 8 or 10 runs, on eight crowded cores. Compare within a row only.

| change | before | after |
|---|---|---|
| Reflection through the JVM's native accessors, not method handles | 787 ms | 709 ms |
| Then **an ahead-of-time cache** in place of the archive | 709 ms | 545 ms |
| Then a class path of only the client's jars. Not kept: one more list to maintain. | 545 ms | 492 ms |
| A cache trained on the command itself, not on `parties`. Not kept: it needs a mock node to train on. | 792 ms | 724 ms |
| **No config read**, as with `api.url` (CPU time) | 692 ms | 492 ms |
| picocli first on the class path (CPU time). Not kept. | 702 ms | 692 ms |

Only the named subcommand is read now; that was not timed alone. The cache won this time, against the earlier trial. The first command
records it, and it is made in the background. What is left is mostly picocli: its classes are too old a format for the cache, so 170 are loaded from the jar on every run.

**A hub's statement** took 3.4 s. Each line went through a list of strings, a CSV writer, two regular expressions and a decode and encode in the
command, all on one thread. Lines are now written straight into text, six chunks at a time with only the sums in order, and the command copies bytes.
On another day and under other load it took 1.1 s; see [the timings](figures-of-0.8.0.md#the-api-on-a-large-book).
