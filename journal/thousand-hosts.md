# A thousand hosts

## The questions for many machines

1. **Where does the time of the brief's rig go on today's code?** That is 1,000 hosts of 1 GB, through a rewrite, the death of the busiest relay and a killed leader.
   One machine holds about thirty such hosts, and shows neither a relay with a hundred children nor a swarm's tail. The least that keeps the last run's two thirds of a core for each host is 84 machines of 8.
   A rehearsal on two such machines comes first.
2. **What do the changes that follow from it gain there?** The same run, on the same number of machines.
3. **What do real hosts of ten tables cost an origin, and where does that go?** One machine holds about a hundred such hosts, whose cost is lost in that of 20,000 changes a second.
   1,008 hosts on 42 machines give a profile, and rehearse the next question.
4. **With 5,000 such hosts, do the origins outlast the loss of every relay, and what do the hosts cost them?** That outage has shown only at this size, which takes 210 machines. It runs once, as hard as the last time.
5. **Is the tail of a 10 GB rewrite on slow machines gone?** One machine has no slow neighbours, and the disk for six such hosts. 24 hosts on six machines, of which one is held to half its cores, are enough.
