# `regrow join` drained no node if one had never started

An independent test under Slurm lent four nodes, of which one could not start its daemon. Near their time limit each drain was refused, since the job "has no machine called" that.
Slurm ended the other three at once, and the job halted.

`join` named all of its nodes, and a drain refuses a name that the job does not know, which for a user is a typing error. Each try now names only those that the job knows at that time.

A drain that is refused for another reason, as when too few machines would be left, is still only tried again until the limit.

`batch::time_limits::lent_nodes_are_drained_though_one_of_them_never_started` shows it.
