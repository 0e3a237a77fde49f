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

The guess was that the ahead-of-time cache would clearly win. It did not, so the launcher keeps a class-data archive from the
first everyday command that succeeds. An archive made by `--help` or by an error would lack the client's classes.

A log of class loading then showed about 0.7 s in reading every command's options, so only the named command is read now.

**The gRPC client.** A later log of one `hub capital` had 6,789 classes, of which about 2,500 were Armeria's and Netty's, and the
command took 1.5 to 1.8 s of CPU on a crowded machine. The node also takes a call as a plain HTTP request with a protobuf body, so
the command line now sends those with the JDK's `HttpURLConnection`, behind the same generated stubs. That command then took 0.86 s
from start to end on quiet cores. The two were not timed side by side. The JDK also names a TLS failure, where the old client said
"General OpenSslEngine problem". Reading the node's config with Jackson loads 600 more classes, and has not been touched.
