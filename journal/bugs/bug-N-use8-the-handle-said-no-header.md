# N-use8: `Node::header` said that there was none at a node that had not caught up

**Found by** a tester.

**How it showed.** An embedded node with an empty directory gave `Ok(None)` for a retained, certified block, while `get` gave `CatchingUp`. And for 0.2 s `Node::custody` listed the chunks of a deleted directory.

**Cause.** Those checks had been put in the HTTP routes, and not in the handle that they call.

**Fix.** `Node::header` makes them, and the route only calls it. `Node::custody` asks whether the directory is still at its path.

**Tests.** `a_node_calls_nothing_missing_until_it_has_heard_from_its_peers` in `crates/node/tests/nodes/catching_up.rs`, and `a_deleted_directory_is_made_again_with_all_that_was_acknowledged` in `damage.rs`.

**Cost.** `Node::header` can give `CatchingUp`. `Node::custody` makes one `stat` on its caller's thread.
