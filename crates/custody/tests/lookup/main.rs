//! The view, the search and the answers, in small networks that have a model in place of the live path.

mod network;
mod search;
mod view;
