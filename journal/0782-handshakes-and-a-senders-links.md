# Cheaper handshakes, and a sender that leaves its program some files

Both faults showed only with hundreds of local nodes.

## Handshakes

Starting 400 nodes took 335 seconds of processor time, and 116 in a trial without the curve P-384. An earlier fix had put X25519 first for the ledger's members, and a later change had lost that.

Our first attempt put X25519 first in every list of curves. The new test showed that the two ends still agreed on P-384. The library's server ranks the curves that both ends have by a table of its own,
and pays no heed to either end's order. So our servers no longer offer P-384 at all. They offer X25519 and P-256, and every TLS 1.3 client must have the second.
Clients begin with X25519, so that a server needs no second round trip to ask for it, and keep P-384 last for other people's servers.

## A sender's links

A sender opened two sockets to every node as its first visit began. With 500 nodes and the usual limit of 1,024 files, the program could then open nothing else.

A connection now keeps links to as many nodes as fit in a quarter of its limit, and closes the one that it has used least lately. A silent node goes last, since forgetting it would make the next visit wait to find it silent again.
In a cluster that fits, nothing has changed: all links are opened ahead.

We did not raise the soft limit instead, as the servers do. A library should not change its host's limits, and programs that use `select` break above 1,024.
The price is a handshake for each node that a visit meets anew. The allowance is for each connection, so a program with many connections to a large cluster can still run short.
