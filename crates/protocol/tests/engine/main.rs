//! Stories of one rank's engine, for what the simulator's programs never do or its checkers do not see.

mod divergence;
mod forecasting;
mod in_place;
mod matching;
mod memory;
mod one_sided;
mod replay;
mod solo;
