//! What a gateway does when a commit fails half-way, a client stalls, a load is overtaken, or
//! merging falls behind.

#![cfg(test)]

mod age;
mod ailing;
mod behind;
mod charts;
mod cut_links;
mod debt;
mod doubt;
mod flushes;
mod following;
mod groups;
mod keys;
mod loads;
mod merges;
mod objects;
mod overtaken;
mod parts;
mod repeats;
mod row_turns;
mod shortage;
mod site;
mod slow_link;
mod stalls;
mod strays;
mod tail;
mod upkeep;
mod wide;
