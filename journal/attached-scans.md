# Scans by attached readers

`Subscriber.scan()` promises one state with no time limit. An attached reader tells the writer nothing, so its states last 10 s, and `scan()` threw. The choice was made by argument.

| Option | Verdict |
|---|---|
| Read from one view | Fails at random for a large table or a slow consumer, and within a second while the agent is short of memory |
| Copy the state at once | Costs a bidder the table's memory, which attaching is meant to save, and the copy too must fit in a view's lifetime |
| A lock on the file as a pin | Readers must take no lock, and a stopped one would hold all garbage |
| **The agent pins the state, and sends it over a Unix socket in the shared folder** | Chosen. It is the agent's own scan, which holds each row once at most and gives way at the cap. The price is that it ends with the agent |

The agent's HTTP port would have needed an address and credentials. The socket is open to those whom the agent's umask lets read the files. A request is for one shard, so no reader can make the agent hold a whole table on its heap.
