# Where the time goes

## The questions that one computer cannot answer

1. On as many machines as can be had, how far is the main job from the least time that the hardware allows, and is the rest work, a tail or waiting?
   On one computer the machines share cores, a round trip takes microseconds, and 2,000 ranks cannot have a core each.
2. On nine machines with ranks of 1 GiB, a checkpoint lost about 22 s where Regrow reckoned 4, and the pace fell a minute before it. Neither shows over loopback. What takes the cores?
