# A body that came a byte at a time cost a hundred times what it was charged

A model suspected it by reading Armeria, and tests of the API's server then showed that no bound applied. It takes a valid token of any role. No process was
run out of memory with it.

**Cause.** A token's share and HTTP's flow control both count bytes, but each frame or chunk is kept as objects of its own, and the client chooses how many
there are. By arithmetic, an upload of 8 MB could so take over 800 MB. A stream that the node held back also kept the whole read buffer of each piece.

**Fix.** `Pieces` copies each piece as it is decoded, and counts 160 bytes in the connection's [backlog](libs-1.md) until a call takes it. From then on `Gate`
charges the same to the token's share. That figure is an estimate from the objects' fields.

| option, weighed and not built | why not |
|---|---|
| Refuse small frames | An honest stream sends one small frame for each command. |
| Read a held stream into one buffer | Reading gives the window back, so the client would be refused in place of being slowed. |
| Count the read buffers until they are freed | The decoders copy what is left of one read into the next, so the buffers that stay are not the ones that were read. |

**Test.** `TinyPiecesTest`.
