"""With no fault, a chain tells its slots faster than `slot_ms`, and has the default retention of
ten minutes. It has sets from slots 0, 10 and 30. Two validators join at slot 160. They start with
the founding roster, and are given every set of the last 100 slots. One has 3/8 of the stake.
The other then calls a true certificate of slot 20 forged.

Promise: a certificate is judged only by its slot's set (U18).

Cause: the rich joiner names the founding set as its only past one, which is enough for
`shared_from` (custody/src/view/unknown_sets.rs). The other joiner knows from the founders that it
lacks a set, but `Membership::known_set` (types/src/membership/trust.rs) does not ask
`is_in_lacked_past`.

With --control that joiner has 2/7 of the stake.
"""

from steps import Network, certify, conclude, give, new_set, verify, walk


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        stakes, poor, rich = dict.fromkeys(net.validators, 1), net.join(), net.join()
        sets = [new_set(net, slot, stakes, schedule=[1]) for slot in (10, 30)]
        sets.append(new_set(net, 160, {**stakes, poor: 1, rich: 3 if has_trigger else 2}))
        give(net, net.validators, *sets)
        walk(net, range(1, 3))
        certify(net, 0, 2)
        walk(net, range(3, 21))
        _, certificate = certify(net, 1, 20)
        walk(net, range(21, 151))
        for node in poor, rich:
            net.start(node)
            give(net, [node], *sets[1:])
            net.reach(150)
        walk(net, range(151, 180), pause=0.3)
        net.ready(poor, rich)
        assert verify(net, 0, certificate) == "true"
        status, answer = net.call(poor, "/v1/certificates/verify", certificate)
        print(status, answer)
        return status != 422


conclude(trial)
