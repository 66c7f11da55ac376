# What operators met

**An `fsGroup`.** At each mount, Kubernetes gives a writable volume's files to the group with mode 660, and marks its folders set-group-id. The node then refused its own key.
Accepting every group-readable file would accept a key that is open to `users`. Putting the mode back to 600 would fail where root owns the file, and would take the token from a sidecar.
So the node accepts that exact pattern, if the group is one of its own.

**A probe that half-closes.** hyper takes the end of the stream for a client that has gone. Its `half_close` option never notices a client that has really gone, and a publish could then be signed long after its caller gave up.
TCP cannot tell the two apart without a write. So the end is now held back from hyper while an answer is under way: for a second with a token, and until the usual timeout without one.
The first version held it only once the handler had read the whole body. That lost a short POST, since hyper can see the end just before the handler's next poll.

**An empty chain name** is what an unset variable gives, and all such networks accept each other's signatures. A directory is bound to its chain's name, so one that has run with none still starts.

**`guard init --floor`** now looks at etcd's last claim and both guard files. It goes by signed slots and not by reserved ones, since a node reserves its next turn ahead.

**`doctor` beside an earlier release** read a missing field as "no second guard file". It now judges the folder itself there, as it does for a stopped node.
