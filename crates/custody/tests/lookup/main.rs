//! The view, the search and the answers, in small networks that have a model in place of the live path.

mod addresses;
mod certificates;
mod limits;
mod network;
mod search;
mod view;
