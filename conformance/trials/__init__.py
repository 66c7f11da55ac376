"""What the suite does to a network. Each trial has its own nodes and its own record.

A request with `expect` names the answers that the documents allow, and `why` quotes the claim.
Everything else is left for the checker to work out from the record.
"""

from .chain import epochs, lagging, partitions, rosters
from .crooked import crooked, crooked_with_followers
from .delivery import chaos, disks, live_damage, outages, survivors, timed
from .edges import clock_leap, last_copy, restarted_proposer, torn_saves
from .followers import followers, timed_followers
from .interface import interface
from .items import chaos_with_items, items, items_at_once, timed_items
from .overload import overload
from .proposers import proposers
from .rounds import late_followers, old_blocks, rounds, signing_in_rounds
from .signing import signing, signing_by_clock
from .stake import uneven_stake, whale
from .streams import streams

TRIALS = {
    trial.__name__: trial
    for trial in (
        timed,
        chaos,
        signing,
        signing_by_clock,
        survivors,
        outages,
        disks,
        live_damage,
        interface,
        crooked,
        last_copy,
        restarted_proposer,
        clock_leap,
        uneven_stake,
        whale,
        lagging,
        partitions,
        epochs,
        overload,
        timed_items,
        items,
        streams,
        proposers,
        chaos_with_items,
        rounds,
        signing_in_rounds,
        old_blocks,
        followers,
        rosters,
        items_at_once,
        crooked_with_followers,
        timed_followers,
        torn_saves,
        late_followers,
    )
}
