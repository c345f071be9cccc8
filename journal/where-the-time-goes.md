# Where the time goes in the main job, on separate machines

**The questions,** none of which one machine can answer, since its brokers and generators share 32 processors and no link is a limit:

1. What can these machines' links, disks and processors do? Four machines answer that.
2. How near to full size do they carry the main job, and where does an acknowledgement's time go there? That takes nine brokers, and enough generators and stores not to be the limit.
3. What breaks first under more load, keyed producers, many connections, a hot partition, a storm of replays, the loss of a zone and a power cut? The same machines.
4. Why did p99 double from 9 brokers to 27, why were there gaps of 8 s after a zone returned, and why were consumers 8 s behind on 27? The first and last take 27 brokers.
