# Gathering leads on few brokers

## The problem

The same load cost more on more brokers. A twentieth of `peak` took 9.8 cores on nine brokers with nine shards, 5.5 with three shards, and 2.6 with one.
A producer sends a request to every leader in every linger, and each leader wakes its followers for every entry. But fewer shards give up the other brokers' capacity.
