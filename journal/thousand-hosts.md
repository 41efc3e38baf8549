# A thousand hosts

## The questions for many machines

1. **Where does the time of the brief's rig go on today's code?** That is 1,000 hosts of 1 GB, through a rewrite, the death of the busiest relay and a killed leader.
   One machine holds about thirty such hosts, and shows neither a relay with a hundred children nor a swarm's tail. The least that keeps the last run's two thirds of a core for each host is 84 machines of 8.
   A rehearsal on two such machines comes first.
2. **What do the changes that follow from it gain there?** The same run, on the same number of machines.
