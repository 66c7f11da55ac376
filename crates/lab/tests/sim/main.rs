//! Whole networks of the production protocol, run in virtual time and held to the promises.

mod attack_search;
mod attackers;
mod attacks;
mod busy_links;
mod certificates;
mod chain;
mod clocks;
mod durability;
mod first_hop;
mod followers;
mod harness;
mod incidents;
mod items;
mod links;
mod overload;
mod planted;
mod proposers;
mod rates;
mod reach;
mod repair;
mod scarce;
mod seeds;
mod shapes;
mod simulator;
mod traffic;
mod upload;
