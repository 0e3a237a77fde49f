# read-1: a flood of bonded stale claims might outrun the answers (not shown)

**Found by** a model that read 0.5.0's known limits.

**What was tried.** Another model had a drill send 40,405 stale hand-offs in 26 s, about half of them complete, with the hub and one keeper dead. All
were answered within two blocks. That is one burst, so a flood that lasts for many windows is not ruled out. There is no test, since nothing has failed.
